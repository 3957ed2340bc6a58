# K25 A log that is forced past most workers refuses migrations for up to an hour

**Status:** a stated limit. It is now the plain rule that [a migration needs half of the workers](../half-of-the-workers.md), and `weir forget` ends the wait.

**Found by** a review of that fix. DDL, settings, `TRUNCATE` and a staged `COPY` get `57P03` until half of the workers are back, or for an hour. Other reads and writes go on.

**Cause.** The silent workers may be serving under a raised staleness bound, and no such read may miss a completed migration.

**Why it cannot be fixed.** Take workers A, B and C, and three runs in which the voters go down at time T.

1. A and B have died. The voters restart, and are forced past them.
2. C had been excused, and is silent. The voters stay down. A and B must serve for an hour.
3. C had been excused. The voters and C return on snapshots from before that, out of reach of A and B, and are forced past them.

The voters and C see the same in runs 1 and 3, and A and B see the same in runs 2 and 3. So a migration that completes within the hour in run 1 does so in run 3, where A and B then miss it.
The wait can be shortened only by shortening the time for which a raised bound serves. Empty workers at the addresses of A and B end it at once, since they show that this is not run 3.

**Test.** `with_most_away_news_waits_for_an_hour_or_until_enough_are_forgotten`, in `crates/cluster/tests/controller/news_quorum.rs`.
