"""Trials of MERGE, of deferred keys, of domains, of temporary tables and of the locks that a rollback releases."""

import threading
import time
from typing import ClassVar

from locks import BEGINS, READ_COMMITTED, Crowd
from trials import Trial


class Merger(Crowd):
    FORMS: ClassVar = {"merged-increments": 1, "released-lock": 1, "deferred-keys": 1}

    def merged_increments(self) -> None:
        """Each MERGE adds one to two rows, whichever of them it has to insert. Only its own row lock orders it."""
        self.create("CREATE TABLE {t} (id int PRIMARY KEY, n int); CREATE MATERIALIZED VIEW {t}_sum AS SELECT sum(n) AS n FROM {t}",
                    "INSERT INTO {t} VALUES (0, 0)")
        events = []

        def merge(client: Trial) -> None:
            for _ in range(8):
                sql = self.spell(f"MERGE INTO {{t}} USING (VALUES (0), ({client.rng.randint(1, 6)})) s (k) ON id = k "
                                 "WHEN MATCHED THEN UPDATE SET n = n + 1 WHEN NOT MATCHED THEN INSERT VALUES (k, 1)")
                statements = client.rng.choice([[sql], [READ_COMMITTED, sql, "SELECT pg_sleep(0.03)", "COMMIT"]])
                events.append(client.send(*statements, expected=["23505"], blame=86))  # As in PostgreSQL, two may insert one key.

        self.together(merge, merge, merge)
        seen = self.look(self.spell("SELECT n, (SELECT n FROM {t}_sum) FROM {t} WHERE id = 0"))
        self.account(86, events, seen, *([[n, 2 * n]] for n in range(len(events) + 1)))

    def deferred_keys(self) -> None:
        """Rivals move rows among a few places. Two may share one within a transaction, but never after it."""
        nulls, timing = self.rng.choice(["", "NULLS NOT DISTINCT"]), self.rng.choice(["IMMEDIATE", "DEFERRED"])
        constraint = f"UNIQUE {nulls} DEFERRABLE INITIALLY {timing}"
        self.create(f"CREATE TABLE {{t}} (id int PRIMARY KEY, place int {constraint})", "INSERT INTO {t} VALUES (0, 0), (1, 1), (2, 2)")
        shared, broken = self.spell(f"SELECT place FROM {{t}} GROUP BY place HAVING count({'*' if nulls else 'place'}) > 1"), []

        def work(client: Trial) -> None:
            for _ in range(8):
                moves = [self.spell(f"UPDATE {{t}} SET place = nullif({client.rng.randrange(5)}, 4) WHERE id = {client.rng.randrange(3)}")
                         for _ in range(2)]
                statements = client.rng.choice([moves[:1], *([begin, *moves, "SELECT pg_sleep(0.03)", "COMMIT"] for begin in BEGINS)])
                client.send(*statements, expected=["23505", "40P01", *["40001"] * (statements[0] == "BEGIN")], blame=94)
                broken.extend(client.look(shared))

        self.together(work, work, work)
        self.observe(94, f"the places that two rows share, though they are {constraint}", broken, [])

    def released_lock(self) -> None:
        """A migration need not wait for a write that has been undone, and the block must then go by its constraint."""
        self.create("CREATE TABLE {t} (id int PRIMARY KEY); CREATE TABLE {u} (id int)", "INSERT INTO {t} VALUES (1)")
        value, added = self.rng.choice([-2, 2]), "7"  # A fault may end the block before the column is asked for.
        with self.trying(f"a write that is undone [a check] an insert of {value}", block=True, expected=["23514"] * (value < 0), blame=89) as event:
            for sql in (READ_COMMITTED, "INSERT INTO {u} VALUES (1)", "SAVEPOINT s", "INSERT INTO {t} VALUES (-1)", "ROLLBACK TO s"):
                self.execute(self.spell(sql))
            self.peer().migrate(self.spell("ALTER TABLE {t} ADD CHECK (id > 0), ADD n int DEFAULT 7"))
            added = "n"
            self.execute(self.spell(f"INSERT INTO {{t}} VALUES ({value})"))
            self.execute("COMMIT")
        seen = self.look(self.spell(f"SELECT id, {added}, (SELECT count(*) FROM {{u}}) FROM {{t}} ORDER BY id"))
        self.account(89, [event], seen, [[1, 7, 0]], [[1, 7, 1], [2, 7, 1]])


