# A session reached the table that its temporary table had hidden

**Fixed,** before any release had it. An independent audit found it.

A session had a temporary table `t`, which hid a lasting `t`. Its worker was paused for longer than `weir.give_up_after`, so another dropped its temporary schema.
The worker came back with the session still open, and that session's `DELETE FROM t` emptied the lasting table.

Never dropping such schemas would have leaked them. Instead a session that has one ends, with `57P01`, when it binds a statement after its worker's removal. The drop follows the removal in the log, and ids are never used again, so that has no race.

A statement of DDL that waits in the log is bound again later, and could have done the same. It now fails if its temporary schema has gone. In the case that we tried, the schema's drop queued behind it anyway.
The first is tested in `crates/weir/tests/sessions/temporary.rs`. The second has no test.
