# A follower whose tables could not be read was healthy

**Status:** fixed

**Found by** an independent test of release 0.3.

**How it showed.** With its upstream away, or its only table stopped, every read failed while `weir status` and `weir_health` found nothing wrong.

**Cause.** Health knew only of nodes and shards.

**Fix.** The leader adds the problems of subscriptions, [by the test that reads use](../what-keeps-a-table-from-being-read.md#health).

**Test.** `crates/weir/tests/upstream/health.rs`.
