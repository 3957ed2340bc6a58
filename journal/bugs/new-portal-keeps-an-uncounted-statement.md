# Idle transactions kept their unnamed statements outside `--memory`

**Status:** fixed

**How it showed.** In an independent audit. 200 blocks that had each run one statement of 650 words, and were idle, took a worker of 128 MiB to 466 MiB.

**Cause.** An unnamed statement that had no room was let go by its session, but the unnamed portal still held it. So did the record of a batch, for its first statement.

**Fix.** Both count it before a wait for the client. A portal that has ended, or has no room in the statements' share either, is forgotten (`worker/src/session/cursor.rs`). A batch that has no room is not run again (`postgres/src/implicit.rs`).

**Test.** `crates/weir/tests/sessions/crowding.rs`: `what_keeps_an_unnamed_statement_in_an_idle_transaction_is_counted_for_it`.

**Cost.** On such a worker, a client that comes back to its unnamed portal can get `53200` or `57P03`, and a batch that has waited for its client can get `57P03` for a conflict.
