---
summary: A gap in the camera's numbers that holds flats or darks drops no projection, and one frame of zeros is no dark
status: fixed
release: 0.4.0
---

# A pause for flats, and a placeholder dark

Sound Data Exchange files and TIFF folders with flats in mid-scan were stopped for dropped frames, since the flats had the missing numbers.
Subtracting the flats' count would still stop a camera that runs on while the sample moves out. The stage waits during such a pause, so the whole gap is now ignored.
Flats in a file of their own are not looked at, and such a scan still needs `--skip-angles 0`.

Writers leave one frame of zeros where no darks were taken with the scan. It hid a file of real darks beside the scan, and the run went on without a word. That frame now counts as no darks in the search for them.
