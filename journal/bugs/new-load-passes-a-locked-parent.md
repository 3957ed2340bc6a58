# A staged `COPY` added children to a row that was locked `FOR UPDATE`

**Status:** fixed

**Found by** an independent record of requests. It also found an orphan, when a load was published between the deferred check and the commit of a `DELETE` of the parent.
The load now waits for that transaction, whose check also notes the indexes that it has used.

**Cause.** A staged write locks no rows, and the holder had no lock on its table.

**Fix.** `FOR UPDATE` takes `ROW SHARE` on the tables that refer to its own, as a `DELETE` does. Staged writes [wait for that](K20-load-fails-its-writers.md).

**Cost.** `FOR UPDATE` of a parent and a staged write or `ALTER TABLE` of its child wait for each other, whichever rows they touch.

**Test.** The last case of `a_load_waits_for_the_writers_of_its_table_and_not_for_another_copy` in `crates/weir/tests/migrations/queued_loads.rs`.
