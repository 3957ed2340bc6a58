# A role held back all writers of a table that it only reached by a foreign key

**Status:** fixed

**How it showed.** In an independent audit. A role with no right to a parent table inserted 2,000 rows of its child in a slow batch, and lost once. Every write of the parent waited for the whole second run, of 9 s.
With 500 rows none waited. Deleting parents did the same to the child table.

**Cause.** Precedence for over 1,024 keys, or for a minute, reserves whole tables. [The limit of 2 s](3.10-reader-holds-back-all-writers.md) went only by the tables that the statements name.

**Fix.** It also goes by the tables that the leader would reserve whole, unless the transaction has written them (`would_overreach` in `worker/src/losses.rs`).

**Test.** The scene `precedence-by-a-foreign-key` in `tools/simulator/src/scene/precedence.rs`.

**Cost.** That of 3.10 now falls on such a write too: if it takes over 2 s and keeps losing, it gets `57P03`, with no effect. A grant to write the other table lifts the limit.
