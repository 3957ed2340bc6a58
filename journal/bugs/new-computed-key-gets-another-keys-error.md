# A read whose key is a costly expression gets another key's error

**Status:** open

**Found by** an independent comparison of grouped views with PostgreSQL. Release 0.3 does the same.

**How it showed.** A view's filter divided by zero for a row of the key `'b'`. A read of `WHERE s = repeat('z', 1100)` got `22012`. The same key as a literal was answered, and so was `repeat('a', 1)`.

**Likely cause.** The expression is not folded when the read is planned, so its test stays above the view's filter, which then meets every row.

**Test.** The expected failure is `tests/known-bugs/computed_key_gets_another_keys_error.py`.
