# Restarted owners hang reads while the voters are down

**Status:** open

**Found by** an independent test of heavy keys.

**How it showed.** The voters were down, and two workers of five restarted. Under a raised bound the others served tables, but never answered for a key that those two had saved.

**Cause.** Read from the code: `restore_one` waits for the log's end before it starts its deadline. Meanwhile the owner replies `Working`, and `ask_owners` asks again with no bound.

**Fix.** None has been tried.

**Test.** `tests/known-bugs/restarted_owners_wait_for_the_voters.py`, which is expected to fail.
