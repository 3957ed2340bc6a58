# 2.33 `weir migrate` could succeed with nothing applied

**Status:** fixed

**How it showed.** The file lacked its `COMMIT`, the worker died after the last statement, and the command exited with 0.

**Cause.** Any error of the probe for an open transaction was taken to mean that there was none.

**Fix.** Only `25P01` means that.

**Test.** `crates/weir/tests/command_line.rs`: `migrate_fails_if_it_cannot_tell_that_its_transaction_has_ended`.
