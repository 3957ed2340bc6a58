"""Trials of locks, of READ COMMITTED, of a pool's reads, of rewrites and of functions. Most set several connections on tables of their own.

None of these clients would get 40001 from PostgreSQL at READ COMMITTED, and none reads before it locks. So only a fault excuses one.
"""

import threading
import time
from collections.abc import Callable
from typing import ClassVar

from overlaps import Overlap
from trials import Abandoned, Trial

READ_COMMITTED = "BEGIN ISOLATION LEVEL READ COMMITTED"
BEGINS = ["BEGIN", READ_COMMITTED]


class Crowd(Overlap):
    """Plays its forms in turn, so that a short run has them all."""

    def pick(self, weights: dict[str, float]) -> str | None:
        forms = [form for form in weights if self.audit.allows(form)]
        return forms[self.number % len(forms)] if forms else None

    def create(self, tables: str, rows: str) -> None:
        self.migrate(self.spell(tables))
        self.must(self.spell(rows))

    def together(self, *works: Callable[[Trial], object]) -> None:
        """Runs each on a connection of its own."""
        waits = [self.meanwhile(work, self.peer()) for work in works]
        ended = [wait() for wait in waits]  # Every one is waited for.
        if not all(ended):
            raise Abandoned


class Locker(Crowd):
    FORMS: ClassVar = {"locked-increments": 1, "held-lock": 1, "deadlock": 1}
    LOCKS: ClassVar = {  # How each is taken, and how it is tried without waiting. The second gives a row if it gets the lock.
        "SELECT FROM {t} WHERE id = 1 FOR UPDATE": "SELECT 1 FROM {t} WHERE id = 1 FOR KEY SHARE NOWAIT",
        "SELECT FROM {t} WHERE id = 1 FOR NO KEY UPDATE": "SELECT 1 FROM {t} WHERE id = 1 FOR SHARE NOWAIT",
        "UPDATE {t} SET n = n WHERE id = 1": "SELECT 1 FROM {t} WHERE id = 1 FOR UPDATE SKIP LOCKED",
        "LOCK {t} IN EXCLUSIVE MODE": "LOCK {t} IN ROW SHARE MODE NOWAIT; SELECT 1",
        "SELECT pg_advisory_xact_lock(#)": "SELECT 1 WHERE pg_try_advisory_xact_lock(#)",
        "SELECT pg_advisory_lock(#)": "SELECT 1 WHERE pg_try_advisory_xact_lock_shared(#)",
    }

    def spell(self, sql: str) -> str:
        return super().spell(sql).replace("#", str(self.number))

    def create_counters(self) -> None:
        self.create("CREATE TABLE {t} (id int PRIMARY KEY, n int)", "INSERT INTO {t} VALUES (1, 0), (2, 0)")

    def locked_increments(self) -> None:
        """The client does the sum, so only the lock keeps an update from being lost."""
        self.create_counters()
        lock, events = self.spell(self.rng.choice(list(self.LOCKS))), []
        is_of_session = "pg_advisory_lock" in lock

        def increment(client: Trial) -> None:
            for _ in range(8):
                begin = client.rng.choice(BEGINS + [""] * is_of_session)
                opening = [lock, begin] if is_of_session else [begin, lock]
                with client.trying(f"{opening}, a read and a write", block=True, blame=67) as event:
                    for sql in filter(None, opening):
                        client.execute(sql)
                    (n,) = client.execute(self.spell("SELECT n FROM {t} WHERE id = 1")).fetchone()
                    time.sleep(client.rng.choice([0, 0, 0.1]))
                    client.execute(self.spell(f"UPDATE {{t}} SET n = {n + 1} WHERE id = 1"))
                    if begin:
                        client.execute("COMMIT")
                events.append(event)
                if is_of_session and client.send("SELECT pg_advisory_unlock_all()")["code"]:
                    client.disconnect()

        self.together(increment, increment, increment)
        seen = self.look(self.spell("SELECT n FROM {t} WHERE id = 1"))
        self.account(67, events, seen, *([[n]] for n in range(len(events) + 1)))

    def held_lock(self) -> None:
        """A fault may take a lock away. Its holder must then not commit, even if it has written nothing."""
        self.create_counters()
        (lock, probe), rival, tried = map(self.spell, self.rng.choice(list(self.LOCKS.items()))), self.peer(), {}
        with self.trying(f"{lock}, while another sends {probe}", block=True, blame=68) as held:
            self.execute(self.rng.choice(BEGINS))
            self.execute(lock)
            time.sleep(self.rng.random() * 2)  # For a fault to begin in.
            tried = rival.send("BEGIN", *probe.split("; "), expected=["55P03"])
            self.execute("COMMIT")
        self.disconnect()
        self.observe(68, f"whether both succeeded: {held['sql']}", held["code"] is None and bool(tried.get("rows")), False)

    def deadlock(self) -> None:
        self.create_counters()
        rows, events, both_hold = [1, 2], [], threading.Barrier(2, timeout=20)

        def cross(client: Trial) -> None:
            first = rows.pop()
            with client.trying("two UPDATEs, in opposite orders", block=True, expected=["40P01"], blame=69) as event:
                client.execute(client.rng.choice(BEGINS))
                client.execute(self.spell(f"UPDATE {{t}} SET n = n + 1 WHERE id = {first}"))
                try:
                    both_hold.wait()
                except threading.BrokenBarrierError:
                    raise Abandoned from None
                client.execute(self.spell(f"UPDATE {{t}} SET n = n + 1 WHERE id = {3 - first}"))
                client.execute("COMMIT")
            both_hold.abort()
            events.append(event)

        self.together(cross, cross)
        codes = sorted(event["code"] or "success" for event in events)
        self.observe(69, "the outcomes of a deadlock", codes, ["40P01", "success"], calm=min(event["sent"] for event in events))
        self.account(69, events, self.look(self.spell("SELECT n FROM {t}")), *([[n], [n]] for n in range(3)))


