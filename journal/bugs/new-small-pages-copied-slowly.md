# Shards were copied two at a time, however small their pages, and waited for the largest

**Status:** fixed

**How it showed.** One of 1,000 fresh seeds (80826, at `b5c8693a`) still had shards moving 90 s after its faults. Nothing was stuck or lost: a stale store was copied until 65 s after them, and only then
were shards moved to another worker. Left to run, the moves ended after about 140 s and every check passed.

**Cause.** Each page takes a round trip, and in that seed a page is one row. The bound on the pages that are on their way was a count, two, so the link was nearly idle.
And a worker looked for new shards only when it had copied all that it had, so each few waited for the largest of the few before.

**Fix.** The bound is now the bytes of two full pages, in 16 slots (`store/src/repair.rs`). A shard begins with room for a full page. After a page of 16 KiB or less it keeps one slot, so up to nine shards are copied at once.
Its requests then say what fits. The peer withholds a larger page, and the shard waits for room for a full one again. With that alone the seed still failed. So a sound store also looks for new shards, and for damage, while it copies.

**Test.** `crates/store/tests/cluster/memory.rs`: `more_shards_are_copied_at_once_while_their_pages_are_small`, `shards_that_are_moved_do_not_wait_for_a_large_one`.
In `damage.rs`, `a_stale_store_is_copied_at_once_and_kept_until_the_copy_is_whole` needs a copy that lasts 7 s, so its peers now read slowly too. It asserts what it did before.

**Cost.** A new field in the request for a page. A withheld page is read twice. On a real disk hardly any page but a shard's last is so small, so there only the second change counts.

**What is left.** One shard's pages still come one after another, and a shard moves only once all its replicas serve. The largest shard of that seed takes 30 s and is copied twice, so its moves end 69 s after the faults.
