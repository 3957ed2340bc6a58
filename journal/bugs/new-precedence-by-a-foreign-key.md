# A role held back all writers of a table that it only reached by a foreign key

**Status:** fixed. Precedence has become [read locks](../row-locks.md), which last 2 s at most on a table that the role may not write.

**How it showed.** In an independent audit. A role with no right to a parent table inserted 2,000 rows of its child in a slow batch, and lost once. Every write of the parent waited for the whole second run, of 9 s.
With 500 rows none waited. Deleting parents did the same to the child table.

**Cause.** Precedence for over 1,024 keys, or for a minute, reserves whole tables. [The limit of 2 s](3.10-reader-holds-back-all-writers.md) goes only by the tables that the statements name.

**Fix.** A child needs only that its parents keep their keys. So the leader notes for each table when a row last gave up a unique key, and remembers that when it forgets the keys (`Span::losses` in `log/src/conflict/span.rs`).
Such checks conflict with no other write, and their precedence holds back no other.

Still open: other lookups that the schema makes reserve whole tables as before. They are those for the children of deleted parents, and for stored tables.
So does a check of parents, if some row of their table was deleted and the leader has forgotten which. The wait is for one run, and heeds `statement_timeout`.

A first fix gave all such writes the limit of 2 s, and was undone, since that was worse. An ordinary role's upsert of 2,000 children, which took 3 s a run beside another writer of its own table, got `57P03` after 29 s.

**Test.** The scenes `precedence-by-a-foreign-key` and `import-beside-writes` in `tools/simulator/src/scene/precedence.rs`. In `crates/log/src/conflict/tests.rs`: `a_keys_presence_meets_only_losses_of_keys_once_those_are_forgotten` and
`precedence_for_the_presence_of_many_keys_holds_back_only_losses_of_keys`. Random histories are in `tests/presence.rs` beside it. Expected to fail: `tests/known-bugs/purge_holds_back_children.py`.

**Cost.** Voters compare an updated row's unique keys once more. Any delete in the parent table still waits for such a run.
