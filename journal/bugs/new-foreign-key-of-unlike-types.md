# A foreign key that PostgreSQL takes was refused as a mistake

**Status:** fixed

**How it showed.** An independent audit made foreign keys between many pairs of types. One from `integer` to `numeric`, from `date` to `timestamp` or from `character(n)` to `text` got `42804`, and not `0A000`.

**Cause.** Weir needs equal values to have equal keys, and gave PostgreSQL's error for every other pair.

**Fix.** The pairs that PostgreSQL compares get `0A000` (`postgres_compares` in `crates/sql/src/ddl/constraint.rs`).

**Test.** `tests/sql/constraints.slt`, the tables `amounts` and `short_codes`.

**Cost.** None.
