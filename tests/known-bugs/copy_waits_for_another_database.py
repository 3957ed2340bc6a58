"""A followed table that must be copied again is unreadable while any transaction that has written is open, in any database of the server."""
import time

import psycopg
from lab import Postgres, attempt, eventually, main, run

RACE = "Weir must have begun the copy before the table is read."


def attack(cluster):
    with Postgres() as postgres:
        upstream, weir = postgres.connect(), cluster.connect()
        run(upstream, "CREATE TABLE flags (id int PRIMARY KEY)", "INSERT INTO flags VALUES (1)", "CREATE DATABASE other")
        run(weir, f"CREATE SUBSCRIPTION s CONNECTION '{postgres.url}' PUBLICATION p WITH (manage_publication)", "SET statement_timeout = '3s'")
        if not eventually(lambda: not attempt(weir, "SELECT * FROM flags"), 30):
            return
        with psycopg.connect(postgres.url, dbname="other", autocommit=True) as other:
            run(other, "CREATE TABLE scratch (id int)", "BEGIN", "INSERT INTO scratch VALUES (1)")
            run(upstream, "VACUUM FULL flags")
            time.sleep(5)
            if not eventually(lambda: not attempt(weir, "SELECT * FROM flags"), 10):
                yield "a table of one row has been unreadable for 10 s"


main(attack, workers=1)
