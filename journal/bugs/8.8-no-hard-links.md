# 8.8 With no hard links, one large write froze every worker

**Status:** fixed

**Cause.** A write that is too large for a batch is written as files, which were linked into the database. A refused link was retried for ever.

**Fix.** RocksDB is asked to link the files, and to copy them if a link is refused. Its own fallback is not enough: that knows `EOPNOTSUPP` and `EXDEV`, but not `EPERM` or `ENOSYS`.

**Test.** `a_parcel_is_delivered_without_hard_links` in `crates/store-rocks/tests/system_calls.rs`, with each of the three errors.

**Cost.** On such a file system, those files take their room twice for a moment. The leader does not count on that, so a nearly full worker may wait for space sooner.
