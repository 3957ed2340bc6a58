# 5.3 A returning worker never caught up while a bulk insert went on

**Status:** fixed

**How it showed.** A worker that had been away for 20 s was still down 70 s after its return.

**Cause.** Writers were admitted at the full speed of the other workers, which left an equal one nothing to gain with.

**Fix.** While a member reports but is down and behind, writers get half the rate at which it applies (`log/src/voter/headroom.rs`). One that is stuck, or has less than a quarter
of the writers' speed, is not waited for.

**Test.** `log/src/voter/admission.rs`, `a_worker_that_returns_catches_up_even_under_a_new_leader` and `a_worker_that_is_stuck_or_crawls_or_keeps_up_is_left_no_headroom`.

**Cost.** Bulk writes run at about half speed meanwhile, and at an eighth beside the slowest worker that counts. Any write may then wait up to 3 s behind a large one.
A load of under 4 MB of work a second is never slowed.
A worker that keeps a third of the others' speed goes down and up again in turn, and bulk writes swing between a quarter of their speed and all of it.
