# Workers missed a migration under a raised bound, after the log had forgotten whom it excused

**Status:** fixed for a log that goes back. Voters that are moved between two histories are [a limit](../what-no-node-can-tell.md), as a case of [7.7](7.7-old-log-hears-only-its-old-workers.md). From format 4 on [another rule](../half-of-the-workers.md) holds, under which a cluster whose workers have all been replaced serves through an outage.

**How it showed.** It was found by reading, and then simulated. Of three workers, one was cut off and [excused](new-outage-with-one-worker-away.md). The voters came back on older disks, and reached only that one.
A view was replaced through it, and the other two went on serving the old view.

**Cause.** Their roll calls left the third out, and the log no longer knew that.

**Fix.** When the log begins an epoch, no worker acknowledges a change until at least half of the members have heard of the epoch, or an hour has passed. Every roll has over half of them, so none that was forgotten can then be called (`crates/cluster/src/roll.rs`).

**A forgotten change of members.** Such a log does not know how many are half. The state now keeps a summary of every set of members (`cluster/src/memberships.rs`), and a roll call counts for as long as a log that went back to any of them would wait:

| Of every past set, the roll has | It counts for | Since a new epoch waits |
|---|---|---|
| over half | an hour | an hour, unless half of its members have heard of it |
| one or more | 15 s | 15 s, unless all have |
| none of some set | no time | for nobody on that roll |

The other options, argued:

- *No raised bound without a voter.* That ends serving through an outage for every cluster.
- *One short lifetime, which every epoch waits out.* It nearly does too, and delays DDL after each restart of `weir up`.
- *An hour for all, and a forced log waits that long.* One dead worker would cost an hour of DDL, and a log on snapshots is not forced.

**Before format 3** no such summary was kept. It is now inferred from the members' ids, which are given in order. A member that has left counts as absent for good, since its address is not known.
Voters that go back that far may run 0.2 again, which does not wait the 15 s. So a roll needs over half of each of those sets to count at all.

**What remains.** Let a cluster begin with workers A, B and C, and move to D, E and F. The voters, A, B and C are then restored from before the move, and run. Then the voters get their newer folders back, and are cut off from A, B and C.
Those three serve their own history under a raised bound, while D, E and F replace a view.

A, B and C see a power loss and then an outage. The voters, D, E and F see a plain restart. So one of those ordinary cases must give way:

- *No raised bound serves in a cluster that has ever lost power.* That ends serving through an outage, for good, and the audit's `voters-away` demands it after a power loss.
- *Each new epoch waits an hour, unless half of the cluster's first workers have heard of it.* Every history shares that set, so this is safe. But a cluster that has moved or shrunk would refuse DDL for an hour after every restart of its voters, for good.
  We tried it. The voters then waited, and `a_new_epoch_does_not_wait_for_workers_that_were_drained_and_stopped` failed. It was undone, since that stall comes of plain use, and the wrong answer takes two restores and a partition.

Neither would keep the promise, because the roll call is not where it breaks. The first restore is run 2 of [7.7](7.7-old-log-hears-only-its-old-workers.md): A, B, C and the voters go on without the later workers. The same wrong read then comes in two other orders:

1. D, E and F replace the view just *before* that restore. A, B and C miss it, with their voters running and at any bound.
2. The move replaces the voters too. Both histories then run side by side, each with its own leader. D, E and F replace the view at any time, and no epoch begins and no roll is called.

In both, A, B and C see only a power loss. So by that proof any program gives this answer, unless no cluster serves after a power loss until a person says so. A rule about roll calls can close one order of three.

**Workers that have all been replaced,** by empty folders at new addresses, serve through no outage. Those that [move with their folders](../a-folder-is-one-replica.md) stay the same members. That too is a choice between two ordinary cases. Let the first workers have been A, B and C. If they and the voters return on snapshots from before the move, they see a power loss, and complete a migration as soon as all three have spoken.
D, E and F see only that the voters are gone. Any time for which they serve is time that every cluster would have to refuse DDL after each restart of its voters, with all its workers present.

**Test.** The scenes `change-after-lost-excuse` and `change-after-lost-removal` in `tools/simulator/src/scene/outages.rs`, and `a_roll_call_lasts_long_only_with_most_of_every_past_set_of_members` in `crates/cluster/tests/controller/roll.rs`.
Beside that, `no_roll_call_counts_without_the_members_that_left_before_format_3`, `a_roll_call_needs_most_of_the_members_that_release_0_2_had` and the property `nor_than_a_set_from_before_format_3_would`.
`voters_that_return_from_a_restored_copy_do_not_wait_for_its_workers` pins the limit. From format 4 the cost is gone: `a_roll_call_counts_for_an_hour_when_every_worker_has_been_replaced` in `news_quorum.rs` there.

**Cost.** A cluster that has moved most of its workers to new addresses serves through an outage for 15 s, or not at all. One in which 0.2 had removed half of its workers never does. No bound serves for over an hour. After a forced recovery with any worker away, DDL waits 15 s.
An epoch begins when most voters restart together, or the only one does, or one is forced. Changes of the schema, of settings and of sequences then wait for the workers' next reports.
If over half of the workers are away, they get `57P03` for [up to an hour](K25-forced-log-refuses-migrations.md), and no member is removed. Reads and writes go on, but for `TRUNCATE` and a staged `COPY`, which change the schema. For workers that are gone for good, start empty ones at their addresses, as `weir status` says.
