# `weir status` said healthy while voters were cut off

**Status:** fixed

**Found by** an independent test of the operator's tools. Stopping the leader then stopped all writes. Also, a worker's dashboard found no leader once every voter had been replaced.

**Cause.** Nothing uses the links to a follower while there is a leader. The dashboard asked the voters of its command line.

**Fix.** Before it says healthy, the status asks each voter and worker which voters do not answer it (`log/src/reach.rs`). The dashboard takes the voters from the log.

**Cost.** One more round trip. Only 32 workers of a larger cluster are asked, and a node of 0.2, or one that the command cannot reach, adds nothing.

**Test.** `links_that_only_the_next_leader_would_need_are_tried` in `crates/weir/tests/partitions.rs`, and `a_dashboard_finds_the_voters_when_all_have_been_replaced` in `crates/weir/tests/command_line.rs`.
