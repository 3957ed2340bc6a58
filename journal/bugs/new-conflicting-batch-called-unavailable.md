# A batch that cannot be run again after a conflict gets `57P03` in a healthy cluster

**Status:** open

**How it showed.** A pipeline read a row, was sent it, and then wrote another after a rival had changed the first. It had no effect and may be retried, but `57P03` is promised only for faults and overload.

**Cause.** A batch that conflicts is run again, unless its client has seen rows that would then differ. `40001` is promised only for explicit transactions, so neither code fits.

**Fix.** None has been tried yet. Such a batch could be given `40001`, as PostgreSQL does when it is serializable, or take precedence before its first rows are sent.

**Test.** Expected to fail: `tests/known-bugs/conflicting_batch_called_unavailable.py`.
