# 2.2 A write committed, and then failed for want of room to send its rows

**Status:** fixed

**How it showed.** With no fault, lone updates that returned large rows got `57P03`, `53200` or `54000`, and had taken effect.

**Cause.** The memory to encode a row was leased, and its size checked, when it was sent. That is after a lone write has committed.

**Fix.** The verdict of a lone write carries a `Secured` outcome, which can only be made by checking each row and leasing room for the widest. That
happens before the submission, so a write that finds no room waits its turn or fails with no effect. Sending such rows takes no further lease.

**Test.** `crates/weir/tests/sessions/commits.rs`: `a_write_whose_row_cannot_be_sent_does_not_commit`.
