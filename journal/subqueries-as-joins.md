# Subqueries as joins

**Partly superseded:** the binder now gives every top-k [an order without ties](bugs/1.1-with-limit-differs-between-writes.md), so copies agree without a sort by every column.

The dataflow has no operator that runs a plan for each row, and should not have one: a keyed view is
partial only if its key can be followed through joins on columns to an index. So every correlated
subquery has to become joins, and the usual ones have to become the joins that a person would write.

## How to hold a correlated plan

| Option | Verdict |
|---|---|
| A second plan type with named columns and an `Apply` operator, lowered at the end | The usual design. It needs a second expression type too, and views are inlined and optimized again after lowering, so the optimizer would serve two types. Argued, not tried. |
| `Apply` and outer columns in the shared `Plan` | Every consumer would have to match variants that it must never see. Argued. |
| An outer column is a parameter with a number that no client can use | Chosen. |

To a subquery an outer column really is a constant that arrives later, so every rule about constants
holds for it unchanged. Subqueries are removed innermost first, as they are bound. The price is a
convention in `symbol.rs` where a type would be safer.

## Two methods

Neumann and Kemper's method computes the subquery for the set of distinct outer values. It handles
everything, but reads the outer plan twice and leaves two more joins and an aggregate to maintain. So
predicates are first lifted out if they can be, which turns `inner = outer` into a group or partition
key. `crates/sql/tests/sql/plans/decorrelation` shows both.

`NOT IN` is an anti join on the equality, and separately a check for NULLs. Putting the NULL rule in
the join's condition is simpler, but leaves the join with no key.

## What went wrong

- **Domains doubled.** Each subquery took its domain from the plan so far, earlier subqueries included.
  Of 500 random queries nested three deep, 14 were refused as too large. Taking the domain from the
  rows before any subquery brought that to 53 of 5,000; what remains is nesting, which multiplies.
- **Copies could disagree.** A top-k breaks ties by its whole row, and two copies of one are pruned to
  different columns, so they could keep different rows, and a join between them lose some. This was
  found by reasoning: the random queries cannot see it, since their limits have total orders. A statement
  that repeats a top-k now sorts it by every column. For the same reason, inlining a materialized
  view never prunes below its top-k.
- **Only primary keys are trusted.** `NOT NULL` and `UNIQUE` would simplify more plans, but a view's plan
  is stored, and those constraints can be dropped under it.

## Evidence

Against PostgreSQL 15: 5,000 random queries nested three deep gave no difference; 53 were refused, and
3,419 had rows. On a real cluster, 1,000 random queries nested two deep, each as a
keyed and as a whole view under writes, gave no difference and none was refused. The generator has only
integer columns and tables of five rows, so this says nothing of other types or of speed.
