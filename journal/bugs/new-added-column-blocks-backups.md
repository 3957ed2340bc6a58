# An added column took a row past what can be sent, and every backup failed

**Status:** fixed

**How it showed.** A row that prints as 120 MiB, and then `ADD COLUMN c char(10485760) DEFAULT 'x'`. The row could be neither sent nor updated.

**Cause.** The fix of 3.20 let defaults add 32 MiB to old rows, but had one limit for storing a row and for sending it.

**Fix.** A row that is sent may take both. A value that is written counts only for what it exceeds its column's value in older rows by, so such a row can be updated and restored.

**Test.** `crates/weir/tests/backups.rs`: `a_row_that_an_added_column_has_taken_past_the_limit_is_restored`.
