"""Requests that belong to a fault: commits for it to land on, and load that is itself the fault.

What they did is looked at only when the run is over, so that a write which was refused has had every chance to take effect.
"""
import contextlib, threading, time

from record import now
from trials import Abandoned, Trial

SCHEMA = [
    "CREATE TABLE aimed_rows (id int PRIMARY KEY, n int)",
    "CREATE TABLE aimed_loads (id bigserial PRIMARY KEY, load int)",
    "CREATE TABLE aimed_indexes (id int PRIMARY KEY, n int)",
    "INSERT INTO aimed_indexes SELECT i, i FROM generate_series(1, 1000) i",
    f"CREATE TABLE documents (id int PRIMARY KEY, body text, {', '.join(f'c{n} int' for n in range(12))})",
    "; ".join(f"CREATE INDEX ON documents (c{n})" for n in range(12)),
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

    def account_later(self, events, sql, *states):
        def account():
            self.only_worker = None
            with contextlib.suppress(Abandoned):
                self.account(2, events, self.look(sql), *states)
            self.disconnect()
        self.audit.accounts.append(account)


class Commit(Aimed):
    """Comes to the brink of a commit, and goes on when told to."""
    FORMS = ["doubtful-insert", "doubtful-load", "doubtful-setval", "doubtful-index", "doubtful-update"]

    def finish(self, go, sql):
        self.ready.set()
        go.wait()
        time.sleep(0.05 * (self.form != "doubtful-update"))  # The leader redoes nothing across a change of the schema.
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
        """It changes nothing at its snapshot, but the leader redoes it on a newer row."""
        row, other = f"WHERE id = {self.number}", self.peer()
        self.must(f"INSERT INTO aimed_rows VALUES ({self.number}, 0)")
        with self.trying("COMMIT of an UPDATE that is redone", block=True, rivalled=True) as event:
            self.execute(f"BEGIN; UPDATE aimed_rows SET n = 0 {row}")
            other.must(f"UPDATE aimed_rows SET n = 1 {row}")
            other.disconnect()
            event["committing"] = now()
            self.finish(go, "COMMIT")
        if "committing" in event:
            self.account_later([event], f"SELECT n FROM aimed_rows {row}", [[1]], [[0]])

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

    def indexed_write(self):
        first = self.number * 1000
        event = self.send(f"INSERT INTO documents (id, body) SELECT i, repeat('x', 100000) || i FROM generate_series({first}, {first + 299}) i",
                          expected=self.TOO_MUCH)
        self.account(2, [event], self.look(f"SELECT count(*) FROM documents WHERE id >= {first}"), [[0]], [[300]])
        time.sleep(3)
        self.migrate("TRUNCATE documents")
