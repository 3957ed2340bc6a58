# K31 Following can harm the upstream

**Status:** partly fixed

**Found by** a reading of the manual against the promises.

**How it showed.** A key that was dropped while Weir was stopped made PostgreSQL refuse updates. And the upstream's log grows for as long as Weir is stopped.

**Fixed.** The first: see [13.17](13.17-upstream-updates-fail.md).

**Open: the log.** A slot that outlives its connection keeps the log. Only `max_slot_wal_keep_size` bounds that, and a role that is no superuser cannot set it.
A temporary slot would do no harm, but every broken connection would then copy all tables again, which harms the upstream more often. Refusing a server without
that setting would refuse every server as it is installed. `CREATE SUBSCRIPTION` gives a notice.

**Open: what PostgreSQL refuses of a published table.** No replica identity allows everything. With a key, updates fail once the key is dropped. With `FULL`, they fail
once another publication lists some of the table's columns, or from version 18 on once it has a virtual column. Weir chooses `FULL`, since replacing a key is the usual one of these,
and restores the key within a round when it sees either of the others. So updates fail only within that transaction and that round, or while Weir is stopped. For tables with keys this is new.
`SET UNLOGGED` fails for any table that is published by name. An event trigger could mend all of these in time, but takes a superuser.

**Tests.** `crates/weir/tests/upstream/harm.rs`. Expected failures: `tests/known-bugs/stopped_subscription_keeps_the_log.py` and `full_identity_refuses_column_lists.py`.
