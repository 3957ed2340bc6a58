# The checker blamed a migration for a `40001` that an outage had caused

**Status:** fixed

**How it showed.** `simulate 0 --keeping costly` once reported "Conflict for a transaction with no rival".

**Cause.** Of the three replicas of the writer's shard, one had restarted and two were cut off, so the writer lost its snapshot, which is allowed. Its control read that shard later, got its answer
15 s after, once one of the two was back, and committed. The checker took that for proof that there had been no fault. And the error said that no replica had the position, which was not so.

**Fix.** The error says when replicas are down, and the checker excuses that one `40001`, if the control was itself held up for a second or more.
The error alone would not do, since one replica that is down is enough for it. And there must really have been a fault, which the checker is told by whoever made it: in a calm cluster neither the writer nor its control may fail.
A migration's `40001` is still missed if an outage holds up its control at that moment.

The old rule was wrong in taking the loss of a snapshot to be for good. The store's test shows one that is refused while a replica is down, and may be served once that is back.

**Test.** `crates/store/tests/cluster/main.rs`: `a_position_that_only_a_replica_which_is_down_may_have_is_said_to_be_so`. The checker's `a_conflict_is_excused_only_if_the_control_failed_too_or_waited_out_an_outage`.
