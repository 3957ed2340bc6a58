# The largest keys of the site's failing views

**The question.** At full size eleven views failed their first reads, and one stalled connections in every trial. Why?

## First reads

Eight views had their tables alone, with 200,000 stories and a first key that has up to two fifths of the rows. Four workers shared two cores of a busy machine, before the changes below. These are single runs.

| View | Rows read for the first read; for the second | Heavy keys computed | Why |
|---|--:|--:|---|
| `domain_promoters` | 209,000; 211,000 | 1; 1 | [Its keys were never prepared](bugs/new-threshold-view-is-not-prepared.md), even once its order was learned |
| `tag_curators` | 195,000; 245,000 | 1; 1 | The same |
| `tag_related` | 1,367,000; 1,500 | 12; 0 | The read begins without a materialization, and has one learned. The largest keys of that are then prepared beside its own |
| `topic_untagged` | 754,000; 2,800 | 6; 0 | The same. No story lacks a tag, so its page never fills |
| `topic_sources` | 426,000; 1,300 | 4; 0 | Its key is computed in the wrong order, and again once the right one is learned, beside the others |
| `profile_tags` | 105,000; 1,600 | 2; 0 | The same |
| `profile_admirers` | 638,000; 1,300 | 1; 0 | One story makes nearly all its groups, so one thread merges them |
| `community_online` | 132,000; 132,000 | 0; 0 | These reads were `strict`, and such a read of a view of the time teaches nothing. An ordinary one had a window learned |

One reader made all those prepared keys urgent, so its own got a small share of the cores. Urgency is now [of one key](turns-of-heavy-keys.md). Whether first reads at full size now end within 10 s has not been measured.

`unread_count` and `story_votes` are the most read views. They failed only in an overload, with all the others.

## What stands in the way

- **An order that is not declared** costs its first reader two or three computings of the key.
- **Groups are merged by one thread,** at about 4 µs each here, with a flat profile. The first author's admirers are 10M groups at full size. Only dealing the groups to all workers would mend that.
- **`suggested_follow_backs` of the first account is too large to send in time.** It has no limit, and 33M rows at full size, or about 800 MB. It makes no lookup for each row, and took 1.0 to 1.3 µs a row here, of which no function had over 8%.
  A gateway that has no replica also waits a round trip for each 4,096 rows. Longer pages would let more of those reads end at 10M accounts. At full size none would, and each would take more of the processor before its client gave up, so they were left as they are.
