# Nodes took the folders of `1892965`, and then disagreed about the placement

**Status:** fixed

**How it showed.** An independent audit restarted the voter of a cluster of `1892965` twice, and then upgraded all nodes in place, as the unchanged versions allowed. `weir status` was healthy, but a staged `COPY` got `57P03` on two workers of three.

**Cause.** The first entry of an epoch [now changes the placement](new-log-forgets-an-excuse.md), and its version. Nodes that replayed older entries counted those epochs, and nodes that had applied them before the upgrade did not.
A request for open writers had also [gained a field](new-late-opening-of-a-gate.md) within one version of the protocol.

**Fix.** The log is `weirlogC`, the store 17 and the protocol `weir/016`.

**Test.** `crates/log/src/voter/tests.rs`: `a_log_from_before_members_were_put_in_doubt_is_refused`.

**Cost.** Data moves from `1892965` by a backup and a restore.
