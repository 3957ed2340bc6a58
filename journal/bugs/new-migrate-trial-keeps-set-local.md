# `weir migrate` refused a read that was added after a `SET LOCAL`

**Status:** fixed

**Found by** an independent test of [the fix for hidden changes](new-migrate-skips-a-hidden-change.md).

**How it showed.** A plain read was added after a transaction with `SET LOCAL search_path`. Its trial failed under that path, and the file was refused.

**Cause.** The trial replayed all of the file's settings in one transaction.

**Fix.** It replays the file's transactions and savepoints too.

**Test.** `migrate_tries_an_added_read_under_the_settings_that_hold_in_its_place` in `crates/weir/tests/files.rs`.
