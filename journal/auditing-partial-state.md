# Auditing partial state, locks and cached queries

An independent audit read the new mechanisms, and tried each suspicion on a real cluster with PostgreSQL 15 as the control. [Past audits](past-audits.md#after-views-were-rebuilt) have the recorded runs.

## What was found

**A window's answer outlived its rows.** A fill notes the cells that it reads. An upquery that runs *through* the fill reads the tables' cells, and the window time, which no cell stands for. That happens when
an operator is in debt, and when a materialization is read whole and is too large for one head. The answer then stayed until some row was written: a count of 1,501 where 1,500 was due, under `strict`.

The recorder could not see it, since its tables are always being written. A first trial for it, on a table of its own beside the other load, passed on the faulty build. As the scene `quiet-expiry`, on an idle cluster, it fails there.

**A view beside a system table stopped the worker.** The literals of a query that reads a materialization become parameters, and so did the one that tells a system table who is reading. An old scene found it, by a query that only gathers a database's contents.

## Wrong guesses

None of these showed a wrong answer. The scripts were not kept.

| Suspicion | How it was tried |
|---|---|
| Following, bridging, heavy keys, narrow and computed indexes | 42 shapes of view over 100 to 30,000 rows, with NULLs and failing rows; some 46,000 statements. Writers raced fills, and the keys were then compared through each worker |
| A transaction's own writes over a kept key | About 9,000 reads, at both levels, with savepoints |
| Its read set misses a write beneath a view | About 2,000 blocks met rivals. None committed with an answer that had changed |
| A write at `READ COMMITTED` goes by a stale snapshot | 1,810 statements on a worker that had been paused across rivals' commits. Twice Weir had locked the parent of a deferred foreign key before PostgreSQL would |
| The cache of queries mixes up zones, roles, paths, settings, or equal values such as `1.0` and `1.00` | 4,350 comparisons |
| A staged `UPDATE` skips a constraint across its parts, or loses a rival's write | Fourteen statements over 110,000 rows; and four beside 3,762 increments |

The checker was wrong twice, and was corrected. It took the `now()` of a statement at `READ COMMITTED` for the statement's and not the block's. And it did not know that a batch whose client has had replies may now get `40001`.

## The tests that were changed

| Commit | Verdict |
|---|---|
| `395ab0f`, `16187ee` | The new cases of deadlock are stricter. The fuzzer's oracle is **weaker** in two ways. Where PostgreSQL would wait, it takes any error about rows or names unchecked. And a statement that fits nowhere is undecided, not wrong, if it would have waited at any one place, whatever its rows. `make test` allows one undecided history, but a long run must be read for them. The test of `pg_locks` no longer sees a third party's granted locks |
| `2668057` | Justified: the rival now waits for the row, and a total is checked as well |
| `64ca09c` | As strict: each form of transaction still has one error, now the documented one |
| `6598282` | Stricter. The scene's rival had been started too late to show anything, and `n = -1` broke a `CHECK` |
| `b7b161b` | Justified, and a little weaker: any writer may get `40P01`, with no proof of a cycle |
| `b6fe0d1` | Justified. The rows are wider, so that the condition under test is sure to arise. The seed and the assertions are the same |
| `4f3f103` | What went tested builds, suspension and the leader's derivation, which are gone. Three things were lost with them: the count of rows that a window's move reads, the bound on memory for unpacking wide partners, and a crash during a staged load beneath views. The bounds on a miss's rows rose with the design, but multiply their slack where they added it |
