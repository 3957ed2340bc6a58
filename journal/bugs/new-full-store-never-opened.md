# A store whose own files have filled its disk never opens again

**Status:** open

**Found by** an independent test of faults under load.

**How it showed.** Loads and index builds ran until the disks were full, and the nodes lost power a few times. One worker's disk then had only its own files and nothing free, and its store could not be opened.

**Cause.** RocksDB writes a new manifest before it deletes what a crash has left. The only room for that is the ballast, and a life that begins below the reserve holds none.

**Fix.** A file could hold that room, and be given up only when an open fails. That was written, but is not merged.

**Test.** None.
