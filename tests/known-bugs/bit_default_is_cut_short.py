"""The default '101' of a function's bit parameter is cut to its first bit.

With CONTROL=1 the caller passes the same value.
"""
import os

import lab


def attack(cluster):
    given = "'101'" if os.environ.get("CONTROL") else ""
    rows = lab.run(cluster.connect(),
                   "CREATE FUNCTION mask(b bit(3) DEFAULT '101') RETURNS text LANGUAGE sql AS 'SELECT b::text'",
                   f"SELECT mask({given})")
    if rows != [("101",)]:
        yield f"the function got {rows}"


lab.main(attack, workers=1)
