# A short transaction on a busy table got `40001` with no rival

**Status:** fixed

**How it showed.** An independent audit, on nodes of 128 MiB, saw blocks of a second or two fail that only inserted new keys. Nothing was lost.

**Cause.** When the leader's history of keys was full, the table with most keys shed its oldest. So a busy table had no more room than each of many idle or dropped ones, which kept their keys for a minute.
Any write to a table conflicts with a transaction that is older than the keys that are left.

**Fix.** The keys to go are chosen by their number times their age (`log/src/conflict/history.rs`).

**Test.** `crates/log/src/conflict/tests.rs`, `a_busy_table_keeps_its_new_keys_while_idle_ones_have_old_keys_to_lose`.

**Cost.** With the history full, a transaction of many seconds on a table with fewer keys may now conflict where it did not.
