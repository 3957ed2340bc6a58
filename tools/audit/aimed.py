"""Requests that belong to a fault: commits for it to land on, and load that is itself the fault.

What they did is looked at only when the run is over, so that a write which was refused has had every chance to take effect.
"""
import contextlib, socket, threading, time

import psycopg

from cluster import eventually, run
from trials import Abandoned, Trial

SCHEMA = [
    "CREATE TABLE aimed_rows (id int PRIMARY KEY, n int)",
    "CREATE TABLE aimed_loads (id bigserial PRIMARY KEY, load int)",
    "CREATE TABLE aimed_indexes (id int PRIMARY KEY, n int)",
    "INSERT INTO aimed_indexes SELECT i, i FROM generate_series(1, 1000) i",
    f"CREATE TABLE documents (id int PRIMARY KEY, body text, {', '.join(f'c{n} int' for n in range(12))})",
    f"CREATE TABLE scans (id int PRIMARY KEY, body bytea, {', '.join(f'c{n} int' for n in range(12))})",
    "; ".join(f"CREATE INDEX ON {table} (c{n})" for table in ("documents", "scans") for n in range(12)),
    "CREATE TABLE aimed_blobs (id int PRIMARY KEY, n int, body text)",
]


class Aimed(Trial):
    """One thread of the process that makes the faults."""
    made = 0

    def __init__(self, audit, form, worker):
        Aimed.made += 1
        super().__init__(audit, f"aimed{Aimed.made}", worker)
        self.form, self.number, self.ready = form, Aimed.made, threading.Event()

    def start(self, *arguments):
        def play():
            try:
                getattr(self, self.form.replace("-", "_"))(*arguments)
            finally:
                self.ready.set()
                self.disconnect()
        return self.meanwhile(play)

    def account_later(self, events, sql, *states, promise=2):
        def account():
            self.only_worker = None
            with contextlib.suppress(Abandoned):
                self.account(promise, events, self.look(sql), *states)
            self.disconnect()
        self.audit.accounts.append(account)


class Commit(Aimed):
    """Comes to the brink of a commit, and goes on when told to."""
    FORMS = ["doubtful-insert", "doubtful-load", "doubtful-setval", "doubtful-index", "doubtful-update"]

    def finish(self, go, sql):
        self.ready.set()
        go.wait()
        time.sleep(0.05)
        self.execute(sql)

    def doubtful_insert(self, go):
        with self.trying("INSERT") as event:
            self.finish(go, f"INSERT INTO aimed_rows VALUES ({self.number}, 0)")
        self.account_later([event], f"SELECT n FROM aimed_rows WHERE id = {self.number}", [], [[0]])

    def doubtful_load(self, go):
        with self.trying("COMMIT of a staged COPY", block=True) as event:
            self.execute("SET weir.copy = 'staged'")
            self.execute("BEGIN")
            with self.connection.cursor().copy("COPY aimed_loads (load) FROM STDIN") as stream:
                stream.write(f"{self.number}\n" * 500)
            self.finish(go, "COMMIT")
        self.account_later([event], f"SELECT count(*) FROM aimed_loads WHERE load = {self.number}", [[0]], [[500]])

    def doubtful_update(self, go):
        """Another write is waiting for its row's lock."""
        row, other, waited, events = f"WHERE id = {self.number}", self.peer(), None, []
        self.must(f"INSERT INTO aimed_rows VALUES ({self.number}, 0)")
        with self.trying("COMMIT of an UPDATE that another waits for", block=True) as event:
            self.execute(f"BEGIN; UPDATE aimed_rows SET n = n + 1 {row}")
            waited = self.meanwhile(lambda: events.append(other.send(f"UPDATE aimed_rows SET n = n + 1 {row}")))
            self.finish(go, "COMMIT")
        if waited and waited():
            other.disconnect()
            self.account_later([event, *events], f"SELECT n FROM aimed_rows {row}", [[0]], [[1]], [[2]])

    def doubtful_setval(self, go):
        self.migrate(f"CREATE SEQUENCE {self.name}")
        with self.trying("setval") as event:
            self.finish(go, f"SELECT setval('{self.name}', 1000000)")
        self.account_later([event], f"SELECT nextval('{self.name}') > 1000000", [[False]], [[True]])

    def doubtful_index(self, go):
        with self.trying("CREATE UNIQUE INDEX, with a timeout", kind="migration", expected=["57014"]) as event:
            self.execute("SET statement_timeout = '3s'")
            self.finish(go, f"CREATE UNIQUE INDEX {self.name} ON aimed_indexes (n)")
        self.account_later([event], f"SELECT count(*) FROM pg_class WHERE relname = '{self.name}'", [[0]], [[1]])


