# Keys that do not reach every table

**Superseded** by [pulling answers](pulling-answers.md). `3a4b18c` has this design.

At first a keyed view was partial only if its key narrowed down every table, and otherwise all of it was
kept. So one `(SELECT max(score) FROM stories)`, one `NOT IN`, a full join, or a key from a left join's right
side turned a view of a million keys into a whole one. All of what follows was argued, not timed.

**Outer joins.** No read asks for a NULL key. So a key from the padded side cannot match a padded row: the
left join is an inner one, and a full join is one of its halves. Adding `key IS NOT NULL` to the plan would
have let the optimizer find that, but would have left filters in the leaves and so ended their sharing.

**Parts that the key says nothing about.**

| Option | Verdict |
|---|---|
| Keep the part as a whole view, and feed it to the keyed graphs | The least state, but the keyed graph would have to wait for the mergers at every position, and every key would lag with the slowest partition. |
| A lookup of a whole table, in the store | A new kind of request, which would merge partial aggregates as the whole views' planner already does. |
| Cut the part as a whole view is cut, and run both halves in the keyed graph | Chosen. One new operator sums a partition over all shards. |

Every graph holds its own copy, and can evict it. So this is done only if the store can boil each shard down,
or if every key is joined to all of the part anyway. A part that joins tables would be held in full by every
thread of every worker, and there the whole view is still the lesser evil.

# Views that explode

`generate_series(1, 99999)` joined to itself is a short view of ten billion rows. A whole one would have
stopped its mergers again at every restart. A cap on each join's cell would be exact and retractable, but a
view can spread its rows over shards, unions and functions, each under the cap. Instead a graph counts the
bytes that it makes in one call, and past half of `--memory` drops all its state, which is always allowed.

The first version still took minutes: a join summed its partners before it asked whether the fuse had blown,
which is itself ten billion steps. The test that floods a real cluster found that. A view that grows a little
with every write is not caught by this.
