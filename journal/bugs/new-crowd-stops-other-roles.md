# A crowd of statements stopped other roles, and open blocks

**Status:** fixed

**How it showed.** On a worker of 128 MiB, a role with no grants began 80 statements of 700 words that slept. No statement of the administrator could start, nor the next one of a block that had written, nor its `COMMIT WORK`.
Once 1,000 such clients had left, the next statement still waited 17 s behind theirs. An independent audit found both.

**Cause.** The [bound on running statements](new-crowd-of-statements-passes-memory.md) had one line for all, and nothing watched the connections of those in it.

**Fix.** A statement that waits also takes a place in a reserve, if that comes first. The reserve is a quarter of what always runs: 6 MiB on the smallest worker. A role has a sixth of it for sessions with no snapshot, a sixth for
transactions that have read, and a sixth for those that have written. So statements that wait for a block do not keep it from going on, unless they are of its role and have come as far.
A statement stops waiting if its client leaves, unless over 1 KiB of input lies behind it: reading more of 1,000 pipelines took 15 MiB.

**Test.** `crates/weir/tests/sessions/crowding.rs`, `a_role_that_fills_the_worker_stops_neither_another_role_nor_its_own_open_block` and `a_statement_stops_waiting_to_start_once_its_client_has_left`, and the tests in `worker/src/running.rs`.

**Cost.** A full worker of 128 MiB can grow by 6 MiB more. On it, a role runs ten short statements at a time. Two roles that may write can use up the reserve together, and so can three that may not.
