# A write of 5 s was run ten times before its rivals were held back

**Status:** fixed

**How it showed.** In simulated seed 70353, an update of 200 rows by an index took 5.3 s a run. It lost nine times, and had no answer after 50 s in a healthy cluster.

**Cause.** A write that reads few keys asked for precedence after eight losses, however long each had taken. Only a run of over 6 s asked at once. So a write of 8 s ended in 16 s, and one of 5 s in 50 s.

**Fix.** The rule for long runs now counts all of them: a write asks with the run that brings their time past 6 s, reckoned by the length of the latest (`plead` in `worker/src/losses.rs`). Nothing changes for runs of under 0.75 s.

**Test.** The simulator's scene `slow-write-by-keys`. Without the fix a write of 4 s takes 42 s, and with it 13 s.

**Cost.** The rivals of such a write wait for one run of it in some cases where it would soon have won by luck. The limits on that wait are the same.
