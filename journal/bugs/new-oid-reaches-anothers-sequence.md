# A function could name another session's temporary sequence

**Status:** fixed

**Found by** an independent test of the clients.

**How it showed.** After any role's `CREATE FUNCTION ... RETURN nextval(oid)`, all DDL of that session got `0A000`, and every backup failed.

**Cause.** Only a name was checked for its schema. The backup took whatever it left out for the dependent of a stopped table.

**Fix.** An oid of another session's sequence, or another database's, gets `0A000`. A backup does not count what goes with a temporary relation as missing.

**Test.** `nothing_that_names_a_temporary_sequence_fails_a_backup_or_another_session` in `crates/weir/tests/backups.rs`.

**Cost.** None.
