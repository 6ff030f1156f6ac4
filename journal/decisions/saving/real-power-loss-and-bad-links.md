---
summary: Power loss during saves, and delay and loss on links, on separate machines
status: stands
release: 0.6.0
---
# Real power loss and bad links

**The question:** do the saves hold when machines really lose what they had not synced, and does a job get through links that really delay and drop packets?
On one machine a killed process keeps its page cache, and a relay imitates a link without TCP's own reaction to it.
