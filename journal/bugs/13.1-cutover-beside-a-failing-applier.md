# 13.1 The cutover went without a live upstream's last commits

**Status:** fixed

**Found by** a review of the code.

**How it showed.** After the publication stopped publishing `TRUNCATE`, `DROP SUBSCRIPTION` succeeded without a later insert, and warned that the
upstream did not answer.

**Cause.** Any lasting failure of the applier counted as a dead upstream, and a dead upstream needed only a warning.

**Fix.** The cutover needs a barrier, before its checks and after them. Without one it is refused, unless `weir.cutover_without` has `upstream`. See
[the cutover](../a-cutover-that-refuses.md).

**Cost.** Going on without a dead upstream takes one more statement.

**Test.** `crates/weir/tests/upstream/cutover.rs`: `it_is_refused_while_the_applier_cannot_get_the_last_commits`.
