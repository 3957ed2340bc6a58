# Testing the ways of sending a transaction

**Problem.** Bugs 19.1, 19.2 and 19.4 needed no fault, and passed every fuzzer. The random histories send a transaction in few ways, and judge it by a serial order, which says nothing of freshness or of the order of ids.

**Design.** `tools/fuzzer/src/ways` sends rival transactions statement by statement, as a pipeline with and without pauses or early replies, as a whole block and as a simple query. Most lock an account and add an event to it. So the events' ids give the order of the commits, and each read must have a prefix of them. No search is needed. The same rounds are played on PostgreSQL, which tests the rules.

**Does it find the bugs?** Ten rounds of 200 transactions on release 0.4, from seed 9000000, took 90 s on two busy cores:

| Broken rule | Its bug | Rounds | First seed |
|---|---|--:|--:|
| A lock's holder lacks the last one's write | 19.1 | 5 | 9000001 |
| A read has an event without all that have lower ids | 19.4 | 4 | 9000001 |
| A read of a table lacks an acknowledged write | 19.2 | 1 | 9000008 |

The bugs were matched to the rules by their symptoms. Those rounds did not show 19.11. It has no queries that could show 19.3 or 19.5, which [have](bugs/19.3-merged-page-repeats-a-row.md) [tests](bugs/19.5-racing-plans-spell-a-group-differently.md) of the executor.

**After the fixes,** 153 rounds from seed 9200000 with 32 KiB for views broke no rule. 28,428 transactions committed, and the others got a `40001` or a `55P03` that PostgreSQL allows.
