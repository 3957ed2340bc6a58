# The example site could show a reply before the comment that it answered

**Status:** fixed

**How it showed.** Comments that were posted in turn through two workers were listed in another order.

**Cause.** The page ordered them by an identity column. Each worker draws from a block of its own, so those do not rise with time.

**Fix.** Comments have a `posted_at`, and go by that. The cluster has one clock.

**Test.** `crates/weir/tests/sessions/guarantees.rs`: `the_example_site_shows_comments_in_the_order_of_their_posting`.
