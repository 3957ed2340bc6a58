# A cancelled `CREATE SUBSCRIPTION` kept some of its tables

**Status:** fixed

**Found by** reading the code.

**How it showed.** The tables that were whole at the cancel stayed, as ordinary tables, and the next try failed on their names.

**Cause.** The statement ended the subscription as a cutover does, which drops only the tables that are unreadable.

**Fix.** The entry that ends it also lists every table as unreadable. If the log refuses a new subscription, its managed publication is dropped too. That takes a race of two statements, and has no test.

**Cost.** None.

**Test.** `crates/weir/tests/upstream/setup.rs`: `a_cancelled_subscription_leaves_no_table_though_some_were_whole`.
