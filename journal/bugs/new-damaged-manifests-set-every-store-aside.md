# A bit in the manifest of each replica put all their rows out of reach

**Status:** fixed

**Found by** an independent review of the project's record. Each store was set aside as `corrupt-N`, though its tables were intact.

**Cause.** The [seal](7.9-manifest-bit-deletes-tables.md) only detected damage.

**Fix.** The sealed bytes are copied to `SEALED`. If the manifest does not fit its seal and the copy does, a start puts the copy back, and keeps whatever followed. A `CURRENT` that names no manifest is written anew from the seal.
The seal now follows compactions within 200 ms, since an older manifest would list tables that they have removed. RocksDB's own repair was ruled out, because it can bring back deleted rows.

A store is still set aside if the copy or the seal is damaged as well, or if the damage is in a record that was written in the moment before the crash.

**Cost.** One more fsync for each flush, three after a compaction, and the manifest's size once more. No write waits for those. Release 0.2 ignores the copy.

**Tests.** `a_damaged_manifest_is_repaired_from_its_copy` and the next in `crates/store-rocks/tests/manifest.rs`. The tests of setting a store aside now take away the copy or the seal too.
