# `DROP SEQUENCE ... CASCADE` took an identity column's sequence

**Status:** fixed

**How it showed.** The column became an ordinary one, and inserts that left it out failed. PostgreSQL refuses the statement.

**Cause.** An identity was taken for any other default.

**Fix.** It is refused with `2BP01`.

**Test.** `tests/sql/writes.slt`, at its end.
