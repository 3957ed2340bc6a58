# A migration repeated its first writes under later settings

**Status:** fixed

**Found by** an independent test of the core. A block updated `prices` under two search paths and then altered a table, beside another writer. It committed with the first update lost, and the second applied twice. With an `EXECUTE` in place of the update, the worker stopped.

**Cause.** The writes before a block's first DDL are run again under its lock, if a rival has defeated them. They were kept as text, and bound by whatever the session had become. The text of an `EXECUTE`d statement is its whole `PREPARE`.

**Fix.** Each is kept as its parsed source, with the settings and the last draws that it first found, and is repeated under those. Its names must resolve to the same relations, and its parameters have the same types. A write that takes or frees an advisory lock is never repeated.

**Cost.** Such a write now leaves its migration with `40001`. An open block holds the trees of up to 16 short statements, which are charged to it.

**Test.** `a_write_that_a_migration_repeats_means_what_it_first_meant`, in `crates/weir/tests/migrations/refresh.rs`.
