# A large write beneath a costly computed index holds up every table

**Status:** open

**Found by** an independent test of overload.

**How it shows.** A view's key takes a quarter of a millisecond for each row. After an `INSERT` of 40,000 rows, reads and writes of other tables wait for over 30 s. Nothing is lost or wrong.

**Cause.** The fuel of one row is bounded (`crates/store/src/computed.rs`), and that of one entry is not. A store has one writer, which computes each row in line, up to three times.

**Why the easy fixes are wrong.** The store cannot stop computing partway through an entry: to take a row out later it must know which entry it made, and that must follow from the row alone. To refuse the write would let an unread view fail it.

**To try.** The gateway could measure the cost, and have its commit give such an index new storage, to be backfilled at the usual pace. Not attempted.

**Expected failure.** `tests/known-bugs/costly_view_stops_every_table.py`.
