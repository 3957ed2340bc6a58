# A large entry or a load stopped a damaged store from following the log

**Status:** fixed

**How it showed.** An independent audit delivered a parcel whose first key lay in a block with a bad checksum. The delivery failed, which makes a store stale: it then gives no rows to
its peers, and is replaced only if all of them are sound. Two such replicas would wait for each other.

**Cause.** To choose a file's level, RocksDB reads the block where the file would start. Since 3.1 any large entry goes that way, and not only a load.

**Fix.** The damage is noted, and the parcel is delivered again behind files that force it into level 0, for which nothing old is read.

**Test.** `crates/store-rocks/tests/engine.rs`: `a_store_takes_a_parcel_that_starts_in_a_damaged_block`.
