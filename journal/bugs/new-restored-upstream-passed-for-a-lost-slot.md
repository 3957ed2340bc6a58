# A restored upstream passed for one that had lost its slot

**Status:** fixed

**Found by** an independent test of the fix of [22.2](22.2-follower-returned-to-the-old-primary.md). The upstream was started from a base backup that lacked 100 rows. Once its log had grown past Weir's position, Weir copied it again, and lost the only copy of those rows.

**Cause.** A base backup has the same timeline and no slots. A refusal was remembered only in `last_error`, which any other failure replaced, and there was none if Weir first saw the server after it had written that far.

**Fix.** The log records when the server that Weir follows has started. A missing slot is a reason to copy only if that server is still running, or if the slot is there, invalidated, and was confirmed past Weir's last write. Otherwise Weir keeps its rows until `copy_again`.

Nothing else in such a server tells its history. Transaction ids are given out again, the position of its last start moves with the next, and its WAL is gone or takes a superuser to read.

**Cost.** If Weir is stopped while the upstream both restarts and loses the slot, an operator must run `ALTER SUBSCRIPTION ... SET (copy_again)`, though nothing may be lost. Before format 5 the old rule holds.

**Test.** `a_backup_that_has_written_past_weir_is_not_taken_for_a_server_that_lost_its_slot` in `crates/weir/tests/upstream/history.rs`.