class Waiter(Aimed):
    """Holds a write open while the rename of its table waits for it. The fault lands then, and the table is copied as soon as it has its new name."""

    def waiting_migration(self, go, admin):
        table, renamed, copied, shown, changes, copies = self.name, None, None, False, [], []
        self.migrate(f"CREATE TABLE {table} (id int PRIMARY KEY); CREATE TABLE {table}_copy (id int PRIMARY KEY)")
        watcher, exists = self.peer(), f"SELECT 1 FROM pg_class WHERE relname = '{table}_old'"
        with self.trying("INSERT, open while a fault lands on the rename that waits for it", block=True) as written:
            self.execute(f"BEGIN; INSERT INTO {table} VALUES (1)")
            renamed = self.meanwhile(lambda: changes.append(admin.send(f"ALTER TABLE {table} RENAME TO {table}_old", kind="migration")))
            shown = eventually(lambda: watcher.look(f"SELECT 1 FROM weir_migrations WHERE objects::text LIKE '%{table}%'"), 5)
            self.ready.set()
            go.wait()
            watcher.disconnect()
            copied = self.meanwhile(lambda: eventually(lambda: watcher.look(exists), 40)
                                    and copies.append(watcher.must(f"INSERT INTO {table}_copy TABLE {table}_old")))
            time.sleep(self.rng.choice([1, 4, 7]))
            self.execute("COMMIT")
        self.disconnect()
        if renamed and renamed() and copied:
            copied()
            self.only_worker = None
            if shown and changes[0]["code"] in ("lost", "40003"):  # It was under way, and was not refused.
                self.observe(37, "whether a rename that was waiting went on", bool(self.look(exists)), True)
            self.account_later(changes, exists, [], [[1]])
            if copies:
                self.account_later([written], f"TABLE {table}_copy", [], [[1]])
            self.account_later([written], f"TABLE {table}{'_old' * bool(self.look(exists))}", [], [[1]])

    def hang_up(self):
        with socket.fromfd(self.connection.fileno(), socket.AF_INET, socket.SOCK_STREAM) as connection:
            connection.shutdown(socket.SHUT_RDWR)


