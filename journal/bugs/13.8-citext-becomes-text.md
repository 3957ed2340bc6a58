# 13.8 `citext` and caseless collations became plain text

**Status:** fixed

**Found by** an independent test of following.

**How it showed.** Lookups missed rows, and after the cutover a unique key took duplicates.

**Cause.** Types were known only by their built-in oids, and collations only if they were named `C` or `POSIX`.

**Fix.** `citext` and `hstore` are known by their extensions. A nondeterministic collation stops its table. A database's own locale `C` is followed as
`COLLATE "C"`. A table with a `regclass` is copied again when the names of relations change.

**Cost.** Tables with a nondeterministic collation were readable, and no longer are.

**Test.** `crates/weir/tests/upstream/rows.rs`: `a_type_or_a_collation_keeps_its_meaning_or_stops_its_table`.
