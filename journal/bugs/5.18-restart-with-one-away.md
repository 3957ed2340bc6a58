# 5.18 With one voter of three away, restarting another stops the cluster

**Status:** open

**How it showed.** Voter A is down, and B restarts on its intact folder. B and C are a majority with every write, but B waits for A or for `weir force-recovery`.

**Cause.** B cannot tell that its folder is intact, and no fix is safe while the same command line must also start it on an old copy. Take two runs.

1. A leads, and C is cut off. B is killed, and then A, and a worker restarts. C's links heal, and B starts again.
2. The same, but B's folder is only copied at that moment. A commits one more write with B, acknowledges it, and dies before any worker has the entry. So does the worker that passed the acknowledgement on, which restarts. B starts again on the copy.

In both, B has the same bytes, and C and the workers can have seen the same. Going on is right in the first, and in the second loses an acknowledged write
to faults that the contract allows. So B must wait in both.

A mark of a clean stop would be in a copy too. The workers can show that a log is short, but not that it is whole. Telling C of each start, or of each stop, would
mend the planned restart: B could go on if C confirmed that this very folder ended B's last life. But C may forget, or be the one that is away when B next starts,
so that needs its own proof, and does nothing for a crash.

**Fix.** None. Five voters allow one away and one restarting. A forced recovery now goes on from the workers (see 1.7), so it loses only what no running worker has.

**Test.** `crates/log/tests/simulation/main.rs`, `a_rolled_back_voter_cannot_help_a_stale_one_to_lead`, shows the run in which waiting is right.
