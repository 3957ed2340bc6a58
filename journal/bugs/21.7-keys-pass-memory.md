# The keys of a write or a rewrite passed a worker's memory

**Status:** fixed

**Found by** an independent test of migrations. One `ALTER` with a long default under a unique key killed each worker in turn. So did three plain writes to one worker.

**Cause.** Rows can share a long value, but each key has a copy. Keys were charged a fixed size, and only after all had been made. A new index or default on a transaction's own rows, and the values of a foreign key's action, were not charged at all.

**Fix.** Each of those is charged by its length as it is made. A rewrite then halves its batches until they fit.

**Test.** `the_keys_of_a_write_are_charged_before_they_are_made`, in `crates/weir/tests/migrations/bulk_work.rs`.

**Cost.** A transaction with long indexed values holds fewer rows before it gets `53200`.
