# A block that waits for an advisory lock gets `40001` beside unrelated DDL

**Status:** open. Release 0.3 has it too.

**Found by** an independent record of requests (seed 2101 of the audit).

**How it shows.** A serializable block begins with `pg_advisory_xact_lock`, and then reads and writes a row that the last holder wrote. It gets `40001` if another session changes the schema while it waits, even by `CREATE ROLE`. With no such change it succeeds. No answer is wrong, and no write is lost.

**Likely cause.** The block's snapshot does not move to the position of the grant once the catalog has changed. That has not been confirmed in the code.

**Expected failure.** `tests/known-bugs/advisory_lock_beside_ddl.py`.
