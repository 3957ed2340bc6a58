# Backups in a bucket, and one table from them

**Problem.** A backup could only go to a local folder, as plain text, and be restored whole into a new cluster. So it needed a disk as large as the data, and was little help after a `DELETE` with no `WHERE`.

## Options, all argued

| Question | Options | Chosen, and why |
|---|---|---|
| Local folders | Through `object_store` too. Or our own code, behind one trait with the bucket | Our own. A folder's files are synced and private, and its manifest appears by a synced rename |
| Compression | lz4, which the build has. Or zstd | zstd at level 1. It also packs hex and digits, which lz4 cannot, and `zstd -dc` reads the files |
| What the checksum covers | The rows, or the file | The file. A flipped bit in a frame's header can leave the rows as they were, and every byte is to be under a checksum |
| Two backups to one prefix | A conditional put. Or a random word in the names of parts | The word. Not every store has conditional puts, and one whose reply is lost cannot be repeated. Without either, a late rival would overwrite the parts of a backup that had succeeded |
| Reading | One request for a file. Or ranges | Ranges of 8 MiB, three at a time. A load can take its rows more slowly than a request may last, and a range is repeated by itself |
| The schema of one table | Print it from the backup. Or have the table exist | Exist, as for `pg_restore --data-only`. Its types, functions and parents belong to the live cluster, and `LIKE` makes a copy in one line |
| A table that has rows | Merge, or refuse | Refuse. Only the operator knows which version of a row should win, and can say so in SQL |

A backup of a cluster that is still in format 3 is not compressed, since release 0.3 must be able to restore it.

The library's HTTP client brings ICU for international host names, which would be 20 more crates. `Cargo.lock` holds `idna_adapter` at the version without it.

## Not built

There is no archive of the log, so no restore to a chosen time. A backup holds rows and a schema, and a log's entries name the ids of indexes, which a restore gives anew. The rows of a staged write are not in the log at all.
So a replay needs either a restore that keeps those ids, or entries turned back into rows, and the stores must send staged rows to the archive before they publish them.

**Tests.** `crates/weir/tests/backups/buckets.rs`, against MinIO. One kills it in the middle of an upload.
