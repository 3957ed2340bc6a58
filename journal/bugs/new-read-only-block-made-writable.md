# A read-only transaction could be made writable after it had begun its work

**Status:** fixed

**How it showed.** `BEGIN READ ONLY; SELECT ...; SET TRANSACTION READ WRITE; INSERT ...` succeeded. PostgreSQL gives `25001`, and applications that run others' statements in such a block rely on that.

**Cause.** The mode was set without a check.

**Fix.** It is refused once the transaction has a snapshot or a savepoint.

**Test.** `crates/weir/tests/sessions/transcripts.rs`: the transcript of blocks, which is compared with PostgreSQL's.
