# A dropped partial index blocked its migration, or came back

**Status:** fixed

**Found by** an independent test of migrations. After `DROP INDEX`, a change of the column's type in the same transaction failed on the old `WHERE`, or left a second index.

**Cause.** A dropped index keeps its condition until it is swept, to say how its rows are stored. DDL bound that condition again, as if a user had the index.

**Fix.** All DDL goes by `Index::written_condition`, which a nameless index lacks.

**Test.** The end of `tests/sql/rewrites.slt`.

**Cost.** None. An index that 0.4 left, named like `t_c_auto`, is an ordinary one and can be dropped.
