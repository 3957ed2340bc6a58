# A voter catches up before Raft starts

**Partly superseded:** when most voters have restarted, they now [also hear from the workers](a-log-that-goes-back.md). A voter whose process has restarted goes on by its [receipt](receipts.md).

**Problem.** The same command line must restart a voter whether its disk is intact, old or empty, and
it cannot tell which. Raft loses committed entries if a voter forgets an acknowledgement or a vote.

**Options**, all argued rather than measured.

1. *Rejoin under a new id, as a learner.* The usual advice, but it needs a leader to change the
   membership, so a full power loss needs an operator, and an intact disk pays for a copy as well.
2. *Adopt the best vote and log of any majority of the others.* This was the plan, and with five voters
   it is not safe. Leader L has sent an entry only to V, which acknowledges it and then loses its disk.
   V recovers from the three voters other than L. L now reaches one of those, counts three copies and
   commits; V and the other two can elect a leader without the entry. A candidate that holds V's
   forgotten vote does the same harm.
3. *Number each life, and have leaders and candidates discard what earlier lives told them.* It needs
   no clock, but has to reach into openraft's tallies, or force an election at every restart.
4. *Option 2, with the elected leader among the majority,* as in Viewstamped Replication's recovery, and
   a time limit on candidacies that a recovering voter waits out. Or else hear from everyone.

We took 4. It runs wholly before Raft starts, on the voter's own log, so openraft sees only a node that
was down for a while. It assumes of clocks what freshness already does: that they run at about the same
rate. The argument is at the top of `voter/recovery/survey.rs`.

**Cost.** With three voters, one that restarts while another is down must wait for it, or for the
operator's override. Five voters can have one away and one restarting. With a second restart only two take part, which is no majority,
so all wait for the one that is away, though four are running. Letting those four go ahead is option 2.

**`init` falls out of it.** It gives one voter a position zero, only if all say that they are blank, and
the others recover from that one. Any real log beats position zero.

**Checked.** With recovery skipped for any disk that is not blank, the scripted rollback test fails. The
six random-fault seeds of the ordinary test run did *not* notice, so that test is what guards this. The
five-voter counterexample is covered only by a unit test of the rule, not played out on the network.
