# Workers missed a migration under a raised bound, after the log had forgotten whom it excused

**Status:** fixed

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

It covers a log that goes back to any point of the reader's own history since format 3. It does not cover two clusters made from one by a restore, both running, if the voters are then given the other's folders.

**Test.** The scenes `change-after-lost-excuse` and `change-after-lost-removal` in `tools/simulator/src/scene/outages.rs`, and `a_roll_call_lasts_long_only_with_most_of_every_past_set_of_members` in `crates/cluster/tests/controller/roll.rs`.

**Why the hour cannot be shorter.** Most workers are silent, and the log is forced past them. They may be dead, or cut off and serving under a bound of an hour, and the log sees the same.
They see the same as in a plain outage, in which they must serve. So the log must wait as long as they may.

**Cost.** A cluster that has moved most of its workers to new addresses serves through an outage for 15 s, or not at all. No bound serves for over an hour. After a forced recovery with any worker away, DDL waits 15 s.
An epoch begins when most voters restart together, or the only one does, or one is forced. Changes of the schema, of settings and of sequences then wait for the workers' next reports.
If over half of the workers are away, they get `57P03` for up to an hour, and no member is removed. Reads and writes go on, but for `TRUNCATE` and a staged `COPY`, which change the schema. For workers that are gone for good, start empty ones at their addresses, as `weir status` says.
