# The upstream refused updates for good once an identity index had been renamed

**Status:** fixed

**Found by** an independent test of following. Release 0.2 did not have it.

**How it showed.** Weir replaced `USING INDEX` by `FULL`, and the owner renamed the index. A publication with a list of columns then made every update fail, even after `DROP SUBSCRIPTION`.
Updates also failed after `ALTER PUBLICATION ... SET (publish = 'update')` on a publication with such a list.

**Cause.** Weir knew the index by its name alone. Its event trigger looked only at tables that the statement had locked, and `ALTER PUBLICATION ... SET` locks none.
And a table that was too busy to be altered left Weir's publication, after which Weir never tried again.

**Fix.** One query, `upstream/src/publication/restorations.sql`, serves both Weir and the trigger. It finds the index by its columns, since `REINDEX CONCURRENTLY` changes the oid, and falls back on `DEFAULT`.
After a change of any publication the trigger checks all tables that have `FULL`. A table that has left the publication gets its identity back too.

**Left.** If the table is in use for all of the trigger's 500 ms, the upstream refuses its updates until Weir gets the lock.

**Tests.** `crates/weir/tests/upstream/replica_identities.rs`: `an_index_becomes_the_identity_again_whatever_has_become_of_it` and the two after it.
