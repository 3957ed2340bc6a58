# A short `UPDATE` took gigabytes while it was parsed

**Status:** fixed

**How it showed.** `UPDATE t SET (a, a, ...) = (1, 1, ...)`, of 160 KB, took a worker past 2 GiB in four seconds, and could not be cancelled. It needs no grant.
Such assignments within each other double at each level, so 1 KB is enough.

**Cause.** PostgreSQL's parser shares the right side among the columns, and the tree that Weir is handed has a copy for each. The guess of a text's memory did not know that.
It also had its own idea of the words: a quote in a comment hid the rest of the text from it, and anything after `INSERT ... VALUES` counted as rows that are parsed in batches.

**Fix.** The guess reads the text as the scanner will, counts each copy, and counts as cheap only the rows that will be batched. Copies of over 256 MiB are refused on any worker.

**Test.** `crates/weir/tests/limits.rs`: `what_the_parser_would_make_of_a_text_is_counted_before_it_is_parsed`, and the tests in `crates/sql/src/footprint.rs`.

**Cost.** One more pass over each text that is parsed. One assignment can name about 400 columns, and fewer on a small worker.
