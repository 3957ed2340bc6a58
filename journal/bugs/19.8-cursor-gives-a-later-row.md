# A `SKIP LOCKED` cursor gave a row from after its `DECLARE`

**Status:** fixed

**Found by** an independent test of the manual's caveats.

**How it showed.** At `READ COMMITTED`, one job was deleted and another inserted under its key, and the cursor gave the new one. It left out a job whose key had changed.

**Cause.** Such a cursor kept primary keys, and looked each up again when it was fetched. Nothing in Weir said which row was which: the log had a changed key as a deletion and an insertion, and a row that one transaction replaced as an update, or not at all.

**Fix.** A commit lists the rows that it has replaced or given other keys (`plan/src/succession.rs`), and the leader passes the list on in the entry. The cursor reads the entries, and so knows each row's present key (`exec/src/whereabouts.rs`). A staged `UPDATE` lists nothing, but waits for the cursor's lock on the table.

The ways that need no new format all fail:

| Option | Why not |
|---|---|
| Lock every row at `DECLARE` | One consumer empties the queue for the others, which was bug 11.18 |
| Leave out the keys that the log deletes | It misses a replaced row, and loses a row whose key changes |
| Give `40001` if a row has changed, or if an entry deletes one and inserts another | That is what the other consumers and producers of a queue do all the time |

**Cost.** A field of format 5 in commits and entries, with one or two keys for each such row, and no bytes if there are none. A written row takes 8 more bytes of its transaction's memory, and a cursor about 130 more for each row. An open cursor looks at every change of its table, once a second and at each `FETCH`. It gets `40001` if its worker falls behind the trimmed log.
Until a cluster's format is 5, such a cursor locks all its rows at `DECLARE`. A commit that was on its way while the format was raised has no list.

**Test.** The last two of `crates/weir/tests/sessions/locks/cursors.rs`. The first compares fourteen kinds of change with PostgreSQL.
