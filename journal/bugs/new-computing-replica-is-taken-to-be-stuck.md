# A read got `57P03` while its replica computed wide entries of an index

**Status:** fixed

**Found by** a test of memory that failed on a busy machine.

**How it showed.** The first read after a small `INSERT` beneath `max(repeat(title, 20000))` got "no replica of a shard is answering". It did so every time if the nodes shared one core with two busy loops.

**Cause.** A read waits for a replica only while that is within the time that its entry's size allows. An entry does not tell what its computed indexes take.

**Fix.** The writer puts that time off with each row that it computes, and for each byte that it makes (`History::go_on_applying`).

**Cost.** A look at the clock for each row of a computed index.

**Test.** `a_writer_that_is_computing_an_index_is_not_taken_to_be_stuck` in `crates/store/src/writer/tests.rs`.
