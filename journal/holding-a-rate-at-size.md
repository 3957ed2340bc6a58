# Holding a rate through a backfill and a lost worker

## The questions

One machine cannot answer these, since they depend on a real network, on disks, and on data that is far larger than memory.

1. Do 8 workers of 7 cores serve the site at 10M accounts more cheaply than 12 of 5? The better shape is used at full size.
2. On twelve machines at 70% of their peak, does any request fail when a worker is lost? What do a backfill and a rebuild do to the read p99, and how long does the rebuild take?
3. What rate does the full size hold through a backfill, a storm, a lost worker and a killed leader?
