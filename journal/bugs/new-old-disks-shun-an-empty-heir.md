# Voters on disks from before `weir replace-voter` never recover beside an empty new voter

**Status:** open

**Found by** an independent record of requests under faults. All three stay `recovering`, and `weir status` says that this mends itself. Forcing all three ends it with no loss.

**Cause.** `is_kin` in `log/src/voter/recovery.rs` compares an empty voter's list with the roster in the old log, and not with the asker's own `--log`.

**To try.** Let such voters go on to ask the workers for the roster. Not attempted.

**Expected failure.** `tests/known-bugs/old_disks_shun_an_empty_heir.py`.
