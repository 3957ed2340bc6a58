# Garbling the inputs

The client protocol, the node protocol, SQL and the disk formats had tests of chosen bad inputs, and had never been searched.
`make fuzz-inputs` now does that, with libFuzzer and guidance by coverage, on stable Rust and without a sanitizer.

## How it is built

**Only our own crates are instrumented**, through Cargo's workspace wrapper. Cargo gives what it builds other names, so the ordinary build is
untouched and RocksDB is not compiled a second time, as it would be in a target folder of its own. The price is that RocksDB and PostgreSQL's parser
are searched blind. Generic code, such as postcard's, is compiled into our crates and is seen.

**Whole nodes, on one thread.** Clients' bytes and SQL go to a real voter and worker over pipes, so sessions, migrations and views are searched too.
A cluster is kept until an input writes to its log, and is then started again from a copy of its disks. So a file alone repeats a failure, at the cost of
speed: hundreds of inputs a second, where a bare parser would take many thousands (argued, not measured).
The clock gains a millisecond for each turn of the scheduler. A paused clock that moves only when all tasks wait would never cancel an endless query.

**Lengths and checksums are left out of most inputs**, and are added afterwards. SQL is mutated mostly by tokens and phrases. Its 2,181 seeds are the
logic tests, the binder's and executor's scripts, the 300 views, and a call of each function. The node protocol's seeds are recorded from a cluster of
three voters and five workers. That run uses 19 of the 36 methods; the others start from zeros.

**Damaged disks have an oracle.** After flips, overwrites, misplaced blocks, cuts and lost files, what opens must hold a state that was once written.
Packed rows have no checksum of their own, and still panic on nonsense: they are tested behind the checksums of the log and of RocksDB.

Two mistakes cost time. libFuzzer's default schedule took 43% and 98% of the processor for SQL and for clients, in choosing among inputs, so it is off.
And nodes that were dropped before their listener had run were never freed, which looked like a leak of the log.

## What was found

| By | What | Now |
|---|---|---|
| disk, in its seeds | RocksDB reads a manifest for ever if a record's type has become that of a recycled log. One flipped bit can do it. | The records are walked first, and the store is set aside and rebuilt. |
| disk | A record with a right checksum that does not follow the last one panicked the voter at its start. | It is reported as damage, with the remedy. |
| node | A worker that had joined no cluster panicked on malformed staged rows from another. | Rows for an unknown load are not looked into. |
| reading | Decoding nested values or plans could overflow the stack, and reserved memory at every level. | `weir_types::decode` bounds both. |
| by hand | `SELECT repeat('x', 5000000 + g) FROM generate_series(1, 300) g` held 1.5 GB on a worker of 64 MiB: a batch was bounded in rows alone. | A computed batch ends after 4 MiB. |
| by hand | One row of forty values of 60 MB took over 3 GB. | A row and its operands may take 128 MiB. |
| reading | The same went for what the store, a view's leaf, a summary's scan and a page of a view compute from many rows, and for a JSON text of tiny items. | Each counts what it makes, and ends its page, blows its fuse or refuses. |

The decoder was mended before the search began, and inputs of 8 KiB could not have overflowed it. The search missed the last three: nothing guides it towards taking memory.
So a clean run says little about memory. A row's limit is fixed, not drawn from a budget, because a view must give the same error on every worker, and again when
the row is retracted. The price is that a small worker can pass `--memory` by one row for each thread.
Refusing to fold large results was considered and not built: rows that now share one constant would each get a copy.

The stack is bounded by looking at its address as each byte is read, since counting levels takes a wrapper around all of serde's visitors.

## The last run

Thirty minutes each, side by side, on a machine with a load of about 200 on 32 cores. The corpora came from about ten minutes of earlier searches.
The code was that of 646f532 before it was rebased over other work, with the five fixes above.

| Target | Inputs | Edges reached | Peak memory | Failures |
|---|---|---|---|---|
| client | 236,099 | 54,151 | 99 MB | none |
| node | 5,716,610 | 35,200 | 125 MB | none |
| sql | 290,253 | 99,765 | 147 MB | none |
| disk | 2,234,443 | 36,593 | 98 MB | none |

No input took a second. The program has 583,282 edges, which count each copy of generic code, so these are no share of the source.
The client's and SQL's coverage was still growing at the end. The script for the executor's tests then lacked most of its tables, which a test of
the seeds showed; that was mended, and at 0a0f134 each target ran for 90 seconds more (SQL from its new seeds), also without a failure.

Not searched: TLS, HTTP, the schema's image inside a backup, the folder's own small files, and SQL on more than one worker.

A run of 15 minutes on a busy machine, at `18f3b3a`:

| Target | Inputs | Edges reached | Peak memory | Failures |
|---|---|---|---|---|
| client | 155,980 | 65,954 | 119 MB | none |
| node | 2,523,205 | 40,972 | 139 MB | none |
| sql | 82,768 | 120,844 | 154 MB | none |
| disk | 120,048 | 37,620 | 115 MB | none |
