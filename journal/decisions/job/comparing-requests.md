---
summary: What a reader finds counts in a job's identity by default, and a volume names the digests that its release took
status: stands
release: 0.7.0
---
# Comparing a request with stored work

Options were already held to three tables by a test. What the files declare was a list kept by hand, and each new item was left out of the id so that older batches would be found. The pixel mask was then compared for some jobs and for no volume.

| Option | Why not |
|---|---|
| One more label for the mask, like those for flats' dates | The next field would be forgotten too |
| Keep the ids, and compare after an id matches | Two different jobs would share an id. A lost registry finds saves by the id alone |
| A digest of the screening's result | A stored job must be found without screening, and by a release that screens differently |

Now `scan_digests` walks the layout's fields, and only `NOT_AS_READ` exempts one. A field at its default adds nothing, so plain scans keep their ids.
Stored jobs were already compared only in the digests that they have. A volume now lists the names of its own, and its id is worked out again from those.

A volume of 0.6.0 says nothing of its scan's mask. Refusing all whose scan has one would fail sound batches, and trusting them keeps the bug. Such a volume is skipped if the scan's file is no newer than it. A mask that was cleared since can't be seen.

## Answers

An answer such as `--beam steady` is in the identity, but changes most scans not at all. A label with a digest of the decisions would tell, but no earlier volume has one, and it would differ between releases.
So the batch rebuilds the earlier request from the volume's labels, and screens both with today's code. The first version then replaced the folder's note of the job's request. In a copied folder that note is the only link to the volume, so a second answer failed. Each such request now gets a note of its own.
