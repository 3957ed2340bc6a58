# The planted bugs of leases

Two planted bugs, `CommitWithoutLocks` and `ReclaimAfterRevocation`, show only when a worker has lost its locks. Their tests took them away by silencing a worker for a few seconds of an election, which was bug 11.9. With that fixed, none of 40 seeds caught either.

Both tests now silence a worker for about a whole lease. They expect the same violation as before.

A worker also gives up its locks by its own clock, before the leader gives them away. So the leader's refusal of an old claim matters only if that clock has stood still, which no simulated fault does. `ReclaimAfterRevocation` therefore stops that timer too. A fault that stops a node's monotonic clock would be the better test, since it would try the refusal itself with no bug planted.

## `CommitWithoutLocks` was caught by luck

Later none of its 40 seeds caught `CommitWithoutLocks` again. Nothing hid the bug: the next 40 seeds caught it 4 times. At one in twenty, 40 seeds all miss in one build of eight.

The worker's own timer usually ends the transaction first. The bug needs the holder of one counter's lock to be paused in mid-transaction, and a rival to get on meanwhile.
But `outlast-a-lease` is a partition half of the time, is shorter than the lease a third of the time, and overlaps with itself.

| What was tried | Seeds that catch it |
|---|--:|
| `outlast-a-lease` | 4 of 80 |
| `delay-commits`, which pauses one worker at a time for longer than the lease | 7 of 40 |
| The scene `change-under-lost-lock`, which stops the holder's clocks | 8 of 8 |

The checker's test now uses `delay-commits`, and a second test uses the scene. `outlast-a-lease` is unchanged: random mixes draw it too, and keeping other faults away from it would weaken them. It catches `ReclaimAfterRevocation` in 10 of 40 seeds.
