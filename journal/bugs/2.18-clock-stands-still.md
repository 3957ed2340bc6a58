# 2.18 While the voters could not write, reads counted as fresh by a clock that stood still

**Status:** fixed

**How it showed.** With one voter down and another's disk full, a `strict` read of a view still had a token that had expired 20 s before.

**Cause.** Views go by the time of an entry. Proofs waited for a recent one, but only for five seconds.

**Fix.** A proof carries the present time, which is then the [floor](2.17-window-ignores-consistency.md) of a read. A view whose entry is older is computed from the tables. Proofs no longer wait for entries at all.

**Test.** The scene `log-stands-still` in `tools/simulator/src/scene/time.rs`, run by `every_scene_of_clocks_passes`.

**Cost.** While the log cannot commit, views that read the time are one-off queries.
