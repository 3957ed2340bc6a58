# What a definition means

Reading the code found four wrong answers with one cause: the catalog did not record what a view, a check or a default had meant.

- Replacing a view read the text of those above it again. A `SELECT *` got its columns in the new order under the old names, and a new column captured a name.
- An alias list, `FROM t s (w, x, y)`, counted the columns that were left after a `DROP COLUMN`.
- Widening a column left checks and index predicates with the operators of the old type. One of them panicked on a `bigint`.
- Everything was bound in UTC, so a literal meant another instant in a view than in the query that it was copied from.

Only the chosen design was built; the others were argued from the code.

## Names once, types again

**Never read the text again.** Keep views as leaves of the plans above them, renumber columns when one is replaced, and refuse
the rest, as PostgreSQL does. This was the first choice, and it fails in three places. A plan has no types: a cast that changes no
value is left out, so `a + 1` cannot be widened without its source, and widening a key under live views is a change that Weir exists for.
A query takes the order of the view that it reads, so a plan above has that written into it. And in UTC a `timestamp` is a `timestamptz`
with no cast between them, so a plan cannot be moved to a reader's zone.

**Keep a resolved syntax tree,** as PostgreSQL does. That is a second tree beside the parser's, with a node for every construct, in the log and in every backup.

**Keep the text, and what each name in it stood for.** This won. A `Definition` lists each relation that it names, by id, with the columns
that it had then. When it is typed again the binder sees that list and not the catalog's names. Every scope then has the same names in the same order as
the first time, so every reference and every `*` resolves as it did. A table's column is found by its number. A view's is found by its name, and one
that has gone stands in as an expression that fails: if that survives pruning, the change is refused. Views, defaults, checks and index predicates all use this.

One widening would change answers: `r = '0.1'` is another comparison once `r` is a `double precision`. It is refused under a view.

## Time zones

Literals are in the zone of the session that wrote them. What is computed, such as `at::date`, is in the zone of whoever uses a plain view or a default:
those are typed again for that session, and only if they depend on the zone. A materialized view's rows serve everyone, so it keeps its own zone.
So does a check, because the leader and the shards evaluate it too, and a notice says so. An index predicate that depends on the zone is refused, as in PostgreSQL.

## Errors that show hidden rows

A reader's `body::int > 0` was pushed beneath a view's join, and its error quoted a row that the view leaves out.

An eleventh operator, a barrier, would have had to be implemented twice. None is needed: a plan is optimized with its views as leaves, and so
is already as good as it gets above them. The pass that follows inlining moves only predicates that cannot fail past a filter, a join, a top-k or a table function.

Four things were missed at first. Testing a predicate once, at the view's edge, is not enough, because a projection turns `n > 0` into `body::int > 0`.
A constant that fails is not harmless: whether `body = 'y' AND id = 1 / 0` fails tells whether there is such a row. Running out of a row's room or fuel is an error like any other, so what moves is limited in size, and a filter with huge constants is refused before any row is read.
And the executor joined two filters with `AND`, under which
a row that makes the first NULL still meets the second. Keys lose nothing, since both the executor and a read of held keys take them from the filters above.
A review then found that limit too weak: with large parameters, an array of five elements or one `= ANY` of documents was enough. Such tests now stay above the view.
The cost is that `LIKE` or arithmetic on a view of a join is now tested after the join.

A limit on their number still let a large hidden value show as `54000`, because a comparison paid for the whole of both operands in advance. It now pays
for what it looks at, so a constant bounds its cost, and one with no such bound is taken to cost what two of the largest values would. Tests move while
those bounds add up to three quarters of a row's fuel: about 24 comparisons of two columns, or of numerics, and far more with other constants. Exempting them from
the limit would have let a client hold a thread for many seconds. The bound fails only for arrays or documents that begin with many equal numbers of thousands of digits.
A review showed that it is enough for those to be the reader's: a parameter of `1.000…` against a hidden `{1, 1, …}` gave `54000` only for the right guess. Constants
that are written in were limited already, and parameters were not. A costly array or document is now written in, and so meets that limit.
Both limits were also for one condition at a time, and nested outer joins brought many to one scan. They now cover all the tests of a source.
