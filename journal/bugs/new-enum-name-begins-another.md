# A table stopped if the name of one enum began another's

**Status:** fixed

**Found by** an independent test of [the fix for types that the role cannot name](new-each-write-copies-a-generated-table.md).

**How it showed.** A generated column used `app.state` and `app.state_group`, which shared a label. Its table stopped with a syntax error.

**Cause.** Labels were replaced by their ranks as plain text, so also within a constant of the longer name.

**Fix.** Only whole constants are replaced.

**Test.** `values_are_confirmed_though_the_name_of_one_such_type_begins_anothers` in `crates/weir/tests/upstream/generated.rs`.
