# 4.9 A view's readers starved the rebuild that would relieve them

**Status:** fixed

**How it showed.** After a staged `COPY`, a view of a million rows that was read 240 times a second stayed out of service for minutes.

**Cause.** Without the stored table each miss scanned its source, and the build's pages waited behind all those scans. The build's share of the time follows what fills waste,
but rows that a filter dropped at the store were not counted. And the scans went on long after the build.

**Fix.** The build has threads of its own (5.4). While a view's stored table is out of use, only as many of its fills scan at once as the worker has threads (`views/src/scans.rs`).
Those that are still waiting when the table is built are planned again, and all such scans raise the build's share. A turn lasts at most 5 s, so a costly key does not stop the others.
At first any stale table made every view take turns. An independent audit saw a miss of a healthy view go from 10 ms to 10 s, behind two costly keys, while an unrelated table was suspended.

**Test.** `store/src/admission.rs`, `background_work_goes_on_however_many_clients_wait`; `views/src/scans.rs`, `a_scan_waits_only_for_those_of_its_own_view_and_not_for_ever`;
`weir/tests/migrations/stored.rs`, `only_the_view_that_lacks_its_stored_table_takes_turns_at_scanning`.

**Cost.** While a view's stored table is out of use, a miss that scans may wait for others of that view.
