# `COLLATE "C"` on a column was forgotten

It was accepted and not stored, so `upper`, `ILIKE` and regular expressions went by Unicode. Columns of tables, views and subqueries now carry it, and `bind/collation.rs` ranks collations as PostgreSQL does.
A record's type cannot carry it, so taking a string from such a record is refused.

The first fix rewrote the table whenever `ALTER COLUMN TYPE` changed the collation, which an ORM does by leaving it out. That is now done only if a check, an index, a generated column or a view could depend on it.

Test: `tests/sql/collations.slt`.
