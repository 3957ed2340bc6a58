# `VALUES (t.*)` gave one column

**Status:** fixed

**Found by** an independent test of following.

**How it showed.** It gave the whole row as one value, where PostgreSQL gives the row's columns.

**Cause.** A list of `VALUES` bound each item as one expression.

**Fix.** It is refused with `0A000`. The manual never claimed it.

**Cost.** Name the columns. A view of 0.2 with such a star is refused after the upgrade, and `weir status` names it.

**Test.** `a_star_in_values_is_not_taken_for_one_column` in `crates/weir/tests/sessions/differences.rs`.
