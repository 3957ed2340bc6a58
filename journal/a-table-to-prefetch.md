# A cache's table that can be prefetched

**The problem.** After [cursors gave batches](batches-of-packed-fields.md), a page still took 60 µs, since its 41 lookups went one after another. Each made four dependent loads in `quick_cache`: the control bytes, the index, the entry and the rows.
It then wrote to the rows' count of references. The library cannot say where a key will be, so nothing could be prefetched.

## Options

- *A side table of addresses, only for prefetching, in front of the library.* Not built. It could name the entry and the rows, but not the first two loads.
- *Reads without locks, by epochs.* Not built. A cell is patched in place, so each would need an immutable twin for readers. A lock that nobody else holds costs a few nanoseconds, and a load from memory 100 to 400.
- *Entries in the table itself.* One load less for an absent row. But an entry is three lines long, and half of a growing table is empty.
- **Our own table, of 16-byte slots.** A slot has the entry's address, half of its hash, and the distance from the entry to its rows. So there are two loads in turn, and the second brings the entry and the rows together. Chosen.

A batch goes over its keys three times: it prefetches their slots with no lock, then their entries under a lock that it only tries for, and then reads them. Rows are lent under the lock and copied, so no count is written.
The only `unsafe` is the prefetch instruction, which cannot fault. The addresses that it is given are hints, and may be wrong.

Eviction had to be written too. S3-FIFO needs two queues of hashes and no links, so a read writes at most one byte of its own entry. We did not compare its hit ratio with CLOCK-Pro's on the site. Both spare what is hot from a scan, which the tests check.

## Measured

By itself it took a page from 60 µs to 36, and a feed from 115 to 52 (`scripts/fills`, whole reads). One row gained nothing that we could see: its three lookups depended on each other.

**A wrong guess:** that prefetches cost nothing. Over half of the samples in `Cache::prefetch` are on the instruction itself, about 40 ns for each key. We take that for the walk of two sets of page tables, of which few can be under way at once.

Entries did not get smaller. Their weight is now their real size, with 64 bytes for the tables, where 200 in all was assumed.

## Not built: whole tables on every worker

The plan was to keep small tables whole, so that an absent row would need no upquery. Replicas now keep the parts of indexes that are being read resident, which makes that upquery cheap. A small table's rows are each fetched once by a worker and then stay hot.
And one cell for a whole table would end every answer that used it whenever any row changed.
