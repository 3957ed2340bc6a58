"""A cluster follows a PostgreSQL whose rows and schema keep changing, while either fails. It is played after the run."""

import contextlib
import random
import threading
import time
from typing import ClassVar

import psycopg
from check import SETTLING, overlaps
from cluster import Cluster, attempt, run
from lasting import Operator
from postgres import Postgres
from record import PATIENCE, now, summary
from trials import Abandoned, Trial

ACCOUNTS = 50
CALM = 10  # Seconds of changes and reads at the end, in which no fault excuses a refusal.
UPSTREAM = [
    "CREATE TABLE accounts (id int PRIMARY KEY, balance int NOT NULL, moves int NOT NULL)",
    f"INSERT INTO accounts SELECT i, 0, 0 FROM generate_series(1, {ACCOUNTS}) i",
    "CREATE TABLE transfers (id serial PRIMARY KEY)",
    "CREATE TABLE keyed (id int PRIMARY KEY, n int, body text)",
    "CREATE TABLE keyless (id int, n int, body text); ALTER TABLE keyless REPLICA IDENTITY FULL",
    "CREATE TABLE parted (id int PRIMARY KEY, n int, body text) PARTITION BY RANGE (id)",
    "CREATE TABLE low PARTITION OF parted FOR VALUES FROM (MINVALUE) TO (0)",
    "CREATE TABLE high PARTITION OF parted FOR VALUES FROM (0) TO (MAXVALUE)",
    "CREATE PUBLICATION everything FOR ALL TABLES",
]
CHANGING = ["keyed", "keyless", "parted"]
# Its first two columns are 0 after any whole number of transfers, and the last is that number.
BOOKS = (
    "SELECT sum(balance) AS total, sum(moves) - 2 * (SELECT count(*) FROM transfers) AS torn, "
    "(SELECT count(*) FROM transfers) AS n FROM accounts"
)
INSERT = "INSERT INTO {t} (id, n, body) SELECT {k} + i, i % 3, {body} FROM generate_series(1, {rows}) i ON CONFLICT DO NOTHING"
LONG_TEXT = "(SELECT string_agg(md5(j::text), '') FROM generate_series(1, 300) j)"
CHANGES = {  # {t} is a table, {k} a number, and {a} and {b} are columns that may exist.
    INSERT.replace("{body}", "'short'").replace("{rows}", "20"): 12,
    INSERT.replace("{body}", LONG_TEXT).replace("{rows}", "3"): 3,
    INSERT.replace("{body}", LONG_TEXT).replace("{rows}", "700"): 0.5,
    "UPDATE {t} SET n = n + 1 WHERE id % 5 = {k} % 5": 8,
    "UPDATE {t} SET id = -id WHERE id % 7 = {k} % 7": 3,
    "UPDATE {t} SET {a} = {k} WHERE id % 3 = 0": 6,
    "DELETE FROM {t} WHERE id % 4 = {k} % 4": 5,
    "TRUNCATE {t}": 1.5,
    "ALTER TABLE {t} ADD {a} int DEFAULT {k}": 4,
    "ALTER TABLE {t} DROP {a}": 3,
    "ALTER TABLE {t} RENAME {a} TO {b}": 4,
    "ALTER TABLE {t} ALTER n TYPE bigint USING n + 1": 0.5,
    "ALTER TABLE parted DETACH PARTITION low; UPDATE low SET n = {k}; "
    "ALTER TABLE parted ATTACH PARTITION low FOR VALUES FROM (MINVALUE) TO (0)": 0.3,
}


