# A delete by SKIP LOCKED left orphans

**Status:** fixed

**Found by** an independent test of the locks. At `READ COMMITTED`, a job was deleted just after another client had given it a child.

**Cause.** The row was locked while the statement ran, and its children were read at the snapshot from before that. No lock was missing afterwards, so nobody asked whether those reads had changed.

**Fix.** A statement whose snapshot is older than the grant of its locks has its reads checked, whether or not a lock is missing.

**Cost.** At most one more round trip to the leader.

**Test.** `a_row_that_is_picked_keeps_the_children_that_came_just_before_its_lock` in `crates/weir/tests/sessions/locks/validation.rs`.
