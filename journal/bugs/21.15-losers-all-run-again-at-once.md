# All the losers of a conflict ran again at once

**Status:** partly fixed. Changes of the schema, such as temporary tables, still all run again

**Found by** an independent test of queues.

**How it showed.** 300 sessions each created a temporary table, or each updated a row from its table's sum. The leader judged about 150 commit requests for each. 600 temporary tables did not end in 30 s.

**Cause.** A loser takes read locks, which are shared and granted at once. So all the losers ran again after each commit, and only the oldest could win.

**Fix.** A loser that Weir runs again first waits for its turn: a brief lock that excludes only other turns, on what it both reads and writes. It ends with the commit, with its term, or when its holder must wait for a row.
A transaction that its client retries takes no turn, since the client may never come back.

**A failed attempt.** Changes of the schema took turns too. On a log with a 300 ms sync, the simulator's small migration then took over its 30 s, and its rivals made a quarter of their changes. So that was taken out.

**Test.** `the_losers_of_a_conflict_run_again_one_at_a_time`, in `weir/tests/sessions/locks/queues.rs`, and the transcript `commit/tests/locks/6-turns`.

**Cost.** One more round trip for a statement that keeps losing. Losers that read the same rows of a table which they write run one at a time, even if their writes would not have met. Turns need format 5.
