# A second replica could fill its disk while the first was being replaced, and no `DROP` reached either

**Status:** fixed

**How it showed.** By reading the code, after a run of four workers on small disks in which two were out of room at once.

**Cause.** The leader let one serving replica of three run out of room, however many others served. A store that had given up on its full disk no longer served, so writes went on until a second was full too.
The first may be emptied only once the second is sound, and the second gives up only once the first is. Neither could apply a `DROP`, and the log could not be cut. Nothing was lost.

**Fix.** A replica that does not serve counts as one that is behind. So a write must fit on as many serving replicas as make a majority, or on all of them if there are fewer.

**Test.** `crates/log/src/conflict/tests/space.rs`: `no_replica_may_run_out_of_room_while_another_is_being_replaced`.

**Cost.** While one replica of three is being copied anew, a full disk on another refuses writes with `53100`.
