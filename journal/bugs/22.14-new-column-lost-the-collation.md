# After a cutover, a new or widened column sorted by code point

**Status:** fixed

**Found by** an independent test of following. `Bob` came before `alice`, with no notice.

**Cause.** Giving a column a type took its mark off, and a new column had none.

**Fix.** Either gets its table's default collation unless it names another. A new table gets that of its database's other tables, once none of them is followed.

**Cost.** `CREATE TABLE` looks at every table. New text in such a database cannot be ordered until `C` is asked for.

**Left.** A column that was added or widened under 0.4 has no mark, and cannot be told from one that asked for none.

**Test.** `no_migration_after_the_cutover_changes_the_order` in `crates/weir/tests/upstream/collations/mod.rs`.