class Exile(Aimed):
    """A session on a worker that is then cut off. Once a change has returned elsewhere, the session must heed it or fail."""
    FORMS = ["exiled-grant", "exiled-sequence", "exiled-view", "exiled-bound", "exiled-writer", "exiled-default", "exiled-query",
             "exiled-statement", "exiled-row-lock", "exiled-table-lock", "exiled-advisory-lock"]
    levels = [("bounded", 3600), ("session", 3600)]

    def change(self, go, elsewhere, *statements):
        admin = self.peer()
        admin.only_worker = elsewhere
        self.ready.set()
        go.wait()
        admin.migrate(*statements)
        admin.disconnect()

    def outwait(self, go, work):
        """Starts `work`, and returns when its worker is back and that is done, or has had 20 s: it may be waiting for this writer."""
        over = threading.Event()

        def run():
            try:
                work()
            finally:
                over.set()
        ended = self.meanwhile(run)
        go.wait()
        over.wait(20)
        eventually(lambda: self.audit.cluster.status()["healthy"], 60)
        return ended

    def exiled_grant(self, go, elsewhere):
        self.migrate(f"CREATE ROLE {self.name} LOGIN{self.audit.cluster.password_clause}; GRANT SELECT ON secrets TO {self.name}")
        self.disconnect()
        self.user, read = self.name, "SELECT * FROM secrets WHERE id = 1"
        with self.trying("a read in a block, after REVOKE", block=True, expected=["42501"]) as event:
            self.execute(f"BEGIN; {read}")
            self.change(go, elsewhere, f"REVOKE SELECT ON secrets FROM {self.name}")
            self.execute(read)
        self.observe(47, "whether a block that was cut off read after a REVOKE", event["code"] is None, False)

    def exiled_sequence(self, go, elsewhere):
        self.migrate(f"CREATE SEQUENCE {self.name}")
        self.must(f"SELECT nextval('{self.name}')")
        self.change(go, elsewhere, f"SELECT setval('{self.name}', 1000000)")
        self.observe(15, "whether a worker that was cut off drew past a setval", self.must(f"SELECT nextval('{self.name}') > 1000000"), [[True]])

    def exiled_view(self, go, elsewhere):
        view = f"CREATE OR REPLACE MATERIALIZED VIEW {self.name} WITH (key = 'id') AS SELECT id, {{}} AS edition FROM secrets"
        self.migrate(view.format(1))
        self.must(read := f"SELECT edition FROM {self.name} WHERE id = 1")
        self.change(go, elsewhere, view.format(2))
        self.observe(33, "the edition of a view on a worker that was cut off", self.must(read), [[2]])

    def exiled_writer(self, go, elsewhere):
        """A column that it has written is replaced while it cannot be waited for. It commits when its worker is back."""
        table, column = self.name, self.rng.choice(["int", "int DEFAULT 20", "serial"])
        self.migrate(f"CREATE TABLE {table} (id int PRIMARY KEY, c {column})", f"INSERT INTO {table} VALUES (1, 10)")
        due, replaced = [], None

        def replace():
            self.change(go, elsewhere, f"ALTER TABLE {table} ADD d int", f"UPDATE {table} SET d = c")
            due.append("42703")
            self.change(go, elsewhere, f"ALTER TABLE {table} DROP c")
        with self.trying(f"INSERT of a value for c {column}, cut off during add, copy and drop", block=True, expected=due, blame=35) as written:
            self.execute(f"BEGIN; INSERT INTO {table} VALUES (2, 20)")
            replaced = self.outwait(go, replace)
            self.execute("COMMIT")
        self.only_worker = None
        self.disconnect()
        if replaced and replaced():
            self.account(35, [written], self.look(f"SELECT d FROM {table} WHERE id = 2"), [], [[20]])

    def outdated(self, go, elsewhere, schema, write, change):
        """What the write rests on is changed while it cannot be waited for. Once its row is found absent, that may not come."""
        self.migrate(f"CREATE TABLE {self.name} (n int PRIMARY KEY DEFAULT 1)", *schema)
        reader, read, seen = self.peer(), f"TABLE {self.name}", []
        reader.only_worker, changed = elsewhere, None
        with self.trying(f"{write}, cut off during {change}", block=True, blame=35):
            self.execute(f"BEGIN; {write}")
            changed = self.outwait(go, lambda: (self.change(go, elsewhere, change), seen.append(reader.look(read))))
            self.execute("COMMIT")
        self.disconnect()
        if changed and changed() and seen == [[]]:
            self.observe(10, f"the row of a writer that was cut off during {change}", reader.look(read), [], [[2]])
        reader.disconnect()

    def exiled_default(self, go, elsewhere):
        self.outdated(go, elsewhere, [], f"INSERT INTO {self.name} DEFAULT VALUES", f"ALTER TABLE {self.name} ALTER n SET DEFAULT 2")

    def exiled_query(self, go, elsewhere):
        view = f"CREATE OR REPLACE VIEW {self.name}_v AS SELECT id * {{}} AS n FROM aimed_indexes WHERE id = 1"
        self.outdated(go, elsewhere, [view.format(1)], f"INSERT INTO {self.name} TABLE {self.name}_v", view.format(2))

    def exiled_statement(self, go, elsewhere):
        """It is prepared after a column has been widened, while its worker may not know of that, and is run when the worker is back."""
        table, value = self.name, 1234567.891
        self.migrate(f"CREATE TABLE {table} (id int PRIMARY KEY, x real)")
        self.must(f"TABLE {table}")
        self.change(go, elsewhere, f"ALTER TABLE {table} ALTER x TYPE double precision")
        with self.trying(f"INSERT of {value}, prepared on a worker that was cut off while its column was widened") as written:
            self.execute(f"PREPARE put AS INSERT INTO {table} VALUES (1, $1)")
            eventually(lambda: self.audit.cluster.status()["healthy"], 60)
            self.execute(f"EXECUTE put ('{value}')")
        self.account_later([written], f"SELECT x FROM {table}", [], [[value]], promise=33)

    def lose_lock(self, go: threading.Event, elsewhere: int, lock: str) -> None:
        """It reads under a lock that a rival is given once its lease has ended. What it makes of that read must not commit."""
        table, rival, raced, events = self.name, self.peer(), None, []
        begin, rival.only_worker = "BEGIN ISOLATION LEVEL READ COMMITTED", elsewhere
        self.migrate(f"CREATE TABLE {table} (id int PRIMARY KEY, n int)", f"INSERT INTO {table} VALUES (1, 0)")
        with self.trying(f"{lock}, cut off between a read and a write", block=True, blame=67) as written:
            self.execute(f"{begin}; {lock}")
            n, = self.execute(f"SELECT n FROM {table}").fetchone()
            raced = self.outwait(go, lambda: events.append(rival.send(begin, lock, f"UPDATE {table} SET n = n + 1", "COMMIT")))
            self.execute(f"UPDATE {table} SET n = {n + 1}")
            self.execute("COMMIT")
        if raced and raced():
            rival.disconnect()
            self.account_later([written, *events], f"SELECT n FROM {table}", [[0]], [[1]], [[2]], promise=67)

    def exiled_row_lock(self, go: threading.Event, elsewhere: int) -> None:
        self.lose_lock(go, elsewhere, f"SELECT FROM {self.name} FOR UPDATE")

    def exiled_table_lock(self, go: threading.Event, elsewhere: int) -> None:
        self.lose_lock(go, elsewhere, f"LOCK {self.name}")

    def exiled_advisory_lock(self, go: threading.Event, elsewhere: int) -> None:
        self.lose_lock(go, elsewhere, f"SELECT pg_advisory_xact_lock(1, {self.number})")

    def exiled_bound(self, go, elsewhere):
        """The cluster's bound is lowered. Only this connection goes by it."""
        read, lower = f"SELECT count(*) FROM aimed_rows WHERE id = {self.number}", "ALTER SYSTEM SET weir.max_staleness = '1s'"
        try:
            self.migrate("ALTER SYSTEM SET weir.max_staleness = '1h'")
            with contextlib.suppress(psycopg.Error), self.audit.cluster.connect(self.only_worker) as connection:
                run(connection, read)
                self.change(go, elsewhere, f"INSERT INTO aimed_rows VALUES ({self.number}, 0)", lower)
                time.sleep(1.1)
                self.observe(18, "a row, on a worker that was cut off while the bound was lowered", run(connection, read), [[1]])
        finally:
            self.disconnect()
            self.only_worker = elsewhere
            self.look(lower)


