# Restarted owners hang reads while the voters are down

**Status:** fixed

**Found by** an independent test of heavy keys.

**How it showed.** The voters were down, and two workers of five restarted. Under a raised bound the others served tables, but never answered for a key that those two had saved.

**Cause.** An owner with a checkpoint waited for the end of the log before it restored a key. Meanwhile it said that it was at work, so its askers waited too.

**Fix.** An owner that has had no entry for 5 s, and has not caught up since it started, answers as if it had no checkpoint. It keeps that for when the voters return.

**Cost.** In such an outage a saved key is computed again, after up to 5 s.

**Test.** `a_saved_key_is_read_while_its_restarted_owners_wait_for_the_voters` in `crates/weir/tests/heavy_keys/owners.rs`.
