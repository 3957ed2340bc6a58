# One insert under very wide indexes stalled the leader

**Status:** fixed

**Found by** an independent test of migrations. A row of 8 MB under 20 indexes of 1,001 columns took the leader 12 s.

**Cause.** The leader hashed every prefix of every key from its start, and nothing bounded columns, or keys times indexes.

**Fix.** Prefixes are hashed in one pass. A new index has at most 32 columns, as in PostgreSQL. The gateway refuses a commit whose keys take over 256 MiB in all indexes.

**Test.** `an_index_has_32_columns_and_a_commit_has_bounded_keys`, in `crates/weir/tests/migrations/bulk_work.rs`, and the test of prefixes in `crates/commit/src/span.rs`.

**Cost.** Those two limits are new. Wider indexes that exist, or are in a backup, still work.
