# Three things that Weir should have said

**Status:** fixed

**Found by** independent tests of the operator's tools and of the guards.

| How it showed | Cause | Fix | Test, in `crates/weir/tests` |
|---|---|---|---|
| `weir_cluster_view_lag_seconds` stayed 0 while the voters were paused and reads were refused as stale | Lag was reckoned up to the last entry | Once the log has been still for 200 ms, it is reckoned by the clock | `watching/facts.rs` |
| A follower's backup left out its subscription in silence | Only the manual said so | `weir backup` prints a warning | `upstream/rows.rs` |
| `CREATE OR REPLACE FUNCTION` put `nextval` into a check, and every insert then got `0A000` | Only a new check was tested for that | The replacement gets `0A000` | `sessions/privileges.rs` |

**Cost.** None.
