---
summary: A closed client's arena could keep a huge page that was brought in just after it had been freed
status: fixed
release: 0.3.0
---

# A closed client's arena could keep a huge page that was brought in just after it had been freed

The project's own test of kept results failed once on an overloaded machine. The thread that makes pages resident had chosen its page before the close, and touched it after the rest was freed. Freeing now waits for that thread. It costs nothing.

Test: `test_a_page_that_is_being_brought_in_at_the_close_is_freed_too`.
