# A crowd on a cold view with a `max` was never served, and the workers stayed busy after it had left

**Status:** fixed

**Found by** an independent test of overload.

**How it showed.** A hundred readers asked for pages of ten heavy groups with `max(at)`, beside 60 writes a second. 3 reads of 300 were answered in 10 s each. Heavy keys were still being computed minutes after the last reader had left, and another view got `57P03`. With `sum` the view was warm in seconds.

**Cause.** When a change takes a value from a `max`, the follower looks up the whole group, in case that was the greatest. It did so for any key that passed the filter, and that includes an open hole: a key that is being computed just then.
So the follower computed the heavy key once more, at its own older position, since a `max` cannot be taken back in time. It fell behind and was evicted with all its cells, and the fills began again.

**Fix.** Only a cell that goes back to the start of the flow has its group looked up (`Kept::holds`). A first attempt also looked up for cells that were filled later, and the workers still stayed busy. Any other key takes the difference, as for a sum, and fails only if its own extreme has really gone. The same load then computed 400 keys 401 times (one run, a development build).

**Cost.** A key whose extreme is removed while it is being computed is computed again, where before that was done by the follower.

**Test.** `a_group_that_is_being_computed_is_not_computed_again_for_its_maximum` in `crates/dataflow/src/operators/tests/mod.rs`.
