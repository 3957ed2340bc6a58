# A clean reboot beside a dead voter stops the log if no worker keeps running

**Status:** open

**Found by** an independent test of the fixes of recovery.

**How it showed.** Two machines each had a voter and a worker, and a third had a voter. One of the two was dead, and the other rebooted cleanly. The log stayed down, and `weir status` spoke only of the dead voter. Release 0.4 went on.

**Cause.** Since [20.7](20.7-clean-stop-voided-the-receipt.md), a voter's token counts only with a worker that has run since the voter stopped. The log also still counts the worker that stopped with it as up.

**Fix.** None has been tried.

**Test.** `tests/known-bugs/clean_reboot_beside_a_dead_voter.py`, which is expected to fail.
