# A transaction that only read got `40001` at a followed table

**Status:** fixed

**Found by** an independent check of clients' records against the promises.

**How it showed.** `BEGIN READ ONLY` read a table of Weir's own, others wrote that table and the upstream, and its read of a followed table got `40001`. There was no fault.

**Cause.** It asked for the upstream's commits only at that read. Its snapshot could not be refreshed to them, and nothing could tell whether they had come before it began.

**Fix.** A transaction that begins by reading asks its database's upstreams before it takes its snapshot (`session/src/transaction/upstream.rs`). It passes over one that is behind or takes over a second, so that Weir's own tables do not depend on an upstream.
If its snapshot then will not do, or a table was being copied there, it gets `57P03`, as any read does that an upstream cannot serve.

**Cost.** In a database that follows, such a transaction takes a round trip to the upstream even if it reads no followed table.

**Test.** `a_transaction_that_only_reads_gets_no_40001_for_reading_a_table_of_weirs_first` in `crates/weir/tests/upstream/reads.rs`.
