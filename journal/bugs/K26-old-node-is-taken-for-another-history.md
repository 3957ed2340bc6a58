# K26 A node that was 128 terms old was taken for another history

**Status:** fixed

**Found by** a review of the fix of [7.8](7.8-parted-worker-outlasts-the-lineage.md). Voters on old disks reported `two histories`, and waited for the operator.

**Cause.** The log goes on from a worker only if that has been through the epoch of every other node. A state knew an epoch only while it remembered one of its terms.

**Fix.** It keeps 4,096 more epochs. Only a restart of most voters begins one.

Two histories that really have parted still wait for the operator. Each has acknowledged writes that the other lacks, so any choice by Weir would drop some in silence.
Nor can they be merged: each may have acknowledged an insert of the same key, or a write that rests on a read which the other has made false. So a program that goes on loses an acknowledged write, and only waiting does not.

**Test.** The end of `a_worker_replays_more_terms_than_a_state_remembers` in `crates/log/tests/simulation/rollback.rs`.
`a_worker_of_an_ended_history_does_not_prevail_by_the_clock`, beside that, pins the wait, which is [a limit](../what-no-node-can-tell.md).

**Cost.** Up to 32 KiB in the cluster's state, from format 3.
