# Bugs of reading files

| Entry | Summary | Release | Status |
| --- | --- | --- | --- |
| [a-cone-beam-was-solved-as-parallel](a-cone-beam-was-solved-as-parallel.md) | A file that declared a near source was solved as if its beam were parallel | 0.6.0 | fixed |
| [a-damaged-draft-was-taken-over](a-damaged-draft-was-taken-over.md) | A resumed job kept a draft's committed rows although one of its files had been deleted or cut short | 0.6.0 | fixed |
| [a-declared-tilt-that-changes-was-ignored](a-declared-tilt-that-changes-was-ignored.md) | A second rotation that a NeXus file declares stops the run if it moves the image | 0.5.0 | fixed |
| [a-list-of-frames-lost-its-masks](a-list-of-frames-lost-its-masks.md) | A list of masked frames was solved with the values under its masks | 0.7.0 | fixed |
| [a-step-that-turns-was-undone-as-fixed](a-step-that-turns-was-undone-as-fixed.md) | A sideways move that was seen at only one angle is undone only if the other views confirm it | 0.5.0 | fixed |
| [angle-tables](angle-tables.md) | Angle files were read as other numbers | 0.3.0 | fixed |
| [changed-bytes-in-a-draft-were-published](changed-bytes-in-a-draft-were-published.md) | A resumed job or mosaic published a draft that had been damaged meanwhile | 0.7.0 | fixed |
| [darks-in-sub-folders](darks-in-sub-folders.md) | Darks in a TIFF scan's folder were silently taken as zero | 0.3.0 | fixed |
| [declared-translations-were-dropped](declared-translations-were-dropped.md) | A declared translation is undone, refuted by the frames with a note, or stops the run by name | 0.5.0 | fixed |
| [declared-translations-were-ignored](declared-translations-were-ignored.md) | An NXtomo sample's declared translations were ignored, which left the volume 44 to 59% off without a word | 0.4.0 | fixed |
| [dropped-nexus-declarations](dropped-nexus-declarations.md) | Declared exposures, flips, image keys and the sense of rotation were dropped | 0.3.0 | fixed |
| [growable-rows](growable-rows.md) | An HDF5 scan that may grow along its rows or columns was read as garbage | 0.3.0 | fixed |
| [harmless-translations-stopped-a-scan](harmless-translations-stopped-a-scan.md) | Copies of a translation count once, and a mesh's periods no longer hide its moves | 0.5.0 | fixed |
| [hdf5-tracebacks](hdf5-tracebacks.md) | Odd or damaged HDF5 metadata, or over 1,000 source files, ended in a traceback | 0.3.0 | fixed |
| [holes-shift-angles](holes-shift-angles.md) | A hole in the frames shifted every later angle | 0.3.0 | fixed |
| [missing-mapped-parts](missing-mapped-parts.md) | Missing parts of virtual and external datasets were read as zeros | 0.3.0 | fixed |
| [named-references-counted-as-projections](named-references-counted-as-projections.md) | TIFF files that options named as the flat and the dark still counted as projections | 0.6.0 | fixed |
| [new-checks-refused-sound-files](new-checks-refused-sound-files.md) | The new checks of holes, angle tables and unwritten angles refused some sound files | 0.3.0 | fixed |
| [oblong-pixels](oblong-pixels.md) | Pixels that were declared oblong were recorded as cubes | 0.3.0 | fixed |
| [odd-tiff-names-were-stopped](odd-tiff-names-were-stopped.md) | Sound TIFF scans, numbered in blocks or named with a temperature or a time, were refused with `--angle-step` | 0.3.0 | fixed |
| [open-sources-were-not-planned](open-sources-were-not-planned.md) | The plan left out the open files of a virtual dataset | 0.7.0 | fixed |
| [orientation-of-references-ignored](orientation-of-references-ignored.md) | Flats were applied mirrored or transposed, against what they declared | 0.5.0 | fixed |
| [pixel-size-of-the-camera](pixel-size-of-the-camera.md) | A sample's pixel size in an unlisted unit was replaced by the camera's | 0.3.0 | fixed |
| [projections-that-arrived-late-were-never-used](projections-that-arrived-late-were-never-used.md) | The projections that a large scan's job leaves out count in its content | 0.5.0 | fixed |
| [sound-tiffs-refused](sound-tiffs-refused.md) | Sound TIFF scans were refused | 0.3.0 | fixed |
| [tables-of-shifts-were-guessed](tables-of-shifts-were-guessed.md) | Only known headings choose the columns of a table of shifts, or reorder its lines | 0.5.0 | fixed |
| [the-scale-in-a-title-of-shifts-was-misread](the-scale-in-a-title-of-shifts-was-misread.md) | A title may give the pixels' size, but one that scales the pixels is refused | 0.5.0 | fixed |
| [tiff-order](tiff-order.md) | TIFF names were sorted into an order that contradicted the angles | 0.3.0 | fixed |
| [tiff-orientation](tiff-orientation.md) | TIFF's Orientation tag was ignored | 0.3.0 | fixed |
| [titles-of-shift-tables-were-misread](titles-of-shift-tables-were-misread.md) | A title's units count whatever its length, and paths, names and pixel sizes stop nothing | 0.5.0 | fixed |
| [two-equal-halves-lost-their-darks](two-equal-halves-lost-their-darks.md) | The usual exposure was one that no frame had | 0.5.0 | fixed |
| [two-fixes-to-reading-misread-other-files](two-fixes-to-reading-misread-other-files.md) | Two of the fixes to reading misread files that 0.2.0 had read rightly | 0.3.0 | fixed |
| [two-scans-merged](two-scans-merged.md) | Two scans in one folder were merged | 0.3.0 | fixed |
| [unwritten-angles](unwritten-angles.md) | Angles that were never written were used as 0° | 0.3.0 | fixed |
| [virtual-source-read-as-zeros](virtual-source-read-as-zeros.md) | A source of a virtual dataset that went away during the read was read as zeros | 0.3.0 | fixed |
| [what-the-files-recorded-was-ignored](what-the-files-recorded-was-ignored.md) | Dropped frames that the camera had numbered, and darks that nothing named, gave wrong volumes with status 0 | 0.4.0 | fixed |
