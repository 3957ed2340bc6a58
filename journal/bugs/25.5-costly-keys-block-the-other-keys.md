# Costly keys that nobody wants block a view's other heavy keys

**Status:** fixed

**Found by** an independent test of heavy keys.

**How it showed.** While a new view prepared six costly keys, a key that takes milliseconds got no answer in 20 s. Keys whose readers had given up did the same.

**Cause.** An owner computed four keys of an index at once, in order of arrival, and each held its place to the end. The portions of those keys did the same at their helpers.

**Fix.** A key that has a reader gets [trials](../turns-of-heavy-keys.md) beside those places. A helper limits the portions that it has begun for each key, and no longer for each materialization. Only the keys that have readers are urgent.

**Cost.** An owner may compute a few more keys of an index at once: one for each length of trial. A key that has to wait for a longer trial loses its work so far.

**Test.** `a_heavy_key_is_computed_while_costly_keys_have_all_the_places` in `crates/weir/tests/heavy_keys/owners.rs`, and the tests in `owners/turns.rs` and `fill/turns.rs`.
