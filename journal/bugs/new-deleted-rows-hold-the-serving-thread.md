# A read of a list with many deleted rows held up every other client of its worker

**Status:** fixed

**How it showed.** After two million deletes from the head of one list, a `LIMIT 1` of it kept a cached read of another table waiting for 1.3 s. At 1.5 s a worker is marked down.

**Cause.** A small read starts on the thread that serves clients, and its budget counts only the rows that it finds.

**Fix.** There it steps over at most 1,024 deleted rows in a row, and is otherwise done again on a thread of the store's.

**Test.** `crates/store-rocks/tests/engine.rs`: `an_attempt_does_not_walk_through_many_deleted_rows`.
