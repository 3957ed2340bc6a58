# A worker that pauses during an election loses its locks if another's lease has just ended

**Status:** fixed

**Found by** an independent test of the fix for 11.9. Its commit gets `40001` after a pause of 2 s.

**Cause.** An entry that revokes locks does so for every claim that was confirmed before it.

**Fix.** The entry names the workers whose locks it revokes (`commit/src/locks/revocations.rs`). That is a new field in format 3. Until the cluster has that, it revokes for all.

**Test.** "The end of one worker's lease" in `crates/commit/tests/locks/4-failures`.
