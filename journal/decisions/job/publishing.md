---
summary: Publishers withdraw each other's claims by renames, so that one wins on any file system and none holds a lock
status: stands
release: 0.7.0
---
# Giving a volume its name

Two jobs on different clusters share nothing but the output's folder. A publisher looked at the name and then renamed to it, so a late rename destroyed the other's volume. `--overwrite` needs more than "only if free": it is a compare-and-swap on a name.
These options were weighed by argument. Only the last was built.

| Option | Why not |
|---|---|
| `RENAME_NOREPLACE`, or a hard link | Settles only a free name. NFS lacks the first, and BeeGFS and exFAT the second. Both are still used where they exist, against other programs |
| `flock` on the folder | A paused publisher would block all others, and Lustre is often mounted without it |
| A lock file | A kill leaves it, and breaking it by age lets a slow holder rename after all |
| Exchange, look at what came out, and swap back | The loser displaces the winner for a moment. A kill then leaves the winner's volume in a draft, which a cancel deletes |
| Move the old volume aside, then take the free name | A kill leaves the name empty, on every file system |

## Claims

A publisher renames its volume to a claim inside its own draft, renames every other claim to that name back, looks at the name, and renames its claim to it.
Suppose that A and B both succeed, A first, and that B looked before A's rename. If B's claim came before A's listing, A withdrew it. Otherwise B's listing came after A's claim and before A's rename, so B withdrew A's. Either way one rename fails.
The loser waits up to 0.2 s and looks again. This is the fence that already keeps an ended epoch from publishing.

A claim that can't be withdrawn is another user's, and the job then fails and keeps its state. What remains open is another program that replaces the old volume between the look and the rename, which no call on a path can exclude.

## Checking a kept draft

Copying verified blocks into a fresh draft would have covered links, headers and missing files at once, but needs the volume's room twice, on disks that are often full. So the draft is checked in place, and made anew if anything differs.
A checksum for each row would not depend on how rows were cut into blocks, but costs a Python call for each line of each slice: 1.5 million for the everyday job. Markers list their blocks instead.

## What it costs

Seconds of CPU for a volume of 512 MiB, written by four threads in strips of 256 KiB with checksums, on a busy machine. Each is the range of two or more medians of three.

| | HDF5 | TIFF | Zarr |
|---|---|---|---|
| 0.6.0 | 0.25–0.31 | 0.56–0.64 | 1.49–1.56 |
| Walking to each file, one folder at a time | 0.32–0.38 | 0.90–1.11 | 2.12–2.17 |
| Opening it by path, and walking only if the kernel names another | 0.27–0.31 | 0.77–0.87 | 1.60–1.87 |

The checksums themselves are lost in the noise. Checking the whole draft on a resume took 0.5 to 0.9 s, and publishing under 10 ms.
