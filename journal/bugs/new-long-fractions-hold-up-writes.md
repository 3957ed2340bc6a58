# Indexed numbers with long fractions hold up other writes for seconds

**Status:** open

**How it showed.** One insert of 9,000 indexed numbers with 4,800 digits after the point, 18 MB in all, held up other writes for 2 s on a busy machine. As much text did for 0.3 s. Nothing is lost or wrong.

**Cause.** A key spells a fraction in decimal, at the leader and at each replica. The [limit on that](new-long-numbers-in-later-indexes.md) counts only numbers of over about 5,000 digits, since PostgreSQL indexes shorter ones.

**Fix.** None yet. Whole parts are kept in binary, but a decimal fraction has no finite binary form that is the same at every scale. A fraction in binary pieces of a fixed number of digits
would still take divisions, and so time with the square of its length. Left to try: make each key once, at the gateway, and send it with its row.

**Test.** Expected to fail: `tests/known-bugs/long_fractions_hold_up_writes.py`.
