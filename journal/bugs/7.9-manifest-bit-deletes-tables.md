# 7.9 One flipped bit in RocksDB's manifest deleted intact tables

**Status:** fixed

**How it showed.** With one such bit on each of three workers, a row was on no disk any more, and nothing reported damage.

**Cause.** RocksDB takes a record that runs past the end of the file for a torn write. It opens the state before that record, and deletes the tables that this state does not list.
It does the same if the tail is zeroed or cut off.

**Options,** argued:

- *Look for intact records after the bad one.* That misses a tail that is zeroed or cut off.
- *Set aside every store whose manifest ends badly.* One power loss could then take all three replicas out of service.
- *Record the last flushed sequence number, and compare it in a read-only open.* That depends on how RocksDB numbers ingested files, and opens every store twice.
- *Record the manifest's length and checksum after each flush.* We took this one. The argument is at the top of `crates/store-rocks/src/manifest.rs`.

A store whose seal is broken is set aside whole, as `corrupt-N`, and refilled from its peers. [A later fix](new-damaged-manifests-set-every-store-aside.md) first repairs it from a copy.
A seal that cannot be written is logged, and tried again at the next flush: a full disk must still be able to flush the deletion that frees it.

**Test.** `crates/store-rocks/tests/manifest.rs`.

**Cost.** Two more fsyncs for each flush, which no write waits for.
