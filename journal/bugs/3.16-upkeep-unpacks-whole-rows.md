# 3.16 The upkeep of a view took a worker, or the leader, to several times its memory

**Status:** fixed

**How it showed.** An insert of 1,500 rows of three integers took a worker of 256 MiB to 860 MiB. Each referred to a row with a long array that the
view never read. Deriving a write of 20 MB again took a voter to 576 MiB.

**Cause.** `dataflow` unpacked every column of every row and held them all, and only their packed size was counted.

**Fix.** It unpacks only the columns that some stored table reads, counts what it holds, and stops when that exceeds what it was given. A gateway
gives it a part of its free budget and leases what it took. Without room a write suspends the tables, and a build waits. The leader gives it 48 MiB,
and beyond that leaves the work to the gateway.

**Test.** `crates/exec/tests/exec/views.rs`: `upkeep_unpacks_only_the_columns_that_it_reads_and_only_within_its_budget`.

**Cost.** A write whose rows take over 48 MiB in the columns that its views read conflicts, where the leader used to derive it again.
