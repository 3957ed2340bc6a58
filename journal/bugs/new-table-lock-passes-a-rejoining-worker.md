# `LOCK TABLE` passed the writers of a worker that had yet to rejoin

**Status:** fixed

**Found by** an independent test of [lapses](new-table-lock-lapses-unnoticed.md). A worker that was given up on runs statements for about 0.1 s before it is a member again.

**Cause.** A drain asks only members, and a commit counted only a member's lapses.

**Fix.** [Any later grant](../when-a-weak-lock-lapses.md) in the way of a weak lock makes it lapse, so that writer gets `40001`.
The first fix had all of a worker's locks lapse when it rejoined, which missed a transaction that had committed by then.

**Cost.** That of [the fix for a restarted worker](new-table-lock-passes-a-restarted-worker.md).

**Test.** The scene `lock-beside-rejoins`, in `tools/simulator/tests/seeds.rs`. Seed 1 failed without the fix. Also `crates/commit/src/tests/lapses.rs`.
