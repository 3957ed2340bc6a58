# 10.9 The next `max` could have another spelling than its query gives

**Status:** fixed

**Found by** an independent test of the dataflow.

**How it showed.** Sixty `citext` tags tied, as `Rust` and `rust`. When a greater one was deleted, a view that grouped by the maximum's text differed from its own query.

**Cause.** Of equal values, `max` chooses by spelling. The next extreme was chosen among the first 16 rows of an index, though the tie went on past them.

**Fix.** If the column's type has spellings, a head is believed only if the tie ends within it. Otherwise the group is computed. So a flow and an upquery always agree, and no count above can drift.

**Cost.** Losing an extreme of such a type, when 16 or more rows tie for the next, costs the rows of its group.

**Test.** The operators' random model has extremes of `0` and `-0`. `every_kept_key_is_exact_at_every_position` fails with the planted bug `CutTieShort`, which is the old behaviour.
