# Deliveries beside the stream

A backfill or a copy of a shard ends by having RocksDB ingest sorted files. That takes a flush, a sync of each file and one of
the manifest: about fifteen syncs, in which the store applied nothing. With half a second for each, other tables' writes waited 7 s.

| Option | Verdict |
|---|---|
| Fewer files in each delivery | Not built. A delivery of one file still takes about six syncs |
| Deliver at different times on a shard's replicas | Not built. It needs coordination, and does nothing for a cluster of one worker, or with a replica down |
| Ingest beside the stream, and then write again the keys that it wrote meanwhile | Not built. A flush and a crash between those steps leave a stale row for good. RocksDB also stops writes during an ingestion |
| Ingest at the bottom level | Not built. RocksDB then keeps every tombstone |
| Hold the stream's batches in memory during the delivery | Chosen |

The disk gets the same sequence of batches and files as before, so the argument for crashes is unchanged. Reads see the held
batches over a snapshot from before the delivery. They miss only the delivered rows, which nothing reads until their cursors have moved.
The held batches keep every version of a key in one map. A persistent map would copy kilobytes for each retained position.
