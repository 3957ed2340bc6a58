# A store whose own files had filled its disk never opened again

**Status:** fixed

**Found by** an independent test of faults under load.

**How it showed.** Loads and index builds ran until the disks were full, and the nodes lost power a few times. One worker's disk then had only its own files and nothing free, and its store could not be opened.

**Cause.** RocksDB writes a new manifest before it deletes what a crash has left. The only room for that was the ballast, and a life that begins below the reserve holds none.

**Fix.** A file, `room-to-open` beside the manifest, holds that room. It is given up only when an open fails, and is made again at once.

**Cost.** 256 KiB of each disk, and 32 MiB more for each terabyte.

**Test.** `a_store_opens_again_and_again_on_a_disk_with_nothing_free` in `crates/store-rocks/tests/full_disk.rs`.
