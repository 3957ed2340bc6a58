# The planted bugs of leases

Two planted bugs, `CommitWithoutLocks` and `ReclaimAfterRevocation`, show only when a worker has lost its locks. Their tests took them away by silencing a worker for a few seconds of an election, which was bug 11.9. With that fixed, none of 40 seeds caught either.

Both tests now silence a worker for about a whole lease. They expect the same violation as before.

A worker also gives up its locks by its own clock, before the leader gives them away. So the leader's refusal of an old claim matters only if that clock has stood still, which no simulated fault does. `ReclaimAfterRevocation` therefore stops that timer too. A fault that stops a node's monotonic clock would be the better test, since it would try the refusal itself with no bug planted.
