---
summary: Files are shared only if the whole team has one device, and the leader looks for links in every folder
status: fixed
release: 0.5.0
---

# Links between other nodes counted as saved

- **Found by:** an independent test of the jobs' records, which a model ran.
- **How it showed:** Of three nodes on one machine, only the leader had a tight disk. The other two linked their packs, the save was called saved, and one flipped bit lost it.
- **Cause:** The leader judged the room, and looked for links, only in its own folder.
- **Fix:** Files are shared only if all of the team's folders are on one device. A commit looks for links in each, the manifest's included.
- **Tests:** `test_a_leaders_own_tight_disk_does_not_make_the_others_share`, `test_links_between_other_nodes_than_the_leader_do_not_count_as_saved`.
