# A serializable `SKIP LOCKED` cursor gave rows out of their order

**Status:** fixed

**Found by** comparing scripts of several sessions with PostgreSQL.

**How it showed.** Another session changed the sort key after `DECLARE`. The cursor gave the new values in the old order, and its transaction committed.

**Cause.** Such a cursor [takes a row that has changed](new-skip-locked-skips-a-free-row.md), but keeps the order of its list. PostgreSQL does that only at `READ COMMITTED`.

**Fix.** At `SERIALIZABLE` a `FETCH` gets `40001` if a row that it takes has another sort key (`exec/src/skipping_cursor.rs`). PostgreSQL gives that for any change.

**Cost.** That `40001`.

**Test.** `sessions::locks::needed::a_serializable_cursor_gives_no_row_out_of_its_order`.
