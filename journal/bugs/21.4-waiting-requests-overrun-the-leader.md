# Requests that waited for locks took the leader past its memory

**Status:** fixed

**Found by** an independent test of crowds.

**How it showed.** 150 statements each wanted 16,000 rows, and waited for the first. When its holder committed, the leader granted 2.4 million locks in one step, and went to three times its `--memory`.

**Cause.** A request was compared only with the locks that were held when it came. One that waited held none, and took the rest later with no check.

**Fix.** A request is charged for all its locks from its arrival to its outcome, also while it is postponed. One that does not fit is refused, so its statement locks the table. The reads of a waiting request are charged too, and are replaced by their tables if they do not fit. Calls that wait for the leader have a bound in bytes.

**Test.** `requests_that_wait_count_against_the_memory_for_locks`, in `commit/src/tests/crowds.rs`. In the first case the voters now peak at 64 MiB of 256.

**Cost.** Large statements lock whole tables sooner while others wait. One whose reads were replaced may be run again for nothing.
