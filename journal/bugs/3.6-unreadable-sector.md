# 3.6 A sector that read as EIO was never repaired, and ended in a panic

**Status:** fixed

**How it showed.** The scrub logged a warning, and the cluster stayed healthy. When a compaction met the sector the worker panicked, and
again after every restart.

**Cause.** Only a bad checksum was taken for damage.

**Fix.** A read that fails with EIO, a missing file or a file system's own checksum is damage too, and the store is rewritten (see 1.8).
That destroys nothing, so one failure is enough. `weir status` names the worker meanwhile. The scrub goes on after any other error.

**Test.** `crates/store-rocks/src/lib.rs`: `what_cannot_be_read_is_damage_and_what_cannot_be_written_is_not`.
