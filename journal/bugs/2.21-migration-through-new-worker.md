# 2.21 Workers that were cut off missed a migration or a `REVOKE` that was run through one that had just joined

**Status:** fixed

**How it showed.** Under a raised bound they went on with the old view, the old grants and the old bound, after the statements had returned.

**Cause.** A roll call asks the members that the caller knows, and none of those had heard of the new one.

**Fix.** A worker makes no change of the schema, a setting or a sequence until a member that is asked has heard of its joining (`cluster/src/roll.rs`). A roll call by any older placement then fails.

**Test.** The scene `change-through-new-worker` in `tools/simulator/src/scene.rs`, run by `every_scene_passes`.

**Cost.** A new worker of which no older one has heard refuses such statements with `57P03` after five seconds.
