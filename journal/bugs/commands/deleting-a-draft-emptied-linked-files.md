---
summary: A cancel or a resume emptied files that shared a draft's inode, or that a planted link led to
status: fixed
release: 0.7.0
---
# Deleting a draft emptied linked files

**Found by** an independent review, which a model ran.

**How it showed.** A user named a kept draft with `ln`, and `jobs cancel` cut it to 0 bytes. A resume did the same to a `cp -al` snapshot. Another user's symbolic link under the draft's name made a successful `recon` empty any of the user's files.

**Cause.** Drafts were truncated by path, to free the room that a hung writer holds. They were also written by path.

**Fix.** `draft_files` walks to a file without following links. It truncates only what has no name left after its unlink, and writes only to a file with one name. New files are created exclusively. Another user's `.partial` folder, or their link under an output's name, is refused.

**Cost.** A few more system calls for each block. A snapshot of hard links that is taken while the volume is written fails the job, which keeps its state. On NFS a hung writer's room is not freed early.

**Tests.** `tests/scans/test_draft_links.py`.
