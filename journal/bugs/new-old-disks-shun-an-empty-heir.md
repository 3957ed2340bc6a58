# Voters on disks from before `weir replace-voter` never recover beside an empty new voter

**Status:** fixed

**Found by** an independent record of requests under faults. All three stay `recovering`, and `weir status` says that this mends itself. Forcing all three ends it with no loss.

**Cause.** The old logs name the replaced voter, which never answers. A voter asked the workers only after its survey of the voters had succeeded.

**Fix.** A voter whose survey fails takes the workers' head if that has a newer roster, as it already did from another voter's log. It then surveys those voters (`learn_voters_from_workers` in `log/src/voter/rollback.rs`).

**Test.** `disks_from_before_a_replacement_learn_of_the_heir_from_the_workers` in `crates/log/tests/simulation/rollback.rs`.
