# `DROP` frees nothing on a disk that another program has kept full

**Status:** open

**Found by** an independent test of full disks.

**How it showed.** Another program took the workers' free space for 20 s. `DROP TABLE` of most of the store was acknowledged. Two minutes later no space was free, and reads of another table got `57P03`.

**Cause.** The first failed flush releases the whole ballast, and the other program takes it. The next flush fails for good, and the store's writer waits for room before it comes to the `DROP`.

**Fix.** None has been tried.

**Test.** `tests/known-bugs/drop_frees_nothing_on_a_full_disk.py`, which is expected to fail.
