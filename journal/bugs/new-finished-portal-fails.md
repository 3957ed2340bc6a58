# A portal that had given all its rows failed its transaction if it was asked for more

**Status:** fixed

**How it showed.** A second Execute of a `RETURNING`, a `FETCH`, a `SHOW` or an `EXECUTE` got `55000`. PostgreSQL gives no rows.

**Cause.** Only a query's portal could be read past its end.

**Fix.** Any portal that has columns can be, and ends with its own command's tag. One without columns still gets `55000`.

**Test.** `crates/weir/tests/sessions/transcripts.rs`, `a_portal_that_has_given_all_its_rows_gives_no_more`
