# A transaction could commit what it made of a view's old query after the replacement had returned

**Status:** partly fixed. For a block that has only read, no fix is possible. For two kinds of writer, the only one is a wait that hangs clients.

**How it showed.** A block read a view and inserted what it found. `CREATE OR REPLACE` returned, a `strict` read found no row, and a later one found the row that the old query gave.
The rows are serializable among themselves, but no order has a place for the replacement. So it was with a lone statement or a batch that a replacement overtook, with a block that came to the view later,
and with an old default if the writer's worker had not answered the change.

**Cause.** A transaction kept the schema of its snapshot, and was carried over any migration that had read none of its rows. The log knew nothing of the views that a write went by.

**Fix.** A new query or default *supersedes* the old one (`Premise::is_superseded`).

- The change waits for every open transaction that has written and has relied on the old one, also through a view above. So does a migration that renames or drops a view and gives its name to another relation.
- It waits up to 2 s for a *latecomer*: a block that could not move on past it, and may yet write by the old one. Each of its closed rounds also waits for the short ones, and stops new ones for at most 250 ms.
- A block that comes to the view afterwards moves on to the new query.
- A writer that it should have waited for and missed gets `40001`. Its own worker knows which those are: it had written, and had relied on the old one, before that worker saw the change (`Writer::hold`).
- A submission names its views, and the leader refuses it if one has been replaced since its snapshot. So a lone statement, or a batch whose replies have not been sent, is run again.
  From its second run on, a batch is waited for like a block. An independent audit had starved one by replacements that followed each other: their gates kept it from using its precedence.

**What remains.** These commit, and their rows may be the old query's or the old default's:

1. A block that had not written when the change returned, and has read the view or cannot move on. It has been waited for for 2 s. A batch whose read has been answered has not been waited for at all.
2. A block that had written, but not yet by the old query or default, and cannot move on: it has used something else that has changed, or its own rows or DDL hold it back. It has been waited for for 2 s at most.
3. A block that has read a view which was then dropped or renamed. Only a migration that also gives the name to another relation waits, and does not refuse a writer that it has missed.

For the first, no fix is possible within promise 4. Take a block that has read the view and then says nothing. It has seen the old query, so it comes before the replacement.
If the replacement waits for it without bound, a silent reader holds a migration for ever. And blocks that always overlap do too, unless new readers are stopped for as long as the old ones last, so that the view does not serve.
If the replacement returns, a reader may next find no row 7, and comes after it. Nobody knows yet what the block will write, so that reader could be delayed only by delaying every read of every table.
If the block then inserts row 7, it comes after that reader, which closes a circle. The one way left is to refuse the insert, and that fails a valid write.
The same holds of a block that cannot move on, since it comes before some earlier change, and of a reader of a view that is dropped or renamed. So no wait for writers would end this bug.

A block of the second or third kind that has written could be waited for without bound, as PostgreSQL does. That is possible, and has not been done. A `DROP VIEW`, or a change of a view that the block has never read,
would then hang a client that holds the transaction open on another connection. That works today, and tests such as `a_dropped_view_does_not_make_rivals_of_the_writers_of_other_keys` rest on it.

The other premises were settled so:

| Changed | A writer that relied on it |
|---|---|
| A view's name, by a rename or a `DROP` | Is waited for if the same migration gives the name to another relation. Otherwise, or if it was missed, it commits: the third case above |
| The name of a table or a column that it writes | Is waited for, or refused, as [before](1.5-write-lost-across-a-rename.md) |
| Any other name, or a list of columns | Commits. The statement read or wrote the same stored values, and only its text would now mean something else |
| A grant | Commits, as in PostgreSQL, where `REVOKE` waits for nobody |
| A constraint or a key that is dropped | Commits. Its rows met the stricter schema, and so meet the laxer one. An action or an `ON CONFLICT` that it set off stands, as for a dropped view |

**Test.** `crates/weir/tests/migrations/order.rs`: the tests of a replacement, and `a_writer_that_a_new_query_or_default_has_missed_is_refused`. `crates/worker/src/migration/writers.rs`:
`a_reader_of_a_replaced_view_is_waited_for_and_stopped_only_for_a_while`. Expected to fail, for what remains: `tests/known-bugs/old_query_after_its_replacement.py` and `writer_outlives_a_dropped_view.py`.

**Cost.** A replacement waits for as long as a writer that has read the view stays open, 2 s for an idle reader and, as before, 0.8 s for a silent worker. Blocks that may write are stopped for up to 250 ms at their first read of the view,
and at their first write as for a rename. A writer on a worker that did not answer gets `40001`. `Submission` and the request for writers have new fields, so all nodes must be of one version. Nothing stored has changed.
Under replacements that never pause, a slow lone write runs about ten times before its precedence holds one back.
