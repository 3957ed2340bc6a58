# A transaction could commit what it made of a view's old query after the replacement had returned

**Status:** fixed by [locks on relations](../locks-on-relations.md). The tests are `views.rs` in `crates/weir/tests/migrations`. The text below is of the design before them.

**How it showed.** A block read a view and inserted what it found. `CREATE OR REPLACE` returned, a `strict` read found no row, and a later one found the row that the old query gave.
The rows are serializable among themselves, but no order has a place for the replacement. So it was with a lone statement or a batch that a replacement overtook, with a block that came to the view later,
with a view that was dropped or renamed and then made again, and with an old default if the writer's worker had not answered the change.

**Cause.** A transaction kept the schema of its snapshot, and was carried over any migration that had read none of its rows. The log knew nothing of the views that a write went by.

**Fix.** The replacement, drop or rename of a view *supersedes* it, and a new default the old one (`Premise::is_superseded`).

- The change waits for every open transaction that has written and has relied on the old one, also through a view above.
- A writer that has not used the old one and could not move on is waited for only if it could still use it validly (`Change::may_be_outlived`): by a replacement of a view that it knows and may read, itself or through another;
  by a change of a default that it could take; and by a migration that gives such a view's name to another relation, as the `CREATE` after a `DROP` does. A drop or a rename does not wait for it.
  At first every change of any view did, so that one `RETURNING *` and an `ADD COLUMN` held up the drop of a view that was newer than the block.
- It waits up to 2 s for a *latecomer*: a block that has not written, could not move on, and may yet write by the old one. Each of its closed rounds also waits for the short ones, and stops new ones for at most 250 ms.
- A block that comes to the view afterwards moves on to the new query. If the view has gone, a writer gets `42P01`, as in PostgreSQL, even if it cannot move on.
  A block that has only read still finds the view, and gets that error if it goes on to write (`Session::check_views_remain`). A block also moves on before it uses anything else that has changed, which would hold it back.
- A writer that it should have waited for and missed gets `40001`. Its own worker knows which those are: it had written, and had relied on the old one, before that worker saw the change (`Writer::hold`).
  So it is [if the column is newer than its snapshot](new-old-default-of-an-unknown-column.md).
- A submission names its views, and the leader refuses it if one has been superseded since its snapshot. So a lone statement, or a batch whose replies have not been sent, is run again.
  From its second run on, a batch is waited for like a block. An independent audit had starved one by replacements that followed each other: their gates kept it from using its precedence.

A block that had used nothing which had changed is not waited for. It could still come to the old query or default and fail to move on, and then committed by the old one. Each cause has its own answer:

| What held it back | Now |
|---|---|
| A later migration changed something that it had used | It moves on to the last step before that, its *waypoint*. Its worker notes that whenever a migration asks for writers (`Writers::catch_up`). A further change of a view or [a default](new-old-default-at-a-waypoint.md) that it would find there waits for it |
| Its statement would have other columns. So it was even with a plain `SELECT * FROM v WHERE key = 1` | A text is bound anew. A writer moves on whatever the columns, so a statement that it had prepared gets `0A000`, as in PostgreSQL |
| A statement failed by the old schema, and it went on from a savepoint | A writer with a savepoint moves on at its first statement after the change, [unless it has a cursor open](new-needless-move-fails-a-block.md) |
| Its rows, or a savepoint's, break a new constraint | Its `COMMIT` gets that constraint's error. It must come after the replacement, and there PostgreSQL would have refused those rows |
| Anything else, such as an earlier migration if the change missed its worker | If it had written before the change, its `COMMIT` gets `40001` (`Data::is_left_behind`). That [fails a valid write](4.6-migration-fails-a-valid-write.md), which is the lesser fault |

To have the later migration wait would have let any `ADD COLUMN` wait, and the waypoint needs no wait. To move on with rows that break a constraint is unsafe, since queries are planned as if it held.
In 420 random scripts of one writer among such migrations, 14 had committed a row by an old query or default. Afterwards none of over 1,000 did.

**What remains.** A block commits, and its rows may be the old query's or the old default's, if it had not written when the change returned, and has read the view or cannot move on.
If it was so by then, it has been waited for for 2 s. A batch whose read has been answered has not been waited for at all.

No fix is possible within promise 4. Take a block that has read the view and then says nothing. It has seen the old query, so it comes before the replacement.
If the replacement waits for it without bound, a silent reader holds a migration for ever. And blocks that always overlap do too, unless new readers are stopped for as long as the old ones last, so that the view does not serve.
If the replacement returns, a reader may next find no row 7, and comes after it. Nobody knows yet what the block will write, so that reader could be delayed only by delaying every read of every table.
If the block then inserts row 7, it comes after that reader, which closes a circle. The one way left is to refuse the insert, and that fails a valid write.
The same holds of a block that cannot move on, since it comes before some earlier change, and of a reader of a view that is dropped or renamed.

The other premises were settled so:

| Changed | A writer that relied on it |
|---|---|
| The name of a table or a column that it writes | Is waited for, or refused, as [before](1.5-write-lost-across-a-rename.md) |
| Any other name, or a list of columns | Commits. The statement read or wrote the same stored values, and only its text would now mean something else |
| A grant | Commits, as in PostgreSQL, where `REVOKE` waits for nobody |
| A constraint or a key that is dropped | Commits. Its rows met the stricter schema, and so meet the laxer one. An action or an `ON CONFLICT` that it set off stands, as for a dropped view |

**Test.** `crates/weir/tests/migrations/order.rs`: the tests of a replacement, `a_writer_that_a_new_query_or_default_has_missed_is_refused`, `a_change_waits_for_as_long_as_a_writer_is_open_that_could_not_move_past_it`
and the seven after it. For a block that is held back: the first nine tests there. `crates/worker/src/migration/writers.rs`: `a_reader_of_a_replaced_view_is_waited_for_and_stopped_only_for_a_while`.

**Cost.** The replacement, drop or rename of a view, also by `DROP TABLE ... CASCADE`, waits for as long as a writer stays open that has read the view. A replacement, a new default, or a new relation with a view's former name, also waits for one that could not move on.
If a view is dropped and made again in two migrations, everyone finds it missing for that long. In one migration it goes on serving. So a client that holds such a block open,
and waits for the change on another connection, waits until its `lock_timeout`. In PostgreSQL it would too, there or at the earlier change that holds the block back, unless that was a `REVOKE`.
The change waits 2 s for an idle reader and, as before, 0.8 s for a silent worker. A new view that needs a backfill now asks the workers too. Blocks that may write are stopped for up to 250 ms at their first read of the view,
and at their first write as for a rename. A writer on a worker that did not answer gets `40001`, and so does one whose own commit is waiting, if the change might deadlock with it. `Submission` and the request for writers have new fields, so all nodes must be of one version. Nothing stored has changed.
A block that mends its rows only after it has come to the old query now gets the constraint's error. Each open block may keep one more catalog, and every change that asks for writers now compares the catalogs of those that are behind.
Under replacements that never pause, a slow lone write runs about ten times before its precedence holds one back.