class Application(Crowd):
    FORMS: ClassVar = {"skip-locked": 1, "committed-keys": 1, "pooled-read": 1, "read-committed": 1}
    CLAIM = "SELECT id FROM {t} WHERE NOT done ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED"
    KEY_WRITES: ClassVar = [
        "INSERT INTO {{p}} VALUES ({a}, {a}) ON CONFLICT DO NOTHING",
        "DELETE FROM {{p}} WHERE id = {a}",
        "UPDATE {{p}} SET id = {b}, code = {b} WHERE id = {a}",
        "INSERT INTO {{c}} (parent, seat) VALUES ({a}, {b})",
        "INSERT INTO {{c}} (parent, seat) VALUES ({a}, {b}) ON CONFLICT (seat) DO UPDATE SET parent = excluded.parent",
        ("MERGE INTO {{c}} USING (SELECT) s ON seat = {b} WHEN MATCHED THEN UPDATE SET parent = {a} "
        "WHEN NOT MATCHED THEN INSERT (parent, seat) VALUES ({a}, {b})"),
        "UPDATE {{c}} SET seat = {a} WHERE seat = {b}",
        "DELETE FROM {{c}} WHERE parent = {a}",
    ]
    BROKEN_KEYS = ("SELECT count(*) - count(DISTINCT seat + 0), "
                   "count(*) FILTER (WHERE parent + 0 NOT IN (SELECT id FROM {p})) FROM {c}")

    def skip_locked(self) -> None:
        """Each claim leaves a row in a table with no key, where nothing but the lock stops a second one."""
        self.create("CREATE TABLE {t} (id int PRIMARY KEY, done bool); CREATE TABLE {u} (job int)",
                    "INSERT INTO {t} SELECT i, false FROM generate_series(1, 40) i")
        events, finish = [], self.rng.choice(["UPDATE {t} SET done = true", "DELETE FROM {t}"])

        def work(client: Trial) -> None:
            for _ in range(8):
                with client.trying(self.spell(self.CLAIM), block=True, blame=70) as event:
                    client.execute(client.rng.choice(BEGINS))
                    claim = client.rng.choice([self.CLAIM, f"{finish} WHERE id = ({self.CLAIM}) RETURNING id"])
                    for (job,) in client.execute(self.spell(claim)).fetchall():
                        time.sleep(client.rng.choice([0, 0, 0.1]))
                        client.execute(self.spell(f"INSERT INTO {{u}} VALUES ({job}); {finish} WHERE id = {job}"))
                    client.execute("COMMIT")
                events.append(event)

        self.together(work, work, work)
        seen = self.look(self.spell("SELECT count(*), count(DISTINCT job), (SELECT 40 - count(*) FROM {t} WHERE NOT done) FROM {u}"))
        self.account(70, events, seen, *([[n, n, n]] for n in range(len(events) + 1)))

    def committed_keys(self) -> None:
        """A later write could mend a broken key, so each transaction is followed by a look."""
        column = self.rng.choice(["id", "code"])
        action = self.rng.choice(["", "ON DELETE CASCADE ON UPDATE CASCADE", "DEFERRABLE INITIALLY DEFERRED"])
        self.create("CREATE TABLE {p} (id int PRIMARY KEY, code int UNIQUE); "
                    f"CREATE TABLE {{c}} (id serial PRIMARY KEY, seat int UNIQUE, parent int REFERENCES {{p}} ({column}) {action})",
                    "INSERT INTO {p} VALUES (0, 0), (1, 1)")
        broken = []

        def work(client: Trial) -> None:
            for _ in range(8):
                writes = [self.spell(sql.format(a=client.rng.randrange(3), b=client.rng.randrange(3)))
                          for sql in client.rng.choices(self.KEY_WRITES, k=client.rng.randint(1, 2))]
                statements = client.rng.choice([writes[:1], *[[READ_COMMITTED, *writes, "SELECT pg_sleep(0.03)", "COMMIT"]] * 3])
                client.send(*statements, expected=["23503", "23505", "40P01"], blame=71)
                broken.extend(row for row in client.look(self.spell(self.BROKEN_KEYS)) if any(row))

        self.together(work, work, work)
        self.observe(71, f"the duplicates and orphans, by a key to {column} {action}", broken, [])

    def pooled_read(self) -> None:
        self.create("CREATE TABLE {t} (id int PRIMARY KEY, n int); CREATE VIEW {t}_v AS TABLE {t}", "INSERT INTO {t} VALUES (1, 0)")
        reader, missed = self.peer(), []
        reader.levels = [("auto", 1)]
        sql = self.spell(self.rng.choice(["SELECT n FROM {t} WHERE id = 1", "SELECT n FROM {t}_v WHERE id = 1", "SELECT max(n) FROM {t}"]))
        for n in range(1, 20):
            self.must(self.spell(f"UPDATE {{t}} SET n = {n} WHERE id = 1"))
            with reader.trying(sql):
                if reader.connection.execute(sql, prepare=n % 2 == 0).fetchall() != [(n,)]:
                    missed.append(n)
        self.observe(73, f"the acknowledged values that another connection missed: {sql}", missed, [])

    def read_committed(self) -> None:
        self.create("CREATE TABLE {t} (id int PRIMARY KEY, n int)", "INSERT INTO {t} VALUES (1, 0)")
        begin, read = self.rng.choice(BEGINS), self.spell("SELECT n FROM {t}")
        with self.trying(f"{begin}, and a read before and after another's write", block=True, blame=53) as event:
            self.execute(begin)
            seen = [self.execute(sql).fetchone()[0] for sql in ("SHOW transaction_isolation", read)]
            self.peer().must(self.spell("UPDATE {t} SET n = 1"))
            seen += self.execute(read).fetchone()
        if not event["code"]:
            self.observe(53, event["sql"], seen, ["read committed", 0, 1] if begin == READ_COMMITTED else ["serializable", 0, 0])


