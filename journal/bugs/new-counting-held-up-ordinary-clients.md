# Counting what waits for a client refused or held up ordinary ones

**Status:** fixed

**How it showed.** An independent audit of [that fix](new-replies-were-not-counted.md), on a worker of 128 MiB. The first three had worked before it.

- 900 connections each prepared an unnamed statement of 30 words, and bound it in a second round trip. 60% of those got `53200`.
- Behind 300 clients that read none of their rows of 900 KB, another's one row of 10 KB waited for 7 s.
- Behind 200 slow queries that had each found one row of 50 KB, it waited for 27 s.
- By reading: a client was disconnected at once if its socket was full and there was no room for a long reply that was not a row. That could be the reply to a batch that had committed.

**Cause.** An idle connection's unnamed statement was forgotten if it had no room, and the room went to those that had long been run. All long rows stood in one line, each for itself, and kept their room while their queries went on.

**Fix.** Such a statement's text, types and columns are kept, and it is prepared again when it is used (`worker/src/session/prepare.rs`). A row that finds no room is charged to its statement, while half of that share is free.
Rows of up to 64 KiB have a line of their own, and none keeps its room while the next is computed. Other output that has no room is sent to a client that keeps up (`postgres/src/wire/tests.rs`).

**Test.** `weir/tests/sessions/crowding.rs`: `the_unnamed_statements_of_idle_connections_outgrow_neither_the_worker_nor_their_use` and `long_rows_take_turns_at_their_room_and_shorter_ones_do_not_wait_behind_them`.
`postgres/src/wire/tests.rs`: `output_that_finds_no_room_is_sent_to_a_client_that_keeps_up`. No test shows the third case.

**Cost.** A worker with no room for an unnamed statement parses it twice. Long rows may take half of the statements' share sooner than they did.
