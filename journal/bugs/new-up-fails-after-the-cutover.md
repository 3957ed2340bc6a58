# `weir up --follow` did not start after the cutover

**Status:** fixed

**Found by** an independent test of the operator's tools. It said that a table already existed.

**Cause.** It made the subscription whenever there was none.

**Fix.** The folder records what it has followed. If that subscription has gone and tables are left, the cluster starts without it.

**Cost.** None.

**Test.** `up_follows_a_database_with_no_superuser_and_breaks_none_of_its_writes` in `crates/weir/tests/upstream/setup.rs`.
