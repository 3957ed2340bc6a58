# A followed partition lost writes while its root was published for a moment

**Status:** fixed

**Found by** an independent test of following.

**How it showed.** Under `publish_via_partition_root`, a partition was followed by itself. Its root was added to the publication and dropped again, and the writes in between never came.

**Cause.** They were sent as the root's, and the catalog keeps no trace of that moment.

**Fix.** Such a partition stops. To watch the stream for its root would not do, since the root's row filter can leave a change out altogether.

**Cost.** Publish the root, or leave `publish_via_partition_root` off.

**Test.** `a_partition_stops_if_its_changes_could_be_sent_as_those_of_an_unpublished_root` in `crates/weir/tests/upstream/partitions.rs`.
