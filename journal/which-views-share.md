# Which views share state

**Superseded** by [pulling answers](pulling-answers.md). `3a4b18c` has this design.

Views that differ only in a filter, an order or a projection should hold their state once. But those are just what
is pushed to the store, so that a key of a million rows sends a few, and then no two such views have an equal operator.
The first answer built a new view on an earlier one that had all its rows and columns. That left out siblings of which
neither contains the other, and a wide view made after a narrow one. It also undid the pushing: ten unread notices,
built on the view of all notices, fetched all.

## Keyed views

| Option | Verdict |
|---|---|
| Keep leaves unfiltered, with every column | Every miss would fetch what no view wants, even with no second view. Argued. |
| Compile the older view again when a sibling comes | It gets a new reader and must be warmed, and two migrations that add siblings conflict. Argued. |
| One leaf with the `OR` of the siblings' filters | A sibling that wants all rows makes every large key dear for the rest. Argued. |
| **Keep each flow as if it were alone, and work out what to run from the whole catalog** | No order to depend on, nothing to undo at a drop, and no change to migrations. |

Leaves that yield one row, or the same rows, are simply merged. Where siblings want different rows, the *data* decides, key
by key: a pool takes the first 32 rows, and if those are all there are, each sibling is computed from them. Otherwise each asks its own
question. That needed no new operator: a shortcut with no order does it. A large key pays for one more scan and round trip. The
figure 32 is a guess; no other was tried.

Two things had to change in the graph. A view whose operators change keeps its keys, which move over two with each entry:
to freeze them all at once would stall a lane in the middle of a migration. And a tripwire now names a view rather than a leaf, or
a frozen key would be lost to a change of a column that only its sibling reads.

### Measured

The site of 300 views at scale 1, three workers of one thread, `--view-memory 64MiB`, only keyed views read, on four cores of a
machine that was otherwise overloaded. The passes were switched off in one binary, from before small keys were computed
without cells from a cache of rows. Each figure is one run from cold.

| 1,500 reads and 37 writes a second, 40 s | Lookups a miss | MB for 53,000 keys | Workers' processor seconds |
|---|---|---|---|
| Only equal operators | 6.91, 6.89 | 180, 181 | 45.5, 45.6 |
| **Siblings** | 6.49, 6.46 | 182, 177 | 46.4, 49.0 |
| Siblings, and the leaves of any views merged | 5.80, 5.96 | 172, 172 | 47.9, 47.5 |

A third pair of runs, of 30 s under a profiler, gave 39.1 s without sharing and 38.4 s with siblings, and no function stood out.
At 600 reads and 600 writes a second, an earlier build took 64.4 s without sharing and 62.7 s with all leaves merged, and 8.66 and
7.69 lookups a miss. Most of that time is the whole views' and the store's.

The wrong guess was that memory would fall. It hardly does: most held keys are frozen, and are only their answers, and this site's views
were written to differ. What sharing saves is lookups. Merging the leaves of views that are not siblings saves more of those, but cost
about 5% more processor time in every run of reads, and makes one view's misses fetch the long columns of any other. So it
is left out. Where most lookups cross the network it might win; that was not measured.

## Whole views

Readers with equal partitions are fed by one copy of them. So a whole view takes an earlier one's partitions if its own are a filter, a
projection or a shorter list of those, and does the rest in its merge. Here the order of creation does matter: to move an earlier view
would mean building it again. A view that ends in a `LIMIT` does not take partitions that send every row, since its merge would then
hold them all. Argued, not measured.
