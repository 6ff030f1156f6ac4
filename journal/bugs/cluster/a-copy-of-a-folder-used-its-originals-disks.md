---
summary: A copy has none of the original's nodes, local folders or drafts
status: fixed
release: 0.5.0
---
# A copy of a folder used its original's disks

**Found by** an independent test of the operator's tools, which a model ran.

**How it showed.** A copy of a running cluster's folder saved on the original's fourth node, and deleted its packs. A `cp -al` copy deleted the original's saves in `NEARHIT_DATA_DIR`. `jobs collect` in a copy removed the original's unfinished volume.

**Cause.** The copy's roster lists the original's nodes, and only `cluster down` knew that. A folder is known by its marker's inode, which hard links share. Only `jobs cancel` asked whose a draft is.

**Fix.** The roster itself shows another folder's nodes as down, to every command and node. A folder whose marker has several links owns no local saves, and gets a marker of its own when it next runs. Cancelling in a copy follows no link out of it. All drafts are abandoned through one function.

**Tests.** `test_moved_folders.py`, `test_local_disks.py` and `test_collecting.py`.

**After a second independent test.** A copy whose `nodes` is a link ran on the original's data folders. A node now refuses such a folder.

**A wrong guess.** Comparing the folders with `samefile` took a second NFS mount for a copy, so two ranks never met. Folders are compared by inode and file system id.
