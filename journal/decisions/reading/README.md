# Reading a scan

| Entry | Summary | Release | Status |
| --- | --- | --- | --- |
| [a-second-measure-of-the-air](a-second-measure-of-the-air.md) | The pixels outside the sample's outline check the level of a followed beam and may raise a question, but never set it | 0.7.0 | stands |
| [asking-about-the-beam](asking-about-the-beam.md) | The beam is corrected only from a monitor, flats or plain or named air; otherwise a job asks, and fits it only when told that it changed | 0.6.0 | stands |
| [bad-pixels-and-stripes](bad-pixels-and-stripes.md) | Clean frames without harming the sample | 0.1.0 | stands |
| [fitting-the-beam](fitting-the-beam.md) | Behind a wide tilted sample the nodes fit each view's offset together with a coarse volume, in place of rules that told beams from plates | 0.4.0 | stands |
| [one-stop-for-all-questions](one-stop-for-all-questions.md) | Checks add questions as values and go on, and the run stops once with all of them | 0.6.0 | stands |
| [screening-scans](screening-scans.md) | Find lost frames and a changing beam from a few rows of each frame | 0.1.0 | stands |
| [told-which-pixels-are-bad](told-which-pixels-are-bad.md) | Masks, dead blocks and projections to skip come from the file or an option, and a sharp dark block is asked about | 0.6.0 | stands |
| [what-files-declare](what-files-declare.md) | Read every declaration, and stop if they disagree | 0.2.0 | stands |
