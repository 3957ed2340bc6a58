# A queued load failed when its column was made anew with a narrower type

**Status:** fixed by [locks on relations](../locks-on-relations.md). The tests are `queued_loads.rs` and `order.rs` in `crates/weir/tests/migrations`. The text below is of the design before them.

**How it showed.** The test of histories found it (seed 943466). A staged `COPY` waited for a migration that dropped an `int` column and added a `smallint` one of that name. The `COPY` got `22P04`, where PostgreSQL takes its rows. It had no effect.

**Cause.** A `COPY` has decoded its first rows before it is staged. It is bound again only if those values suit the new columns as they are (`Copying::can_replace`, in `worker/src/session/load.rs`).

**Fix.** None has been tried. It would have to keep the text of those rows, and decode that again. A client that sends the `COPY` again succeeds.
