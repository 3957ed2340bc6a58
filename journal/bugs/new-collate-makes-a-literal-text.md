# `COLLATE` made a bare string `text`

**Status:** fixed

**Found by** an independent test of views.

**How it showed.** `name <> 'ANN' COLLATE "C"` compared a `citext` column as `text`, so a `DELETE` removed `ann` too.

**Cause.** The binder settled the string's type before it had met its neighbour.

**Fix.** It stays untyped.

**Test.** `a_string_with_a_collation_takes_the_type_of_its_neighbour` in `crates/weir/tests/sessions/differences.rs`.
