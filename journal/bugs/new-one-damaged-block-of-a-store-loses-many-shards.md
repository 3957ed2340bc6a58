# One damaged block loses the staged chunks of many shards

**Status:** open

**Found by** an independent test of salvage. Release 0.4 has it too.

**How it shows.** A large `UPDATE` of an indexed column is staged, and one bit is flipped in each replica's chunks before they are applied. In six runs 822 to 8,836 of 15,000 rows lost the update, in up to 19 of 32 shards. With no index, the same bit costs 81 rows. `weir salvage` names the shards, and exits with 3.

**Likely cause,** read and not proved. The bit is in a file that has nothing for the shards before it, so every seek for those lands in the damaged block. `rewrite_part` (`store/src/repair/rewrite.rs`) takes each failed page for a lost chunk, and `past_lost_chunk` drops chunks that are intact in other files.

**A fix to try.** Read each chunk by its key, and give up only those that fail. Nothing has been tried yet.

**Test.** `tests/known-bugs/one_bit_loses_many_shards.py`.
