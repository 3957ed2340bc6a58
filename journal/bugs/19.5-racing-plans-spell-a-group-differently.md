# Racing plans gave rows twice if equal keys had two spellings

**Status:** fixed

**Found by** an independent test of release 0.4.

**How it showed.** A join to `SELECT DISTINCT price` gave hundreds of rows twice, if some prices were written as `5` and others as `5.0`.

**Cause.** A race drops a row that two plans give only if the two are identical. One plan showed the least spelling of a group, and the other let any row stand for it.

**Fix.** A block races only if the keys of all its groups are columns of types that have one spelling. To compare rows by equality instead would have turned a table's `5` and `5.0` into two `5`s.

**Cost.** A join to a subquery that groups by an expression, or by a `numeric`, float, `interval`, `jsonb` or `citext`, runs only the plan that the planner guesses is best.

**Test.** `plans_that_could_spell_a_group_differently_give_each_row_once` in `crates/exec/tests/exec/races.rs`.
