# A top-k over a materialized view kept `1.0` for one read and `1.00` for another

**Status:** fixed

**How it showed.** A view took the first row of each group from a view beneath it. Read whole it gave one spelling, and by its key another.

**Cause.** A materialized view's rows are told apart by their values. These are equal, so the index that was read decided.

**Fix.** Unless the values are known to be unique, their text is the last key of the order.

**Test.** `tests/sql/ties.slt`, "A materialized view's rows may differ only in how a value is spelled".

**Cost.** A top-k, a window or an ordered aggregate over such a view writes out each numeric, floating-point, interval and `jsonb` column. A view that ranks such rows as a whole may
need a stored table for that.
