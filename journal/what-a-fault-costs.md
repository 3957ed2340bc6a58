# What a fault costs

**Partly superseded** by [warming a worker](warming-a-worker.md). Whole views are no longer built after a crash.

**Problem.** `make bench-faults` showed no errors, but a crash was felt for 1.6 to 3.3 s, a slow worker cost the others 2.3 to 3.9 times their
read p99, restarts in turn took it to 1.4 to 2.5 s, and a rebuild took write p99 to 3 to 32 times normal. Each figure below is one run of that
benchmark. [The past runs](past-audits.md#how-long-faults-hold-clients-up) list them all, with one that went badly.

## A crash starts no builds

A worker was called down after 1.5 s, and at that moment the third replica of each of its shards began to build every whole view, just when the
survivors had its clients too. Now a worker keeps its part until it is given up, as it keeps its shards. Another replica stands in only if no keeper
is up. **The cost is put off, not removed:** if the worker stays away the builds come a minute later, and until then a second failure can stall a view.
Keeping three copies would avoid both, for half as much work again at all times. That was argued, not measured.

## Nobody waits for a probe

[A laggard](a-slow-worker.md) still got one real call in 100 ms from every peer, and each held up a pipeline. It now gets copies of calls, which nobody
waits for, and a dead home's keys go to its successor rather than being filled at every gateway. With both (`25addfd`) a slow worker took read p99 from
3.6 to 4.2 ms. The gate and the whole views, which had been the suspects, were not changed.

## A worker comes back warm

*A wrong guess.* We blamed whole views left with no copy, and had a worker build its part before it is called up. Read p99 was still 1,794 ms. It grew with
each restart and went on growing while only voters were restarted, so it was a queue: the cluster could no longer carry 70% of its peak. Every cache had been
emptied, and the clients never return to a worker, so the last to restart had no connections and the first had twice its share.

A starting worker now fills the keys that its peers are using, for 6 s at most (`1a8c847`). Read p99 over the restarts fell to 46 ms, and they took 66 s
instead of 27. That is still eight times normal, with a peak of 20 to 90 ms as each worker stops. The load's pool was left as it is.

## Copies yield

The scene's calm seconds had a read p99 of 230 ms even once compactions had ended; the likely cause is views emptied by loading. It now finds the peak
again, which fills them. Copies take their share from the backfills' throttle, and 8 MB/s at least. A rebuild takes 10 to 12 s instead of 5, and write p99 is 1.8
times normal. An unpaced rebuild was not measured in the corrected scene, so how much is owed to pacing is not known. Ingesting sorted files was not tried.
At most one worker in four repairs at a time, or 32 copies, so a lost zone of a large cluster is copied gradually.