class Flood(Aimed):
    """Asks for more than a worker has, until told to stop."""
    TOO_MUCH = ["53200", "54000"]

    def large_replies(self, stop):
        row, events = f"WHERE id = {self.number}", []
        self.must(f"INSERT INTO aimed_rows VALUES ({self.number}, 0)")
        while not events or not stop.is_set():
            with self.trying("UPDATE that returns 16 MB", expected=self.TOO_MUCH) as event:
                self.execute(f"UPDATE aimed_rows SET n = n + 1 {row} RETURNING n::char(8000000), id::char(8000000)")
            events.append(event)
        self.account_later(events, f"SELECT n FROM aimed_rows {row}", *([[n]] for n in range(len(events) + 1)))

    def endless_reads(self, stop):
        while not stop.is_set():
            self.send("SET statement_timeout = '2s'", "SELECT count(*) FROM posts a JOIN posts b ON a.points < b.points",
                      expected=["57014", *self.TOO_MUCH])

    def cold_reads(self, stop):
        while not stop.is_set():
            stories = ", ".join(map(str, self.rng.sample(range(1, 1000), 50)))
            self.send("SET statement_timeout = '4s'", f"SELECT count(*) FROM neighbours WHERE story IN ({stories}) AND earlier > 0",
                      expected=["57014", *self.TOO_MUCH])

    def large_row(self):
        body = self.rng.randbytes(self.rng.choice([4, 9]) << 20).hex()
        with self.trying(f"COPY of a row of {len(body)} bytes", expected=self.TOO_MUCH) as event:
            self.execute(f"SET weir.copy = '{self.rng.choice(['auto', 'staged'])}'")
            with self.connection.cursor().copy("COPY aimed_blobs FROM STDIN") as stream:
                stream.write(f"{self.number}\t0\t{body}\n")
        self.send(f"UPDATE aimed_blobs SET n = 1 WHERE id = {self.number}", expected=self.TOO_MUCH)
        self.account(2, [event], self.look(f"SELECT count(*) FROM aimed_blobs WHERE id = {self.number}"), [[0]], [[1]])
        self.send("DELETE FROM aimed_blobs", expected=["53200"])

    def incompressible_write(self):
        """It takes 5 MB of the log for each worker, and over 190 MB of each worker's disk. Beyond 12 workers it would not fit in a message."""
        first = self.number * 1000
        with self.trying("INSERT of random bytes into a dozen indexes", expected=self.TOO_MUCH):
            self.connection.execute("INSERT INTO scans (id, body) VALUES " + ", ".join(f"({first + n}, ${n + 1})" for n in range(100)),
                                    [self.rng.randbytes(50_000 * min(len(self.audit.cluster.workers), 12)) for _ in range(100)])
        self.ready.set()
        self.send("TRUNCATE scans", kind="migration")

    def indexed_write(self):
        first = self.number * 1000
        event = self.send(f"INSERT INTO documents (id, body) SELECT i, repeat('x', 100000) || i FROM generate_series({first}, {first + 299}) i",
                          expected=self.TOO_MUCH)
        self.account(2, [event], self.look(f"SELECT count(*) FROM documents WHERE id >= {first}"), [[0]], [[300]])
        time.sleep(3)
        self.migrate("TRUNCATE documents")
