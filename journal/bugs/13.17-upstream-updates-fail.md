# 13.17 The upstream's own updates failed on a new partition, or while a key was replaced

**Status:** fixed

**Found by** independent tests of following.

**How it showed.** PostgreSQL refused them with `55000`, for lack of a replica identity.

**Cause.** A managed publication had partitioned tables by their roots, so a new partition was published before it had an identity. And a key was
trusted to stay.

**Fix.** Partitions are published one by one, each with its identity. Every table gets `REPLICA IDENTITY FULL`, unless its user publishes it too. The
publication's comment keeps the former identities, and the cutover restores them.

**Cost.** Each update and delete at the upstream logs its whole old row. `FULL` has refusals of its own: see
[K31](K31-following-can-harm-the-upstream.md).

**Test.** `crates/weir/tests/upstream/harm.rs`: `a_managed_publication_fails_no_update_even_while_weir_is_away`.
