# A constraint that PostgreSQL's `DROP CONSTRAINT` removes went on refusing rows

**Status:** fixed

**How it showed.** After `CREATE TABLE t (a int UNIQUE, CONSTRAINT u UNIQUE (a), ...)` and a drop of `u`, duplicates were still refused. And as with [long names](new-long-names-cut-otherwise.md),
`DROP ... IF EXISTS` missed `t_a_b_key` for `UNIQUE (a) INCLUDE (b)`, and `t_a_fkey1` in a table that had taken the name of a renamed one.

**Cause.** A key that a new table declares twice was made twice. A generated name left out the included columns, and had only to be free in its own table.

**Fix.** Such keys are merged. A name has the included columns, numbers a column that recurs, and is one that no table's constraint has.

**Test.** `crates/sql/tests/sql/answers/definitions.sql`, "A name has the included columns too" and "A key that a new table declares twice".
