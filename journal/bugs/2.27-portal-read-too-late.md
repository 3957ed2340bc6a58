# 2.27 A portal read as of its first Execute, and not its Bind

**Status:** fixed

**How it showed.** A driver's cursor that was opened before a `DELETE` gave no rows.

**Cause.** Bind kept only the parameters.

**Fix.** A query that has been bound is started before anything else can change its rows: before any statement that writes or
sets, and in a block at a Sync or a Flush.

**Test.** `crates/weir/tests/sessions/transcripts.rs`, `a_portal_reads_as_of_its_bind`

**Cost.** An implicit transaction that has started a portal out of turn is not run again after a conflict, but gets `57P03`.
