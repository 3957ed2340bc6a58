# A large write beneath a costly computed index held up every table

**Status:** fixed

**Found by** an independent test of overload.

**How it showed.** A view's key takes a quarter of a millisecond for each row. After an `INSERT` of 40,000 rows, reads and writes of other tables waited for over 30 s. Nothing was lost or wrong.

**Cause.** The fuel of one row was bounded (`crates/store/src/computed.rs`), and that of one entry was not. A store has one writer, which computes each row in line, up to three times.

| Option | Verdict |
|---|---|
| Refuse the write | An unread view could fail it. Argued. |
| Record the later rows as too costly | To take a row out, the store must know which entry it made. A large `DELETE` would still stall. Argued. |
| Have the gateway measure the cost, and its commit renew the index | Every large commit would become a migration. Argued. |
| Let each replica give the whole index up | Built. |

**Fix.** An index gets about a quarter of a second for an entry, and 8 µs for each row (`crates/store/src/abandoned.rs`). Past that the replica marks it as failed for every key, so statements compute from the table.
Within 5 s its worker starts a migration that replaces the index at a backfill's pace. The longest wait of another table in that case is now 1.3 s (one run, a development build on a busy machine).

**Cost.** Until the backfill ends, each miss of that view scans its table. Each such index has its own allowance, so several add up. A worker with computed indexes looks for marks every 5 s.

**Test.** `a_large_write_leaves_a_costly_index_to_a_backfill` in `crates/weir/tests/laws.rs`.
