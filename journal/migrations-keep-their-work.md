# Migrations keep their work

A migration takes its locks only to publish. By then a transaction that holds a weak lock may be waiting for it, because
it wants to change the same table. One of them must go second, and PostgreSQL would have failed neither.

| Option | Verdict |
|---|---|
| Abort the migration, and have its client's worker run it again | What 0.4 did. The migration vanishes with that worker, and its backfill is lost each time |
| Fail the transaction with `40P01` | Simple, but a migration may delay a write and never reject one |
| Keep the migration's edits, and merge them after the transaction | Not built. The two wait for each other just because their edits do not merge |
| Keep its statements in the log, and its indexes without names | Chosen. The statements are bound again, so any change is allowed for. An index already changes hands when a user asks for one that Weir has made |

A rewrite has the same problem without a deadlock: a view or a grant made during the copy names the old table. To teach the
merge each kind of such change would miss one. So the statement is applied again to the latest catalog, with the same ids, and
the result is compared with the copy. That is the test "its result would differ", with no list of cases.

A transaction that has read a table and then loads it must pass that table's rewrite, and voids the copy. If that recurs, either
the rewrite never ends, or writers wait for a whole copy, or the transaction fails. The last does least harm, and is used from the third copy on.
