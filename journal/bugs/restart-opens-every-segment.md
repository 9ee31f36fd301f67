# A load kept every segment open

**Found by** a model tester. Nodes that ran with 22 open files could not load 301 segments under a limit of 256.

**Cause.** `SegmentShelf` kept up to two descriptors for each segment until the whole load had ended.

**Fix.** Loads, seals and sweeps read through a `FilePool`, which keeps eight files open and opens the others again when they are needed. Closing only the segments that no table is using would not do, since one chain can have any number.

**Cost.** One more `open` when a job returns to a file. **Test.** `Footprint.LoadsAndSweepsOpenFewFilesHoweverManySegmentsThereAre`.
