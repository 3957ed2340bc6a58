# Open transactions erase the history

**Status:** open

**Found by** an independent test of crowds of clients.

**How it showed.** 4,400 transactions were open, each at a position of its own. That is 22 for each of 200 workers. No worker could read a moment of 40 s before, and no backup ended.

**Cause.** Read from the code: a store keeps at most 4,096 positions for the whole cluster, and drops a request for another in silence (`store/src/history.rs`). The moments of `weir.history` ask in the same way.

**Fix.** None has been tried. History and backups should go before transactions, which can be run again.

**Test.** `tests/known-bugs/open_transactions_erase_the_history.py`, which is expected to fail.
