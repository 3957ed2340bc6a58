# 2.20 A machine that had been suspended served stale reads on waking

**Status:** fixed

**How it showed.** A read that was sent 3.5 s after an acknowledged write did not show it.

**Cause.** Proofs were aged by `CLOCK_MONOTONIC`, which stands still during a suspension.

**Fix.** They are aged by `CLOCK_BOOTTIME` (`Host::uptime`), or by the wall clock if that has gone further, as it has when a virtual machine is resumed and told the time. A vote's lifetime goes by the first too.

**Test.** The scene `suspended-worker` in `tools/simulator/src/scene/time.rs`, run by `every_scene_of_clocks_passes`.

**Cost.** If a worker's wall clock jumps ahead, its reads wait for the next proof.
