# A slow read of a window was filled again for as long as the schema kept changing

**Status:** fixed.

**How it showed.** In two of 236 fresh seeds of the simulator (3100052 and 3100087, at `b917819`), a read of a window went unanswered for 30 s after the last fault.

**Cause.** A read that goes by the log's clock may wait for a later entry, so its position is after the step whose catalog it was bound to. The session checked that catalog against the stream's head,
once the fill had ended. If any migration had been published meanwhile, it threw the answer away and began again, without limit.

To find it, a scratch build polled each future that was 28 s old with a waker that prints a backtrace when it is cloned. The read was old and no fill was, so this was a loop and no lost wake-up.

**Fix.** The catalog is checked at the answer's own position. Such retries also count toward the eight after which a read is computed from a snapshot.

**Test.** `a_slow_read_of_a_window_ends_though_the_schema_changes_during_each_fill` in `crates/weir/tests/migrations/windows.rs`.
