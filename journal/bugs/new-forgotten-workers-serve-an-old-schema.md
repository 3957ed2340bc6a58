# Workers that a restored log had forgotten served an old schema for an hour

**Status:** partly fixed: unless most of the restored workers had since left the cluster

**Found by** a review of what release 0.4 had weakened. Release 0.3 refused such reads.

**How it showed.** A cluster grew to over twice its size, and its voters and first workers were then restored from snapshots. A migration completed there. The later workers were cut off, and under a raised staleness bound went on serving the schema from before it.

**Cause.** A roll call needed only over half of the present workers. The later ones were that by themselves, and the restored log did not know to wait for them.

**Fix.** A roll call also needs one worker of each earlier set of members, and half of each to count for more than 15 s. Ids are given in order, so the sets need no record.

**What is left, and why.** Release 0.3 also counted sets whose workers had left, and so a cluster whose workers had been replaced served through no outage. To such workers, an outage of the voters and a restore of nodes that they no longer know look the same. They serve.

**Cost.** In a cluster that has grown, an outage that takes the voters and all the first workers stops reads under a raised bound. One that takes most of those stops them after 15 s.

**Test.** The scene `change-after-lost-joins`, and `workers_that_joined_later_call_no_roll_without_the_earlier_ones` in `crates/cluster/tests/controller/news_quorum.rs`.