class Modeller(Crowd):
    FORMS: ClassVar = {"altered-domain": 1, "temporary-table": 1}

    def altered_domain(self) -> None:
        """A constraint is added beside writes to two tables, of which one may break it. Both must not succeed."""
        self.migrate(self.spell("CREATE DOMAIN {t}_d AS int"))
        self.create("CREATE TABLE {t} (id serial PRIMARY KEY, n {t}_d); CREATE TABLE {u} (n {t}_d)",
                    "INSERT INTO {t} (n) SELECT 1 FROM generate_series(1, 1000)")
        change, bad = self.rng.choice([("ADD CHECK (VALUE > 0)", "-1"), ("SET NOT NULL", "NULL")])
        events, altered, over, refusals = [], [], threading.Event(), ["23502", "23514"]

        def alter(client: Trial) -> None:
            try:
                time.sleep(0.3)
                sql = self.spell(f"ALTER DOMAIN {{t}}_d {change}")
                altered.append(client.send(*client.rng.choice([[sql], ["BEGIN", sql, "COMMIT"]]), kind="migration", expected=refusals, blame=87))
            finally:
                over.set()

        def insert(client: Trial, value: str) -> dict:
            sql = self.spell(f"INSERT INTO {client.rng.choice(['{t}', '{u}'])} (n) VALUES ({value})")
            statements = client.rng.choice([[sql], [client.rng.choice(BEGINS), sql, "SELECT pg_sleep(0.1)", "COMMIT"]])
            return client.send(*statements, expected=refusals * (value == bad), blame=87)

        def write(client: Trial) -> None:
            while not events or not over.wait(0.05):
                events.append(insert(client, "2"))

        def spoil(client: Trial) -> None:
            time.sleep(0.2 + client.rng.random() * 0.4)
            insert(client, bad)

        self.together(alter, write, spoil)
        [[good, broken]] = self.look(self.spell("SELECT count(*) FILTER (WHERE n = 2), count(*) FILTER (WHERE coalesce(n, -1) < 0) "
                                                "FROM (SELECT n FROM {t} UNION ALL TABLE {u}) t"))
        self.account(87, events, good, *range(len(events) + 1))
        self.observe(87, f"whether a row breaks {altered[0]['sql']}, which succeeded", altered[0]["code"] is None and broken > 0, False)
        self.migrate(self.spell("DROP TABLE {t}, {u}; DROP DOMAIN {t}_d"))

    def temporary_table(self) -> None:
        """Two sessions each hide a lasting table behind one of their own. Whatever fails, none may see or write another's."""
        self.create("CREATE TABLE {t} (id int PRIMARY KEY, n int)", "INSERT INTO {t} VALUES (1, 0)")
        read, firsts = self.spell("SELECT n FROM {t} WHERE id = 1"), [100, 200]

        def work(client: Trial) -> None:
            first, seen = firsts.pop(), []
            with client.trying("a temporary table, its writes and its reads", blame=88):
                seen += client.connection.execute(read, prepare=True).fetchall()
                client.execute(self.spell("CREATE TEMPORARY TABLE {t} (id int PRIMARY KEY, n int)"))
                client.execute(self.spell(f"INSERT INTO {{t}} VALUES (1, {first})"))
                for _ in range(5):
                    seen += client.connection.execute(read, prepare=True).fetchall()
                    time.sleep(client.rng.random())  # For a fault or a backup to begin in.
                    client.execute(self.spell("UPDATE {t} SET n = n + 1"))
                if client.rng.random() < 0.5:
                    client.execute("DISCARD TEMP")
                    seen += client.connection.execute(read, prepare=True).fetchall()
            self.observe(88, "what a session read by one name", seen, [[n] for n in (0, *range(first, first + 5), 0)][:len(seen)])

        self.together(work, work)
        self.observe(88, "the lasting table", self.look(read), [[0]])


CLIENTS = [Merger, Modeller]
