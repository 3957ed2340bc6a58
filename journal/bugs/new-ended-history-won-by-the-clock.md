# A node of an ended history could prevail, if clocks had been ahead

**Status:** fixed

**How it showed.** The voters restarted while a clock was ahead. Later the log went back to before that, and took new writes. At the next restart of the voters, one worker
or one voter from the ended history was running. The log went on from that node, and the writes since the recovery were gone from it.

**Cause.** Recovery took the greatest stamp for the most up-to-date, and between two histories that is decided by the clocks that numbered their epochs.

**Fix.** A worker's head is taken only if it has been through the epochs of the log and of every worker that speaks. Without a running majority, a voter takes back nothing that its
own log shows to have been committed. And having heard every worker is enough only if the log has all their heads. Otherwise the voters wait, and `weir status` names the two histories.

**Test.** `crates/log/tests/simulation/rollback.rs`, `a_worker_of_an_ended_history_does_not_prevail_by_the_clock` and `a_voter_of_an_ended_history_does_not_prevail_by_the_clock`.

**Cost.** The operator must then empty the nodes of one history. That is so with right clocks too, if the log goes back a second time just as a parted worker returns.
