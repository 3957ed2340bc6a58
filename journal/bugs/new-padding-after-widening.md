# Making `text` of a `varchar` weakened a constraint that compares it with a `char`

**Status:** fixed

**How it showed.** After `ALTER name TYPE text`, `CHECK (code <> name)` admitted `'a'` beside `'a '`, which it had refused. A view with `code = name` changed its rows likewise.

**Cause.** As in [2.25](2.25-constraint-changes-its-meaning.md), the kept text was typed again. A `varchar` is compared with a `char` as a `char`, without its trailing spaces, and a `text` is not.

**Fix.** The widening is refused if a check, an index's predicate or a view would convert its operands otherwise. With the casts written out it is allowed.

**Test.** `crates/sql/tests/sql/definitions.rs`: `a_string_column_is_not_widened_if_that_changes_whether_padding_counts`.
