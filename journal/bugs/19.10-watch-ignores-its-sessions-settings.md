# A watch ignored its session's `IntervalStyle` and staleness bound

**Status:** fixed

**Found by** independent tests of the drivers and of watches. It printed intervals in the usual style, and ended by the cluster's bound while its session still read.

**Cause.** A shape was shared without regard to either setting, and its encoder was given only the time zone.

**Fix.** Both are part of a shape.

**Cost.** Sessions that differ in them share no computation.

**Test.** `a_watch_goes_by_its_sessions_bound_and_style_of_intervals` in `crates/weir/tests/sessions/watches.rs`.
