# A batch with DDL starved beside one writer

**Status:** fixed

**Found by** an independent test of the clients.

**Cause.** Its next run locked the table only at its first write, which came after the read that it had lost by.

**Fix.** The next run takes those locks at its first use of the table. A batch that changes no existing relation takes read locks instead, as one without DDL does.

**Test.** `a_batch_with_ddl_gets_past_a_busy_row` in `crates/weir/tests/sessions/locks/crowds.rs`.
