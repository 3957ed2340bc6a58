# The second try of a block that copies a column passed older writers

**Status:** fixed

**How it showed.** On a busy table, `BEGIN; ALTER TABLE t ADD d int; UPDATE t SET d = 0; UPDATE t SET d = c; COMMIT` got `40001`, and so did a block that counted the rows first. The client's second try succeeded.
But transactions that had inserted rows before that try began committed afterwards, with `d` NULL. PostgreSQL would have waited for them.

**Cause.** A run with precedence does not wait again for a table whose writers an earlier run has waited for: they are held back, and came after the migration began.
That is true when Weir runs a batch again. When a client does, its new transaction begins later, by any amount, and they are older than that.

The first try failed because it waited only at the copy. By then it had read the whole table, and so lost to the writers that it waited for.

**Fix.** A copy that is spared its wait by that of an earlier block commits as the rival of the writers that it passes (`Session::admit_write`).
Precedence that has lapsed spares it nothing, and no longer keeps a block from taking precedence in advance.
A block waits before its first `UPDATE` or `DELETE` in bulk of a table that it has given a column, whether that copies or not (`Migrations::copy_by`).

**Test.** `a_block_that_is_tried_again_leaves_behind_no_writer_that_began_between_its_tries` and the two tests after it,
in `crates/weir/tests/migrations/copies.rs`.

**Cost.** Transactions that have written the table and are open when such a second try commits get `40001`. A block that adds a column and fills it with a constant now waits for the table's open writers, as in PostgreSQL,
and for up to 3 s for its idle readers.
