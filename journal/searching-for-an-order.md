# Checking a history by searching for an order

**The problem.** The promises speak of one order of the writes, which clients cannot see. The checker has only
their statements, replies and clocks, must allow for writes of unknown outcome, and must last an hour.

**Options.** The first two were argued over and not built.

- *Make the order visible,* by having every write take a ticket from one row. Then all writes conflict, and the
  races that matter never happen.
- *Give each row one writer and a version,* and decode a position from each answer. That is cheap, but it rules
  out contended rows, unique keys and write skew, and a count or a top-k cannot be decoded.
- *Search,* as linearizability checkers do. Any statement with a model can then be checked, and the verdict is exact.
  The cost is exponential in concurrency, so the load must be shaped to keep that small.

**Search won,** with three things to bound it.

1. *Rounds.* Each has its own rows and three writers. Load grows by playing more rounds at once.
2. *A writer stops at its first unknown outcome,* so a round has at most six open writes.
3. *Reads never branch.* A read takes the first prefix that fits. The search goes breadth first, and drops an order when
   another has the same rows and has explained more. Depth first, a read that is a second stale would expose an early
   wrong choice only a hundred writes later.

A search that passes two million orders fails the run as undecided. None has.

**Wrong guesses.** At first a fixed number of groups played round after round. One paused worker then held up nearly
every group, so the load was thinnest just when it mattered. Rounds
now start on a clock, with groups to spare. And clients first gave up after 5 s, before a worker does, so they turned its
"no effect" into "unknown", and that promise went untested.

The first rule for migrations was too strong: it demanded that a connection with a raised staleness bound see a
replacement at once, which a worker that is cut off and still allowed to serve cannot do. That came from reading the
code; no run had failed on it.

**What it gives up.** Rounds are checked apart, so two rounds that disagreed about the order of the log would pass.
Anything that causes that should also strike within a round, whose rows lie on many shards.
