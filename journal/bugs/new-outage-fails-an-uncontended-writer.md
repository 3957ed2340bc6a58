# A block with no rival got `40001` just after an outage of its shards

**Status:** no longer shows. Its seed has passed since locks replaced the carrying of transactions over migrations, and the simulator's clients changed with them. So it may only have moved to another seed.

**How it showed.** Of seeds 130000 to 130999 at `01dc8b2`, 999 passed. In seed 130997 a block was open across a new foreign key, while a zone was lost and six workers were cut off. It got `40001`, with the detail that a shard's replicas were down. Nothing was lost.

**Cause.** It is not known. The checker lets an outage excuse that error only if a second block on the same worker fails or is held up too, and that one was not. So either the block gave up too soon, or the excuse is too narrow.
The seed passes at `7e533e2`, where its run takes another course.

**Fix.** None has been tried.
