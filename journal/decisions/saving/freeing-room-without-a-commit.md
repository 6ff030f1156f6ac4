---
summary: The leader clears failed saves away, each holder checks before it sheds a copy, and the plan has room for one lost node
status: stands
release: 0.7.0
---

# Freeing room without a commit

## The problem

Only a commit deleted packs, and a commit needs room. The plan was exactly two copies of the data term and of two states, so any leftover could end all saving.

## Failed saves

The leader deletes them as soon as they fail, by the same order as after a commit, with the same receipts. An epoch without a save does so as it begins.

A commit that got no answer may still take effect, and an election may finish one whose manifest is stored. So the leader first notes in the record that it gives that manifest up, which also voids a late swap.
If the record then shows it as committed, it is the last save. Until the registry answers, that one save stays, and later ones are deleted before they reach it.
The leader also clears them from a disk that returns or begins to drain. At first it didn't, and an independent retest, which a model ran, found such a disk bound for as long as a program began no new save.
Retrying the swap without end was rejected: a program's next `save` would wait for the registry.

## Surplus copies

| Option | Verdict |
|---|---|
| Save everything anew, as before | Kept where the disks have the room, since it also evens out their loads |
| The leader names the copies to delete | No. A late order, or a keeper that drains on the word of the doomed copy, would leave one copy |
| **The holder hides its copy from listings, has two staying disks read theirs through, and then deletes it** | Chosen. It is safe at any time, and two holders can't both go |
| Shed every third copy at once | No. It costs two reads of the save after each reboot, for room that nobody needs |

Copies in a departed node's folder are deleted by the leader, under that folder's lock. Copies that share one file are restored as links.

## The plan

With `d` and `s` for a node's share of the data term and the state, it was `2d + 4s`. The total grows only by N/(N−1) when one of N nodes goes, but packs are whole: both of the lost node's may land on one disk.
It is now `3d + 3s + 2sN/(N−1)` from three nodes on. Offloaded state gets N/(N−1).

| Nodes | 2 | 3 | 4 | 8 | 16 | 64 |
|---|---|---|---|---|---|---|
| GiB a node for 2560×2560×600, before | 122.7 | 81.9 | 61.4 | 30.7 | 15.4 | 3.9 |
| Now | 122.7 | 122.8 | 87.6 | 41.3 | 20.1 | 5.0 |

That still doesn't place every pack. One worker on eight disks makes packs that no disk can take. So a worker whose pack finds no place cuts its later saves into up to 16.
Cutting always was rejected, since more pairs of disks would hold both copies of something.

One machine needs no more than before, so the choice between copies and links is unchanged. A job that resumes is never refused for its disk.

## The volume and the registry

No pack takes a disk's last 2 MiB. A file that holds the volume's room was rejected: it would count twice beside a draft that a resumed job has kept.
A planned disk always has room for the volume beside one save, so a job that is short of room waits for its running save, and clears away all else.
