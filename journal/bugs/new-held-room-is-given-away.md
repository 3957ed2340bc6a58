# A store gave away the room that it held, at each flush

**Status:** fixed

**How it showed.** `a_disk_that_another_program_fills_after_a_write_is_freed_by_deleting_rows` failed now and then, with a store that could never flush again.
Run eight at a time, it hung in 6 of 12 runs. In just those, the other program's file had reached 93 or 94 MiB, and in the rest 77.

**Cause.** The store keeps a nameless file as large as its next flush and its reserve, so that no other program can take that room. Once less than twice as much was free, every flush
and compaction released all of it as it began, needed or not, and it was taken back only at the next upkeep. A program that filled the disk in between got everything.

**Fix.** A job is lent only what it lacks: a flush one memtable, and a compaction the size of its inputs. Half of the file is kept until a write or a compaction has really failed.

**Test.** `a_flush_that_fits_is_not_given_the_room_that_the_store_holds` in `crates/store-rocks/tests/full_disk.rs`. The test above is unchanged.
