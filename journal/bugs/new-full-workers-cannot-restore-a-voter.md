# Nearly full workers cannot restore a lost log

**Status:** open

**Found by** an independent test of the holders. Release 0.4 has it too.

**How it shows.** Four workers have under 25 MiB free. All machines lose power, and the only voter returns empty. In 2 of 11 runs the status said `no earlier position has every shard either`, so that only a backup helps.
In the others it took three `weir force-recovery`, each of which exited with 0. Release 0.4 took two.

**Causes,** read and not proved. A holder shortens its copy before the stores have saved those entries, so stores that were flushed at different positions cannot be joined.
And `choose_for_blank` (`log/src/voter/recovery/heads.rs`) resets `is_stuck`, so a blank voter forgets the obstacle that a force is for.

**Fixes to try.** Have the stores flush before a copy is shortened. Keep the obstacle until the force. Nothing has been tried yet, and there is no test.
