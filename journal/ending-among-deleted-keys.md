# Ending a page among deleted keys

Deleted keys stay for as long as `weir.history`, and a page had to step over all that lay before its next row: see [25.3](bugs/25.3-reads-step-over-deleted-rows-again.md) and [25.4](bugs/25.4-deleted-long-key-stops-scans-and-copies.md).

## Finding a place to stop

| Option | Why not |
|---|---|
| RocksDB's limit on skipped keys, and then its iterator's property `internal-key` | Its C interface does not give properties |
| Ask the direct reader for the key that is so many versions ahead | It knows neither the memtable nor files that it has no room to open |
| Try upper bounds until a read stays within the limit | Each failed try costs the whole limit, and there is one for each bit of the key |

So the limit only detects a run. The read then goes on in *slices*, whose upper bounds come from bisecting RocksDB's estimates of sizes (`store-rocks/src/slices.rs`). Any bound gives the right rows.
A first midpoint, which looked only at the first byte that differed, never reached the keys just below the upper end. It is now the true mean.

## Going on

A scan, a lookup or a copy gives the bound as its cursor. A range has no cursor: it merges stretches, sorts clusters of long values, and may run backwards. If it has a row it gives a short prefix.
Otherwise its snapshot remembers the empty run, and the replica replies `Applying`, which askers of every release take for progress.

Three reads still step over any number of deleted keys: sorting one cluster of long values, a range of a shard that is being divided or whose writes are held in memory, and a worker's own loading of segments and counting of lists, which no request waits for with a deadline.
