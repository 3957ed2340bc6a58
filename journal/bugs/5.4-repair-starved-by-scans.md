# 5.4 Scans kept a lost disk from being rebuilt

**Status:** fixed

**How it showed.** With 120 clients scanning, under 100 MB had not been copied in 60 s.

**Cause.** Each page of a copy waited for a thread behind every scan in the queue. So did those of backfills, checks and builds.

**Fix.** Background work has threads of its own, one for every four that all reads share (`store/src/admission.rs`). It still yields to clients by resting.

**Test.** `store/src/admission.rs`, `background_work_goes_on_however_many_clients_wait`.

**Cost.** Clients' scans have less of the processor while such work goes on.
