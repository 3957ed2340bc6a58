# `SET CONSTRAINTS` forgot a key that was then renamed

**Status:** fixed

**How it showed.** A block deferred a foreign key by name. The key was renamed, by the block or by a migration that the block then moved past, and was checked at once again, which failed a valid insert.

**Cause.** The modes were kept by name.

**Fix.** They are kept for the keys that had the name (`exec/deferral.rs`).

**Test.** `crates/weir/tests/migrations/order.rs`: `a_key_stays_deferred_under_a_new_name`.
