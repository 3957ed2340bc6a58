# Three faults that random changes of the schema found

**Status:** fixed

**Found by** the new test of random changes, with the check of each catalog.

**How it showed.** `CREATE TABLE` killed its worker if a default had a subquery of that very table. Dropping a table or a column left a view that drew from its sequence. `LIKE ... INCLUDING IDENTITY` made a sequence in its model's schema, for its model's owner, where it could hide another.

**Cause.** The table had no key yet. Only defaults counted as users of an owned sequence. The sequence was copied with too many of its fields.

**Fix.** The first gets `42P01`. The view stops the drop, or goes under `CASCADE`. The sequence belongs with its new table.

**Test.** `crates/sql/tests/sql/integrity.rs`, `random_changes_meet_no_internal_error_and_leave_a_schema_that_can_be_restored`.
