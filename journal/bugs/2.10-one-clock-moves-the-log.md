# 2.10 The leader's clock was a year ahead for a second, and views of `now()` were wrong for a year

**Status:** fixed

**How it showed.** Views lost every row that expires within a year, through restarts of every node. A leader whose clock was behind froze the time instead.

**Cause.** An entry's time was the greater of the last entry's and the leader's wall clock. And `now()` outside views was each worker's own clock.

**Fix.** The cluster has one clock (`log/src/clock.rs`), the median of the voters'. The leader asks the others four times a second. While some are silent it takes, of the
clocks that could be the median, the one nearest to where it was. If a majority is over five seconds behind it, it is set back, and otherwise it runs at half speed until they have caught up.
Windows follow a clock that is set back by ordinary moves, in the other direction, and are not read until they have.

Each proof of freshness carries the time. A worker's `now()` is its own wall clock, held within the range that the latest proof allows, so it is unchanged where clocks agree.

**Test.** The scene `clock-jumps` in `tools/simulator/src/scene/time.rs`, run by `every_scene_of_clocks_passes`. It jumps the clocks of a leader, a lone voter and a worker, both ways. `crates/log/src/clock.rs` has the rules.

**Cost.** The protocol between nodes has a new message and a new field. While a lone voter's clock is wrong, so is `now()` in writes, which used to go by the worker's.
