# Scouting before a race

**The problem.** [A race](racing-plans.md) bounds what a wrong guess costs, but not tightly. The store's first page of a long list has thousands of rows, and a walk of an index asks every shard, all before a rival has had a turn.
In [the fuzzer's test of cost](counting-rows-beside-postgresql.md), 224 of 2,000 statements read over ten times PostgreSQL's rows, and 156 of those grew faster. The goal is one in a hundred.

## Options

| | |
|---|---|
| Shorter turns, paid for before each read | A page of the store's cannot be cut short, and without those a count of a long list is several times as slow. Argued |
| Stored counts | As before: they go stale, and averages mislead under skew. Argued |
| **Read a few rows of each plan's first list or range** | Chosen (`exec/src/cursor/scout.rs`). It only picks the favourite, so the race still bounds a wrong pick |

A scout reads up to 32 rows of the favourite's list. Only if that is long do others read 64 of the rivals'. For a range, two shards are asked for any eight rows, since rows are dealt by a hash. A head of the range would ask all shards.

## What each step gave

These are `make fuzz ARGS='cost --cost 40 --view-memory 16MiB'`, on the same 2,000 statements. Each is one run, on a busy machine, and has several rules, so it is not each rule's own gain. No answer differed.

| | Costly | Grow faster |
|---|--:|--:|
| At first | 224 | 156 |
| Scouts; [scans that turn, and sparse indexes](declared-indexes.md); a rival that reads each branch of an `OR` by its own range; `EXISTS` stops the store at one row; a keyset outside a cached answer skips the head | 108 | 61 |
| No samples for a join to one row; a shard reads its shorter numbers only as far as the page goes; a `LIMIT` of no columns stops the store; a rival that is known to be long waits | 70 | 36 |
| A rival's scout reads 64 rows; a favourite that would read a whole page is always scouted | 63 | 25 |

Those rules were chosen by looking at these statements. Of 2,000 others (`--seed 5000`), **79 are costly, or 4.0%,** and 34 grow faster.

## Wrong guesses

- A bound from a subquery seemed not to reach the index. The guessed plan had it right, and samples then replaced that with a hash join.
- Scouts were skipped after a run with no waste. But statements that differ only in their literals share a plan, so the next had a busy key and read 3,000 rows.
- At first a plan that scouts had passed over kept its place, so every run scouted it again. It now counts as having lost.
- Making every rival wait once the scouts had found nothing short also held back those that start from a list of values, which no scout had looked at.

## What is left

| Costly, of 63 | |
|--:|---|
| 21 | A list of about 40 rows beside a busy one. The scouts and the winner read over 100, where PostgreSQL intersects two indexes and counts only the rows that are in both. Just one of these grows |
| 17 | A busy list, in the order of another index. PostgreSQL walks that index and tests each row, since its statistics say that the key is common. A scout only learns that the list is not short |
| 25 | Tests above a union, pages of groups, and joins from a short range, which is guessed to be long enough for hashing |
