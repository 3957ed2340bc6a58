# Replacing a voter at another address

**Problem.** A voter was its address. One whose machine was gone for good could be replaced only by a machine that took that address.

**Options**, all argued rather than measured.

1. *openraft's own change of membership.* It also changes the number of voters. But [recovery](voter-recovery.md) runs before Raft
   does, on a disk that may be old, and would have to survey joint configurations that it cannot be sure of.
2. *Tell each voter the new list, outside the log.* A voter that missed the news, or forgot it with its disk, counts the old node while the
   others count the new. With five voters that makes two majorities. Numbering the lists closes most of this, but two operators at once need consensus.
3. *Fixed seats, whose holders are in the log.* Raft sees only seats, so the majority never changes, and the new node is to it a voter
   that has lost its disk, which is a case that is already handled and tested.

We took 3. The argument is at the top of `cluster/src/roster.rs`. Two simpler forms of it failed on paper.

- **Going by the applied state.** After a restart a voter has the change in its log but has not applied it, and would count the old node.
  So a voter goes by the end of its log, as Raft does.
- **One entry.** A recovering voter cannot tell whether the entry is committed. If it is not, the voter may have made promises to the old
  node, and must ask it; but that one is dead, so every later restart would hang. The second entry is the proof that the first was committed.

**Cost.** The number of voters cannot change. An address is never a voter's twice. The command needs a leader, and so with three
voters it must be run before another restarts; otherwise `weir force-recovery` comes first.

**Checked.** The simulator's `replace-a-voter` leaves the old voter running, out of the operator's reach alone, and tells no other node the
new list. `crates/weir/tests/voters.rs` replaces two of three real voters, brings the old ones back, kills the third, and then restarts
everything with one disk emptied. It also runs `force-recovery`. No planted bug shows that the simulator would notice a flaw in this protocol.
