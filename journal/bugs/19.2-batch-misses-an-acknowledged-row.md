# A batch that began with a view missed an acknowledged row

**Status:** fixed, but for a batch whose client has fetched the view's answer before it sends the read

**Found by** an independent test of batches. After a read of a view and any other statement, a read of a table lacked a row that had been inserted before the batch was sent. Under a lock that lost updates.

**Cause.** The view's answer fixed an old position. That this was not the latest was forgotten when the batch became a transaction, and `COPY TO` never asked.

**Fix.** The batch *lags*, as a transaction too, until a statement that is strict makes it catch up. One place decides that for every kind of statement (`session/src/lag.rs`). If the client has fetched an answer that has changed since, the batch stays at its snapshot, once for each connection. See [floors and shortcuts](../floors-and-shortcuts.md).

**Cost.** A batch that reads a view and then writes or says `BEGIN` asks for one proof more. A connection that has had such a batch waits for a proof before the early replies of its later batches.

**Test.** `a_read_of_a_table_has_every_earlier_write_whatever_follows_the_view_before_it` and `a_connection_that_fetches_a_view_before_it_reads_a_table_lags_at_most_once` in `crates/weir/tests/sessions/shortcuts.rs`.
