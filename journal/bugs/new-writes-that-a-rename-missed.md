# A value that a default or a foreign key wrote was lost across a rename

**Status:** fixed. Some cases remain, as [a bug of their own](new-default-lost-with-its-column.md).

**How it showed.** An open transaction had inserted a row that took a column's default, or had cascaded into a table. The column or the table was
renamed, and copied to its successor. The transaction then committed, and what it had written was not in the copy. An independent audit found it.

**Cause.** [A rename](1.5-write-lost-across-a-rename.md) counted only the writers that had named the table or given the column a value. It waited for others
for 5 s at most, and nothing refused their commits.

**Fix.** `renamed_destinations` counts a default that was taken, a foreign key's action and `TRUNCATE ... CASCADE`. A rename waits for
whoever took a default, and a commit is refused for one once another column has come or has the name, even if the old one has been dropped. A transaction that may cascade
into a table that has been renamed first moves its snapshot past the rename.

**Test.** `crates/weir/tests/migrations/waits.rs`: `what_a_default_or_a_foreign_key_wrote_is_not_left_behind_by_a_copy`,
`a_default_is_not_lost_with_a_column_that_has_been_replaced_and_dropped` and `a_transaction_that_cascades_into_a_table_after_its_rename_commits`.

**Cost.** A rename waits for these writers too, as in PostgreSQL. One that it misses gets `40001`. So does one that took the default
of a column which one migration then drops and a second adds again.