class Subscriber(Operator):
    SHAPES: ClassVar = {"following": {"voters": 3, "workers": 4, "memory": "512MiB"}}
    FORMS, FIRST_PORT, ARE_FAULTS = list(SHAPES), 1500, False

    def following(self, cluster: Cluster) -> None:
        with Postgres(cluster.port + 39) as self.postgres:
            run(self.postgres.connect(), *UPSTREAM)
            self.migrate(
                f"CREATE SUBSCRIPTION site CONNECTION '{self.postgres.url}' PUBLICATION everything",
                f"CREATE MATERIALIZED VIEW books AS {BOOKS}",
            )
            self.acknowledged = [(0.0, 0)]  # When the upstream was known to have so many transfers.
            self.over, self.spared = threading.Event(), threading.Event()
            self.troubled, self.reads = [], {"auto": [], "session": [], "strict": []}
            waits, await_last_fault = [self.meanwhile(self.transfer)], self.meanwhile(self.harm, cluster)
            waits += [self.meanwhile(self.read_books, self.peer(), level) for level in self.reads]
            try:
                try:
                    self.change_for(self.audit.options.seconds / 2)
                finally:
                    self.spared.set()
                    await_last_fault()
                self.change_for(SETTLING + CALM)
            finally:
                self.over.set()
                for wait in waits:
                    wait()
            self.judge_refusals()
            self.observe(24, "health", cluster.becomes_healthy(PATIENCE), True)
            self.cut_over()

    def transfer(self) -> None:
        rng = random.Random(self.audit.options.seed)
        while not self.over.wait(0.1):
            with contextlib.suppress(psycopg.OperationalError), self.postgres.connect() as upstream:
                while not self.over.wait(0.01):
                    payer, payee = rng.sample(range(1, ACCOUNTS + 1), 2)
                    [(count,)] = run(
                        upstream,
                        f"UPDATE accounts SET balance = balance - 1, moves = moves + 1 WHERE id = {payer}; "
                        "INSERT INTO transfers DEFAULT VALUES; "
                        f"UPDATE accounts SET balance = balance + 1, moves = moves + 1 WHERE id = {payee}; "
                        "SELECT count(*) FROM transfers",
                    )
                    self.acknowledged.append((now(), count))

    def harm(self, cluster: Cluster) -> None:
        rng = random.Random(f"{self.audit.options.seed} harm")
        while not self.spared.wait(rng.uniform(2, 6)):
            node, fault = rng.choice(cluster.nodes + cluster.workers), rng.choice(["kill", "pause"])
            self.audit.record.add("fault", fault=f"following-{fault}", node=node.name)
            began = now()
            getattr(node, fault)()
            time.sleep(rng.uniform(0, 5))
            (node.start if fault == "kill" else node.resume)()
            cluster.becomes_healthy(PATIENCE)
            self.troubled.append((began, now() + SETTLING))

    def judge_refusals(self) -> None:
        """The run's checker does not know when this cluster's faults were. No migration touches the books."""
        for level, reads in self.reads.items():
            since = [read["opened" if read["code"] in ("lost", "57P01") else "sent"] for read in reads]
            calm = [read for read, at in zip(reads, since, strict=True) if not overlaps(self.troubled, at, read["answered"])]
            refusals = [f"{read['code']} {read['message']}" for read in calm if read["code"]]
            self.observe(21, f"the refusals of {level} reads of followed tables, with no fault", refusals, [])
            self.observe(24, f"whether any {level} read of followed tables was answered, with no fault", len(calm) > len(refusals), True)

    def read_books(self, reader: Trial, level: str) -> None:
        reader.levels, last = [(level, 1)], {}
        while not self.over.wait(0.03):
            sql = reader.rng.choice([BOOKS, "TABLE books"])
            self.reads[level].append(event := reader.send(sql, excused=True))
            if event["code"]:
                continue
            [[total, torn, count]] = event["rows"]
            bound = 0 if level == "strict" or (level, sql) == ("auto", BOOKS) else 1
            due = next(count for at, count in reversed(self.acknowledged) if at < event["sent"] - bound)
            self.observe(79, f"what {sql} has of part of a transfer", [total, torn], [0, 0])
            due, last = max(due, last.get(event["opened"], 0)), {event["opened"]: count}
            if count < due:
                self.observe(80, f"the transfers that a {level} read of {sql} has", count, due)

    def change_for(self, seconds: float) -> None:
        deadline = now() + seconds
        while now() < deadline:
            self.change_and_compare()

    def change_and_compare(self) -> None:
        with self.postgres.connect() as upstream:
            for _ in range(self.rng.randint(1, 6)):
                attempt(upstream, "; ".join(self.change() for _ in range(self.rng.randint(1, 3))))
        if self.rng.random() < 0.03 and not self.spared.is_set():
            self.audit.record.add("fault", fault="upstream-crash")
            began = now()
            self.postgres.crash()
            self.postgres.start()
            self.troubled.append((began, now() + SETTLING))
        self.compare(81, self.rng.choice(CHANGING))

    def change(self) -> str:
        [sql], (a, b) = self.rng.choices(list(CHANGES), list(CHANGES.values())), self.rng.sample("xyz", 2)
        return sql.format(t=self.rng.choice(CHANGING), k=self.rng.randrange(200), a=a, b=b)

    def compare(self, promise: int, table: str) -> None:
        sql = f"SELECT md5(to_json(t)::text) FROM {table} t"
        with self.postgres.connect() as upstream:
            self.observe(promise, f"the rows of {table}", summary(self.look(sql), sql), summary(run(upstream, sql), sql))

    def look(self, sql: str) -> list:
        try:
            return super().look(sql)
        except Abandoned:
            states = self.send("SELECT * FROM weir_subscription_tables WHERE state <> 'following'").get("rows")
            self.observe(24, f"why {sql} was not answered", states)
            raise

    def cut_over(self) -> None:
        self.disconnect()
        for table in CHANGING:
            self.compare(81, table)
        [(last,)] = run(self.postgres.connect(), "INSERT INTO transfers DEFAULT VALUES RETURNING id")
        self.observe(82, "the cutover's error", self.send("DROP SUBSCRIPTION site", kind="migration")["code"], None)
        for table in [*CHANGING, "accounts", "transfers"]:
            self.compare(82, table)
        [[drawn]] = self.must("INSERT INTO transfers DEFAULT VALUES RETURNING id")
        self.observe(82, "whether the next id is past the upstream's", drawn > last, True)