class Rewriter(Crowd):
    """Every row of a table is rewritten, under writers that never try again."""

    FORMS: ClassVar = {"rewrite-type": 1, "rewrite-key": 1, "rewrite-by-copy": 1}
    ROWS = 1000

    def rewrite_type(self) -> None:
        changes = ["ALTER n TYPE numeric", "ALTER id TYPE numeric", "ALTER note TYPE text", "ADD u uuid DEFAULT gen_random_uuid()"]
        self.rewrite("PRIMARY KEY", [f"ALTER TABLE {{t}} {change}" for change in self.rng.sample(changes, self.rng.randint(1, 2))])

    def rewrite_key(self) -> None:
        self.rewrite("", [self.rng.choice(["ALTER TABLE {t} ADD PRIMARY KEY (id)", "ALTER TABLE {t} ADD k serial PRIMARY KEY"])])

    def rewrite_by_copy(self) -> None:
        self.rewrite("PRIMARY KEY", ["ALTER TABLE {t} ADD new bigint", "UPDATE {t} SET new = n", "ALTER TABLE {t} DROP n",
                                     "ALTER TABLE {t} RENAME new TO n"])

    def rewrite(self, key: str, steps: list[str]) -> None:
        """Each write adds one to an old row, and inserts a row."""
        self.create(f"CREATE TABLE {{t}} (id int {key}, n int, note int)",
                    f"INSERT INTO {{t}} SELECT i, 0, i FROM generate_series(1, {self.ROWS}) i")
        if len(steps) > 1 or self.rng.random() < 0.3:
            steps = [self.rng.choice(BEGINS), *steps, "COMMIT"]
        events, over, new_ids = [], threading.Event(), iter(range(-1, -10**6, -1))

        def migrate(client: Trial) -> None:
            try:
                time.sleep(0.3)
                changed = client.send(*map(self.spell, steps), kind="migration", blame=74)
                self.observe(74, f"the error of {changed['sql']}", changed["code"], None, calm=changed["sent"])
                time.sleep(0.3)
            finally:
                over.set()

        def write(client: Trial) -> None:
            while not over.wait(0.05):
                writes = [self.spell(f"UPDATE {{t}} SET n = n + 1 WHERE id = {client.rng.randint(1, self.ROWS)}"),
                          self.spell(f"INSERT INTO {{t}} (id, n) VALUES ({next(new_ids)}, 0)")]
                # With no key, the update scans the table, and serializable writers would be each other's rivals.
                begin = client.rng.choice(BEGINS) if key else READ_COMMITTED
                statements = client.rng.choice([["; ".join(writes)], [begin, *writes, "SELECT pg_sleep(0.1)", "COMMIT"]])
                events.append(client.send(*statements, blame=74))

        self.together(migrate, write, write)
        seen = self.look(self.spell(f"SELECT sum(n), count(*) - {self.ROWS}, count(DISTINCT id) - count(n) FROM {{t}}"))
        self.account(74, events, seen, *([[n, n, 0]] for n in range(len(events) + 1)))


