# 3.5 A full disk at a large `COPY` was a panic, at every restart

**Status:** fixed

**How it showed.** A worker with room for the staged rows, but not for their second copy, stopped at the entry that published them.

**Cause.** The files of a parcel were written without waiting for space, and the writer asserted that any error was corruption.

**Fix.** Every write that the disk refuses is tried again, be it for space, a quota or descriptors, and a parcel is packed again. RocksDB
never writes again after some failed flushes, so such a database is copied to a new one, with what it has in memory. No error of the engine
reaches an assertion.

**Test.** `crates/weir/tests/disks.rs`: `a_worker_with_no_room_for_a_load_waits_and_goes_on`. `crates/store-rocks/tests/engine.rs`:
`a_store_whose_flush_has_failed_loses_nothing_and_goes_on`.
