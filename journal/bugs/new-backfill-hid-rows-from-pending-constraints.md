# A backfill hid new rows from its own migration's constraints

**Status:** fixed

**Found by** `no_write_gets_past_a_constraint_that_is_then_published`, before any release had the bug.

**How it showed.** During `ADD UNIQUE`, an autocommit insert of a duplicate did not wait. It committed, and the migration then failed with `23505`.

**Cause.** The store [withholds the stream's rows](../parcels-at-the-bottom.md) from an unfinished index unless a constraint reads it. It looked for constraints in the catalog, but one that is still being checked is only in its migration.

**Fix.** Nothing is withheld from an index whose table has any pending constraint. That is decided again at every command, so also when a later migration takes the index over.

**Cost.** The backfill of such a migration is rewritten by compactions, as it was in 0.4.
