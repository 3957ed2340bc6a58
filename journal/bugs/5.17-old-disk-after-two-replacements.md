# 5.17 An old disk from before two replacements of voters never recovered

**Status:** fixed

**How it showed.** It asked only the two retired addresses, although its `--log` named the present voters.

**Cause.** The list was surveyed only by a voter whose own log gave it no seat.

**Fix.** It always is. A listed voter can bring a better log, and with it the present seats. Only those with a seat count toward being sure, as before.

**Test.** `crates/log/tests/simulation/rollback.rs`, `a_disk_from_before_two_replacements_recovers_by_the_list`.
