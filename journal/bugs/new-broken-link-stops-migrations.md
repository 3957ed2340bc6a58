# One broken link between two workers stopped builds and checks, in a healthy cluster

**Status:** fixed

**How it showed.** The worker that drives migrations could not reach one other. No view was built, no constraint was added, and a staged `COPY` never returned.

**Cause.** Each shard's part was always given to its first live replica.

**Fix.** It goes to the live replica that has failed this task least often.

**Test.** The simulator's scene `broken-link`.
