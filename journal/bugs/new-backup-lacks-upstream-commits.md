# A backup lacked commits of the upstream, and did not say so

**Status:** fixed

**Found by** an independent check of clients' records against the promises.

**How it showed.** With the link to the upstream cut, every read got `57P03`, but `weir backup` succeeded. It restored 1 row of 100 that had been committed 5 s before it began.

**Cause.** A backup asked only whether each followed table was readable, and never how fresh it was.

**Fix.** It takes its snapshot once every subscription has applied all that a probe saw after the backup began. If none of that comes for 30 s it goes on, since Weir may by then have the only copy, but warns and exits with 1 unless `--allow-partial` is given.

**Cost.** A backup of a following cluster begins a few hundred milliseconds later.

**Test.** `a_backup_has_the_upstreams_commits_or_says_that_it_may_not` in `crates/weir/tests/upstream/failures.rs`.
