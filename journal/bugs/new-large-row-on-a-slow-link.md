# On a slow link, a shard with a large row could never be copied

**Status:** fixed

**How it showed.** With a row of 40 MiB and a link of 90 Mbit/s, a lost disk's shard stayed a replica short, and the link stayed full.

**Cause.** Each call had a fixed time, three seconds for a page of a copy. The page was given up while it arrived, and asked for again. The same held of
backfills, staged rows, the stream and the voters' copies of the log, at lower speeds. And a worker that had no replica of the row could not read it, or back it up.

**Fix.** A call's time does not run while a frame of over 1 MiB is on its way over its connection, for up to ten minutes. A read waits likewise while one is arriving. A dead peer is still noticed by its silence.

**Test.** `crates/net/tests/calls.rs`: `a_call_is_given_the_time_that_large_frames_take`. `crates/store/tests/cluster/main.rs`: `a_read_waits_for_a_large_page_on_a_slow_link`.

**Cost.** The protocol has changed: a node that is receiving a large request says how long that has taken.
