# Voters with empty disks never went on if one worker's was empty too

**Status:** fixed

**How it showed.** Every node ran, and the other workers had every row. `weir status` said to run `weir init`.

**Cause.** Blank voters wait for all the members, but counted only those that had a folder.

**Fix.** It is enough that as many workers speak as there are members, and that most of the members have their folders.

**Test.** `crates/log/tests/simulation/rollback.rs`: `a_worker_that_has_lost_its_disk_too_does_not_keep_the_log_from_going_on`.
