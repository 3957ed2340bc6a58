# A portal that was said to be open failed at its first `FETCH`, for a column that had been renamed

**Status:** fixed

**How it showed.** The test of histories found it (seed 910052). A block bound a named portal, and its Sync was answered with no error. The `FETCH` then got `42703`. In PostgreSQL the Bind fails, or the portal works.
And if a column was added instead, a portal of `SELECT *` got `55000` (seed 910793).

**Cause.** A portal takes its snapshot at the Sync, and is bound again if a migration has come in between. An error of that start was kept until the portal was run.

**Fix.** An error about a name or a grant is given at once (`Session::start_portals`, in `worker/session/cursor.rs`). Others, such as a division by zero, still wait for their turn.
A statement that has only just been parsed is bound anew if its columns have changed, as it is for an Execute (`postgres/tentative.rs`). One that was prepared earlier gets `0A000` at once, as in PostgreSQL.
The error takes the place of BindComplete. An independent audit found that tokio-postgres reads no further, and so missed that its block had failed.
So in a block that answer is held back until the next message that is no Describe, which starts the portal unless it runs it (`confirm_bind` in `postgres/extended.rs`). Each of several fresh portals is thus bound anew in its turn.
If it cannot start, all is skipped up to the Sync, as after any Bind that fails. At first a simple query was answered instead, and what followed it was run.

**Test.** `crates/weir/tests/sessions/bindings.rs`: `a_portal_is_not_said_to_be_open_if_a_rename_has_come_between_its_bind_and_the_sync` and the next five.

**Cost.** In a block, the answer to a query's Bind is not sent until the client has sent more. The protocol has it send a Flush or a Sync before it waits.
