# Workers missed a migration under a raised bound, after the log had forgotten whom it excused

**Status:** partly fixed. If the log has also forgotten a change of its members, no safe fix exists.

**How it showed.** It was found by reading, and then simulated. Of three workers, one was cut off and [excused](new-outage-with-one-worker-away.md). The voters came back on older disks, and reached only that one.
A view was replaced through it, and the other two went on serving the old view.

**Cause.** Their roll calls left the third out, and the log no longer knew that.

**Fix.** When the log begins an epoch, no worker acknowledges a change until at least half of the members have heard of the epoch, or an hour has passed. Every roll has over half of them, so none that was forgotten can then be called (`crates/cluster/src/roll.rs`).

**What remains, and why.** A log that has forgotten that workers joined or were removed does not know how many are half. The workers that went on without it may all be strangers to it, and
it then sees the same as if nothing had been lost. To wait for every member that it knows would only narrow that, and one dead worker would stop every migration after a restart of the voters.
A [drain](new-drained-workers-hold-up-an-epoch.md) counts as a removal here. If one restore forgets it, and a second brings it back, the log does not wait for workers that went on as full members in between.

**Test.** The scene `change-after-lost-excuse` in `tools/simulator/src/scene/outages.rs`. Expected to fail: `tests/known-bugs/log_forgets_a_removal.py`.

**Cost.** An epoch begins when most voters restart together, or the only one does, or one is forced. Changes of the schema, of settings and of sequences then wait for the workers' next reports.
If over half of the workers are away, they get `57P03` for up to an hour, and no member is removed. Reads and writes go on, but for `TRUNCATE` and a staged `COPY`, which change the schema. For workers that are gone for good, start empty ones at their addresses, as `weir status` says.
