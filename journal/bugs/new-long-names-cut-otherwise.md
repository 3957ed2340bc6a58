# A long name of a constraint was not the one that PostgreSQL gives

**Status:** fixed

**How it showed.** A migration written against PostgreSQL said `DROP CONSTRAINT IF EXISTS` of a generated name of 63 bytes. It dropped nothing, and the constraint went on refusing rows.

**Cause.** The name was cut at its end. PostgreSQL shortens the longer of its two halves, the table's name and the columns'.

**Fix.** Indexes, constraints and sequences are named in that way. Those that exist keep their names.

**Test.** `crates/sql/tests/sql/answers/definitions.sql`, "A name that is too long".
