---
summary: A node on a copy of another's data folder hid its twin's disk, which then filled up
status: fixed
release: 0.3.0
---

# A node on a copy of another's data folder hid its twin's disk, which then filled up

- **Found by:** a review by a model, which suspected that the copy counts as a second disk.
- **How it showed:** It doesn't: the two share an identity, so they count once, and saves stay on two disks. But only one of them was asked what it holds, or told to delete older saves.
  After ten saves the other had 25 packs in place of 7.
- **Cause:** The identity lies in the folder, and is copied with it, as with a machine's image.
- **Fix:** When two nodes that answer have one identity, that with the later name writes a new one. That also covers a twin that was paused when the copy started.
  It does so only once, and every agent follows its folder's label. So two nodes that really share a folder, where locks don't span machines, become one disk again.
- **Not done:** Refusing the copy as it joins, which would miss a paused twin, or refuse a node that was only renamed.
- **Cost:** In that shared folder, the two can count twice for the few seconds until the other sees the new label.
- **Tests:** `test_a_copy_of_a_nodes_folder_becomes_a_disk_of_its_own` and the one after it, in `tests/cluster/test_agent.py`.
