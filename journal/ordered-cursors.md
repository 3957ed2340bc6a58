# One evaluator, which reads no further than it must

**Partly superseded:** a statement's last `LIMIT` now [breaks its ties too](bugs/new-a-select-kept-other-rows-than-its-subquery.md), unless it reads a materialized view.

**The problem.** There were seven evaluators of relational operators, and top-k was written six times. None walked an index backwards or stopped early:
`ORDER BY id DESC LIMIT 20` on 200,000 rows took 170 ms, and 1,380 ms joined to its authors.

Now views, one-off queries and writes share one planner and one set of cursors. The choices below were argued, and then checked by counting rows read at two
sizes of data.

## Cursors that never wait

Asynchronous streams, as before, make each operator a future, and a merge of 30 lists makes 30 round trips one after another unless it is written not to.
A cursor here is a plain function. One that lacks rows leaves a request and says that it is pending, and its parent goes on to its other inputs. The driver
then makes all the requests in one round. Running out of fuel is the same "pending", so every loop yields in one way.

## No statistics

Row counts would make plans change under a running application, and would have to be kept for 200 workers. The planner needs only to tell a lookup from a
list, and a list from a table, so its guesses are powers of ten apart. Two of them took thought:

- A constant in a *view* (`lang = 3`) is taken for a broad category, and a value in the *read* for a key. With one guess for both, a feed would have started from
  all the posts of a language.
- An ordered scan looks as if it costs only its limit, whatever is joined to it afterwards. So every order of joining is given the least guess at the result's
  size that any order made, and pays for the share of its rows that it needs.

## The advisor is the planner

A view needs indexes and stored tables. A second set of rules to choose them would drift from the planner's. Instead the view's read is planned once with
permission to make whatever it wants, and what the final plan uses is kept. An order that only appears in reads is planned in the same way, the first time
that a miss has [read far more than it kept](plans-for-real-views.md).

The cost is that each such index is a whole copy of its table, and nothing weighs that against the reads that it serves.

## Ties

Two plans for one view, with and without a stored table, must keep the same rows. Breaking ties by the whole row would mean reading every tied row, and most
videos tie at no likes. So a limit in a view breaks ties by one column that tells its rows apart, which an index can hold. A statement's own last `LIMIT` may keep any.

## What we got wrong

- A merge of lists of one row each counted as ordered, and so hid the need for a ranking.
- The ranked feed's first plan read every video of each topic before it merged, because only the greedy order's own prefix was tried before the leader.
- Planning a nested subquery both as a probe and as a whole doubled the work at each level. All searches now share one budget.
- `first-page` did 93,000 reads/s alone at scale 0.3, and 1,300 after other shapes at scale 1, with reads that took seconds. The plan was right, so we suspected the index of an order
  that was still being built; a profile showed RocksDB walking backwards through the rows of a *dropped* index. It looks one key ahead, and backwards it heeds no
  bound while it skips deleted ranges. A backward scan now reads its first four keys forwards, and so never steps off its own start. Only running the shapes one
  after another on one cluster showed it.
