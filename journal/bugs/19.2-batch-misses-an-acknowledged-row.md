# A batch that began with a view missed an acknowledged row

**Status:** fixed

**Found by** an independent test of batches. After a read of a view and any other statement, a read of a table lacked a row that had been inserted before the batch was sent. Under a lock that lost updates.

**Cause.** The view's answer fixed an old position. That this was not the latest was forgotten when the batch became a transaction, and `COPY TO` never asked.

**Fix.** The batch *lags*, as a transaction too, until a statement that is strict makes it catch up. One place decides that for every kind of statement (`session/src/lag.rs`). It also catches up before anything that would keep it from being run again: an early reply, or a portal that is left with more rows (`postgres/src/lag.rs`). See [floors and shortcuts](../floors-and-shortcuts.md).

**Cost.** A batch that reads a view and then writes or says `BEGIN` asks for one proof more. So does a serializable batch of views that a Flush leaves open. Its answers lose their grace, and it needs the voters. Reads that end in a Sync gain nothing, unless that has yet to arrive when a row limit or 16 MiB of replies is reached.

**Test.** `a_read_of_a_table_has_every_earlier_write_whatever_follows_the_view_before_it` and `a_batch_catches_up_before_it_sends_replies_or_leaves_a_portal_open` in `crates/weir/tests/sessions/shortcuts.rs`.
