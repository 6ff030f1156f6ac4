---
summary: Gradient descent from a guess 100 times too large drifted by 1 to 3%, since each life's error was limited by a norm that kept falling
status: fixed
release: 0.6.0
---

# Errors added up while a first guess faded

**Found by** an independent test, run by a model. Gradient descent began 100 to 10,000 times as large as its answer, and stopped before that had faded. Under a detail as large as the answer or larger, it drifted by 1.03 to 2.9% without an error.

**Cause.** Each life's error is a small share of the input's norm at the time. In a solve that approaches its answer, the steps and so the errors die away beside that norm. On an input that fades exponentially, every life adds the same share.

**Cure.** A location begins no life while its input is under a quarter of what it was at its first. That can only cost hits. The test's 33 descents then drifted by at most 0.38%.
Its six FISTAs from 30 to 300 times the answer drifted by up to 0.87%, and five ended in [the error for swinging](a-heavy-ball-swung-smoothly.md).
