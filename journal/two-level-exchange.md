---
topic: Clusters and their machines
summary: A large team exchanges its planes through relays, in about √N groups
---

# The exchange on a thousand nodes

Every owner talked to every node. With 256 workers the busiest held 558 connections, and an answer had 2 KB.
So a team of more than 64 forms about √N groups of neighbouring ranks, and in each group one node relays for an owner.
