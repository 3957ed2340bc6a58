# 6.2 A transaction said that it was `read committed`, and kept one snapshot

**Status:** fixed

**How it showed.** `SHOW transaction_isolation` gave the level that had been asked for.

**Cause.** The level was stored only to be shown.

**Fix.** It shows `serializable`, which every transaction is.

**Test.** `crates/weir/tests/sessions/bindings.rs`, `a_transaction_says_that_it_is_serializable_whatever_it_asked_for`
