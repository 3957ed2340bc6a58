# 13.10 After the cutover, sequences started at 1 again or were missing

**Status:** fixed

**Found by** independent tests of following.

**How it showed.** That was so if the role could not read one, if the upstream was down, or if a column held its greatest value.

**Cause.** Sequences were read once, after the point of no return, and a failure was passed over. `RESTART` refused a value past the end.

**Fix.** They are read before the cutover begins, and the log keeps their positions. Each is set to an exact state, so one that is used up stays so.
One that cannot be read goes on after its columns' ids only if their defaults show its values plainly. Otherwise the cutover is refused. Sequences in
schemas without tables come too.

**Cost.** A sequence that is set from its column may give the id of a deleted row again. A warning names it.

**Test.** `crates/weir/tests/upstream/cutover.rs`: `each_sequence_goes_on_from_the_upstreams_though_its_tables_are_locked` and
`it_is_refused_for_what_it_would_lose_until_that_is_given_up`.
