# A transaction moved its snapshot past a REVOKE that it had to come before, and not past a rebuild

**Status:** fixed

**How it showed.** A transaction read a table. A migration read another, renamed a column of it, and revoked the right to the first. The transaction then
wrote the second and committed, though it could come neither before the migration nor after it. And one that came to a table after a whole rebuild, in
which the old table or column had been dropped, got `42P01` or `42703` for a name that existed. An independent audit found both.

**Cause.** A transaction's grants join its premises only at its commit, so `move_on` did not see them. `cannot_follow` knew of renames, but not of drops.

**Fix.** A snapshot does not move past the loss of a grant that was used. It does move past the drop of what a statement is about to write, if another has its name.

**Test.** `crates/weir/tests/migrations/waits.rs`: `a_transaction_does_not_move_past_the_revocation_of_what_it_used` and
`a_transaction_that_comes_to_a_table_after_its_rename_writes_the_new_one`.
