# A crowd on a cold view with a `max` was never served, and the workers stayed busy after it had left

**Status:** fixed

**Found by** an independent test of overload.

**How it showed.** A hundred readers asked for pages of ten heavy groups with `max(at)`, beside 60 writes a second. 3 reads of 300 were answered in 10 s each. Heavy keys were still being computed minutes after the last reader had left, and another view got `57P03`. With `sum` the view was warm in seconds.

**Cause.** When a change takes a value from a `max`, the follower looks up the whole group, in case that was the greatest. It did so for any key that passed the filter, and that includes an open hole: a key that is being computed just then.
So the follower computed the heavy key once more, at its own older position, since a `max` cannot be taken back in time. It fell behind and was evicted with all its cells, and the fills began again.

**Fix.** A change that adds a value which outdoes the one that it removes cannot lose the extreme, so it is passed on as a difference, with no lookup. That is the usual change to a latest time beneath a join.

An earlier attempt looked up only for cells that went back to the start of the flow, and gave open holes every difference. That ended this storm too. But an independent test showed that the minimum of a queue was then never cached, since each fill lost its extreme: 179 ms for a read, from 0.7. It was undone.

A change that only removes a value still took the lookup, so with deletes among the writes 15 reads of 304 were answered. Now both attempts hold together. A key with no cell that goes back to the start of the flow gets the difference, unless a difference has already cost it its extreme (`Kept::wants_next_extreme`).
So a queue's minimum is lost in its first fill, and cached by its second. The finder's script had 20 of 320 reads answered before, and all of 5,724 after, in one run each.

The first finder also saw the storm once with `count(DISTINCT)`. That has not been seen again, or explained.

**Cost.** One more fill for a key whose extreme is deleted while it is first computed.

**Test.** `a_group_is_not_looked_up_for_a_maximum_that_is_replaced_by_a_greater` in `crates/dataflow/src/operators/tests/mod.rs`. For deletes, `the_cold_keys_of_a_maximum_are_computed_about_once_beside_deletes` in `crates/weir/tests/heavy_keys.rs`.