class Definer(Crowd):
    FORMS: ClassVar = {"replaced-function": 1}

    def replaced_function(self) -> None:
        """Its view, default, check and prepared statement must all have the new body at once, on any worker."""
        define = self.spell("CREATE OR REPLACE FUNCTION {t}_f(x int) RETURNS int IMMUTABLE RETURN x * ")
        self.migrate(define + "1")
        self.create("CREATE TABLE {t} (id int PRIMARY KEY, n int DEFAULT {t}_f(1), CHECK ({t}_f(id) < 50)); "
                    "CREATE MATERIALIZED VIEW {t}_sum AS SELECT sum({t}_f(id)) AS n FROM {t}", "INSERT INTO {t} VALUES (1), (2)")
        reader = self.peer()
        reader.levels = [("bounded", 4)]
        reader.must(self.spell("PREPARE total AS SELECT n, {t}_f(1) FROM {t}_sum"), "EXECUTE total")
        self.migrate(define + "10")
        if reader.connection:
            self.observe(84, "a view and a call", reader.must("EXECUTE total"), [[30, 10]])
        self.observe(84, "a default", reader.must(self.spell("INSERT INTO {t} VALUES (3) RETURNING n")), [[10]])
        refused = reader.send(self.spell("INSERT INTO {t} VALUES (5)"), expected=["23514"])
        self.observe(84, "whether a check let a row in", refused["code"] is None, False)
        self.migrate(self.spell("DROP FUNCTION {t}_f CASCADE"))


CLIENTS = [Locker, Application, Rewriter, Definer]
