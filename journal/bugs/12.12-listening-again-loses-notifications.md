# 12.12 `UNLISTEN *; LISTEN jobs` lost notifications

**Status:** fixed

**Found by** an independent test of the clients.

**How it showed.** Those that were waiting at its commit were never sent.

**Cause.** The channel was removed, and put back with a later start.

**Fix.** A channel that one transaction leaves and joins again keeps its start.

**Test.** `crates/weir/tests/sessions/notifications.rs`, `the_listens_of_a_transaction_take_effect_together_at_its_commit`.
