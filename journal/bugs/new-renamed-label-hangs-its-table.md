# A renamed label left its table unreadable

**Status:** fixed

**Found by** an independent test of following.

**How it showed.** The upstream renamed an enum's label while a materialized view grouped by its text. The table was `copying` until the view was dropped.

**Cause.** That view has to be built again, which takes a migration. The applier would begin none, and withheld the copy until the label was renamed.

**Fix.** The applier runs that migration, and waits for it. If it went on meanwhile, a label that the upstream renamed back could get the stale name afterwards.

**Cost.** All of the subscription's tables lag until the view is built, and while that waits for other migrations or for readers' locks.

**Test.** `crates/weir/tests/upstream/identity.rs`: `a_label_is_renamed_under_a_view_that_stores_it_as_text`.
