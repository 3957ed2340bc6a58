# 4.17 A plain view worked in its maker's time zone, and failed in others

**Status:** fixed

**How it showed.** A reader in another zone got `42601`, `42704`, `42P01`, `42883` or `0A000`.

**Cause.** Such a reader binds the kept text. That was written back from the tree, without the quotes of a window's name or a join's alias. And a change of a column
that the optimizer had left out was accepted without a look at the text.

**Fix.** A new view's text is bound again at once. If that gives another plan, the statement's own words are kept instead. Widening or dropping a column binds
the text of each view of the table, and one that fails is a dependent.

**Test.** `crates/sql/tests/sql/definitions.rs`: `a_view_can_be_read_in_any_zone`, `a_change_is_refused_if_it_breaks_a_part_of_a_view_that_was_optimized_away`.

**Cost.** `CREATE VIEW` binds its query twice.
