# 1.5 A write committed into a table or a column that had been renamed and copied, and was dropped with it

**Status:** partly fixed

**How it showed.** A table was rebuilt a statement at a time: rename, create, copy, drop. A transaction that was open before the rename committed
after the copy. Its row was acknowledged and gone. Replacing a column lost its value in the same way, and so did a `COPY` that was still receiving
rows.

**Cause.** A writer was carried over any migration that had read no rows in the same transaction.

**Fix.** A commit asks what has become of the names that it stored its values under (`Destination`, in `plan/premise.rs`). If one was renamed, and
another table or column has come or has taken the name, it fails with `40001`. If none has, its submission holds only while the catalog stays as it
is, and the leader refuses it if a writer has since read the whole table (`log/conflict/scans.rs`). A `COPY` with no snapshot is bound again, and fills
the new table or column.

Still open: the writer fails where it should commit. And if the destination is older than the writer and has not taken the old name, a copy is not
noticed if a client makes it, or it goes key by key, or the writer is a staged `COPY` or one with no snapshot. All that needs the rename to wait for
open writers.

**Test.** `crates/weir/tests/migrations/commits.rs`: `no_write_commits_into_a_table_or_a_column_that_is_being_replaced` and
`a_copy_fills_the_table_or_the_column_that_has_replaced_its_own`.

**Cost.** Such a migration now fails a write, against promise 4, even if the new table has nothing to do with the renamed one.
