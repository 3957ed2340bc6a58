"""Short histories that SQLite cannot replay, played again and again beside the other load and the faults.

A trial has rows or tables of its own, so a request in doubt that lands late cannot disturb the next one. If a request that only
prepares it fails, the trial is abandoned. Otherwise it records what it saw in the end, beside what may be seen.
"""
import contextlib, decimal, hashlib, itertools, signal, threading, time

import psycopg

import wire
from clients import IN_DOUBT
from record import PATIENCE, Client, now, summary

BUSIEST = ("SELECT t.id, t.assignee, coalesce(w.hours, 0) AS hours FROM tickets t LEFT JOIN (SELECT ticket, person, sum(hours) AS hours "
           "FROM work GROUP BY ticket, person) w ON w.ticket = t.id AND w.person = t.assignee ORDER BY hours DESC, t.id LIMIT 10")
SCHEMA = [
    *(f"CREATE TABLE {name} (id int PRIMARY KEY, day int, payload text)" for name in ("jobs", "done")),
    "CREATE VIEW next_jobs AS SELECT * FROM jobs WHERE day = 0 LIMIT 20",
    "CREATE TABLE labels (post int, label text, weight int, PRIMARY KEY (post, label))",
    "CREATE TABLE tickets (id int PRIMARY KEY, assignee int, edits int)",
    "CREATE TABLE work (id int PRIMARY KEY, ticket int, person int, hours int)",
    f"CREATE MATERIALIZED VIEW busiest AS {BUSIEST}",
    "CREATE TABLE logins (id int PRIMARY KEY, who int NOT NULL, expires timestamptz NOT NULL)",
    "CREATE MATERIALIZED VIEW listed WITH (key = 'who') AS SELECT who, id FROM logins WHERE expires > now()",
    "CREATE MATERIALIZED VIEW counted WITH (key = 'who') AS SELECT who, count(*) AS n FROM logins WHERE expires > now() GROUP BY who",
    "CREATE TABLE invoices (id bigserial PRIMARY KEY)",
    "CREATE TABLE blobs (id int PRIMARY KEY, body text)",
    "CREATE TABLE amounts (trial int, amount numeric, id int, PRIMARY KEY (trial, amount))",
    "CREATE TABLE seats (hall int, id int, u int, g int, n int, PRIMARY KEY (hall, id), UNIQUE (hall, u))",
    "CREATE UNIQUE INDEX ON seats (hall, g) WHERE n <> 0",
    "CREATE TABLE bookings (hall int, id int, seat int, PRIMARY KEY (hall, id), FOREIGN KEY (hall, seat) REFERENCES seats ON UPDATE CASCADE ON DELETE CASCADE)",
    "CREATE MATERIALIZED VIEW halls WITH (key = 'hall') AS SELECT hall, count(*) AS seats, sum(id) AS ids FROM seats GROUP BY hall",
    "CREATE TABLE outbox (id int PRIMARY KEY)",
    "CREATE TABLE secrets (id int PRIMARY KEY, code text, hidden bool)",
    "INSERT INTO secrets SELECT i, CASE WHEN i % 2 = 0 THEN 'classified' ELSE i::text END, i % 2 = 0 FROM generate_series(1, 100) i",
    "CREATE VIEW disclosed AS SELECT id, code FROM secrets WHERE NOT hidden",
    "CREATE ROLE guest LOGIN",
    "GRANT SELECT ON disclosed TO guest",
    "CREATE TABLE tips (id int PRIMARY KEY, author text DEFAULT 'classified', CHECK (id > 0))",
    "GRANT INSERT ON tips TO guest",
]


class Abandoned(Exception):
    pass


class Trial(Client):
    """Each of `FORMS` is a method. `number` is new for each trial."""
    levels = [("strict", 1)]
    FORMS, PAUSE = {}, 1
    form, number = None, 0

    def __init__(self, *arguments, **more):
        super().__init__(*arguments, **more)
        self.peers = []

    def act(self):
        self.form, self.number = self.pick(self.FORMS), self.number + 1
        with contextlib.suppress(Abandoned):
            self.form and getattr(self, self.form.replace("-", "_"))()
        signal.alarm(0)
        while self.peers:
            self.peers.pop().disconnect()
        self.disconnect()
        time.sleep(self.rng.random() * self.PAUSE)

    def peer(self, user="weir"):
        """Another connection, to any worker."""
        peer = Trial(self.audit, f"{self.name}.{self.number}.{len(self.peers)}", user=user)
        peer.form = self.form
        self.peers.append(peer)
        return peer

    def trying(self, sql, kind="trial", **fields):
        return self.request(kind, form=self.form, sql=sql[:300], **fields)

    def send(self, *statements, **fields):
        """Gives the event, with the last statement's `rows` if all succeeded."""
        with self.trying("; ".join(statements), block=statements[0].startswith("BEGIN"), **fields) as event:
            for sql in statements:
                cursor = self.execute(sql)
            event["rows"] = summary(cursor, sql, limit=10**6) if cursor.description else None
        return event

    def must(self, *statements, **fields):
        if (event := self.send(*statements, **fields))["code"]:
            raise Abandoned
        return event["rows"]

    def migrate(self, *statements):
        for sql in statements:
            self.must(sql, kind="migration")

    def look(self, sql):
        """Reads until it is answered."""
        deadline = now() + PATIENCE
        while (event := self.send(sql))["code"]:
            if now() > deadline or event["code"] not in ("57P03", "40003", "lost", "57P01"):
                raise Abandoned
        return event["rows"]

    def meanwhile(self, work, *arguments):
        """Starts `work`, and gives a function that waits for it, and tells whether it came to its end."""
        ended = []

        def run():
            with contextlib.suppress(Abandoned):
                ended.append(work(*arguments))

        def wait():
            thread.join(2 * PATIENCE)
            if thread.is_alive():
                self.audit.record.add("wait", what="clients", met=False, problems=[self.form])
            return bool(ended)
        thread = threading.Thread(target=run, daemon=True)
        thread.start()
        return wait

    def observe(self, promise, what, seen, *allowed, **fields):
        self.audit.record.add("observation", client=self.name, form=self.form, promise=promise, what=what, seen=seen, allowed=allowed, **fields)

    def account(self, promise, events, seen, *states):
        """`states[n]` is what is seen once n of these writes have taken effect."""
        self.audit.record.add("effect", client=self.name, form=self.form, promise=promise, what=events[0]["sql"],
                              codes=[event["code"] for event in events], seen=seen, states=states)


class Chains(Trial):
    """Statements and blocks in which one set of rows is used twice, or one write follows another."""
    FORMS = {"archive-by-with": 4, "archive-by-view": 2, "claim-jobs": 1, "row-subquery": 1, "upsert-and-prune": 1, "delete-then-insert": 1,
             "redone-update": 3, "setval-to-max": 3, "like-constants": 1}
    MOVES = [
        "WITH batch AS (SELECT * FROM jobs WHERE {ours} LIMIT 20), copied AS (INSERT INTO done SELECT * FROM batch) "
        "DELETE FROM jobs USING batch WHERE jobs.id = batch.id",
        "WITH batch AS (SELECT payload, day, id FROM jobs WHERE {ours} ORDER BY day LIMIT 20), "
        "gone AS (DELETE FROM jobs WHERE id IN (SELECT id FROM batch)) INSERT INTO done SELECT id, day, payload FROM batch",
        "WITH batch AS (SELECT DISTINCT ON (id % 20) payload, id FROM jobs WHERE {ours} ORDER BY id % 20, day), "
        "copied AS (INSERT INTO done (id, payload) SELECT id, payload FROM batch) DELETE FROM jobs WHERE id IN (SELECT id FROM batch)",
        "WITH gone AS (DELETE FROM jobs WHERE id IN (SELECT id FROM jobs WHERE {ours} LIMIT 20) RETURNING *) INSERT INTO done SELECT * FROM gone",
    ]

    def new_jobs(self):
        """Makes 200, and gives the test for them."""
        first = self.number * 1000
        self.must(f"DELETE FROM jobs WHERE id < {first}; DELETE FROM done WHERE id < {first}; "
                  f"INSERT INTO jobs SELECT i, 0, md5(i::text) FROM generate_series({first}, {first + 199}) i")
        return f"id >= {first}"

    def archive_by_with(self):
        ours = self.new_jobs()
        moved = self.send(self.rng.choice(self.MOVES).format(ours=ours))
        seen = self.look(f"SELECT count(*), count(DISTINCT id), sum(moved) FROM (SELECT id, 0 AS moved FROM jobs "
                         f"UNION ALL SELECT id, 1 FROM done) t WHERE {ours}")
        self.account(51, [moved], seen, [[200, 200, 0]], [[200, 200, 20]])

    def archive_by_view(self):
        ours = self.new_jobs()
        self.send("BEGIN", "INSERT INTO done SELECT * FROM next_jobs", "DELETE FROM jobs WHERE id IN (SELECT id FROM next_jobs)", "COMMIT")
        seen = self.look(f"SELECT count(*), count(DISTINCT id) FROM (SELECT id FROM jobs UNION ALL SELECT id FROM done) t WHERE {ours}")
        self.observe(51, "the rows, and distinct rows, of 200 after a view's were archived", seen, [[200, 200]])

    def claim_jobs(self):
        ours = self.new_jobs()
        claimed = self.must(f"WITH batch AS (SELECT payload, id FROM jobs WHERE {ours} ORDER BY day LIMIT 5), "
                            "taken AS (UPDATE jobs SET day = 1 WHERE id IN (SELECT id FROM batch)) SELECT id, payload FROM batch")
        marked = self.look(f"SELECT id, payload FROM jobs WHERE {ours} AND day = 1")
        self.observe(51, "the jobs that were marked, beside those handed out", sorted(marked), sorted(claimed))

    def row_subquery(self):
        ours, id = self.new_jobs(), self.number * 1000
        self.must(f"INSERT INTO done (id) VALUES ({id})", f"UPDATE done SET (day, payload) = (SELECT id, payload FROM jobs WHERE {ours} "
                  f"ORDER BY {self.rng.choice(['day', 'random()'])} LIMIT 1) WHERE id = {id}", expected=["0A000"])
        self.observe(51, "whether both columns are of one row", self.look(f"SELECT md5(day::text) = payload FROM done WHERE id = {id}"), [[True]])

    def set_labels(self, *statements):
        written = self.send(*statements)
        self.account(16, [written], self.look(f"SELECT label FROM labels WHERE post = {self.number}"), [], [["kept"], ["new"]])

    def old_labels(self):
        return f"INSERT INTO labels VALUES ({self.number}, 'old', 1), ({self.number}, 'kept', 1)"

    def upsert_and_prune(self):
        post = self.number
        self.set_labels("BEGIN", self.old_labels(), f"WITH others AS (DELETE FROM labels WHERE post = {post}) INSERT INTO labels VALUES "
                        f"({post}, 'kept', 1), ({post}, 'new', 1) ON CONFLICT (post, label) DO UPDATE SET weight = excluded.weight", "COMMIT")

    def delete_then_insert(self):
        post = self.number
        self.set_labels("BEGIN", self.old_labels(), f"WITH gone AS (DELETE FROM labels WHERE post = {post} RETURNING 1) INSERT INTO labels "
                        f"SELECT {post}, label, 1 FROM unnest(ARRAY['kept', 'new']) label, (SELECT count(*) FROM gone) g ON CONFLICT DO NOTHING",
                        "COMMIT")

    def redone_update(self):
        """The leader redoes the update of `edits`, on a row that the upkeep of a ranking has read too. A batch locks no row."""
        id = 2 * self.number
        self.must(f"DELETE FROM work WHERE id < {id}; DELETE FROM tickets WHERE id < {id}; "
                  f"INSERT INTO tickets VALUES ({id}, 10, 0); INSERT INTO work VALUES ({id}, {id}, 20, 1)")
        rival = self.peer()
        reassigned = self.meanwhile(lambda: (time.sleep(0.2), rival.must(f"UPDATE tickets SET assignee = 20 WHERE id = {id}")))
        self.send(f"INSERT INTO work VALUES ({id + 1}, {id}, 20, 100); UPDATE tickets SET edits = edits + 1 WHERE id = {id}; SELECT pg_sleep(0.6)")
        reassigned()
        rows = self.look(f"SELECT true, * FROM busiest UNION ALL SELECT false, * FROM ({BUSIEST}) q")
        self.observe(8, "a ranking, beside its query", *([row[1:] for row in rows if row[0] is is_view] for is_view in (True, False)))

    def setval_to_max(self):
        """`setval` is a write, so it acts on every acknowledged row, whatever its connection's consistency."""
        fixer, id = self.peer(), self.number * 1000
        fixer.levels = [("session", 1), ("bounded", 4)]
        fixer.connect()
        self.must(f"INSERT INTO invoices VALUES ({id})")
        self.observe(9, "setval to the greatest id", fixer.must("SELECT setval('invoices_id_seq', max(id)) FROM invoices"), [[id]])

    def like_constants(self):
        """Two reads of a view that differ only in constants with like bytes must not share a cached answer."""
        theirs, ours, due = self.rng.choice([("0", "'{}'::int[]", []), ("4607182418800017408", "1::float8", 1.0)])
        read = f"SELECT {{}} FROM story_totals WHERE id = {self.rng.randint(500, 1000)}"
        self.observe(8, f"{ours}, read after {theirs}", self.must(read.format(theirs), read.format(ours)), [[due]])


class Rekeyer(Trial):
    """Updates that move several rows among three unique keys at once. Keys need be unique only at the end of a statement."""
    FORMS, PAUSE = {"moved-keys": 3, "racing-keys": 1}, 0.3
    VALUES = {"id": ["id + 10", "id + 10", "id + 1", "5 - id", "u"], "u": ["1", "2", "u + 1", "5 - u", "id"],
              "g": ["1", "g + 1", "3 - g"], "n": ["0", "9", "1 - n"]}  # Each is both SQL and Python.

    def new_hall(self):
        """Four rows, and the statements that make them."""
        hall, us = self.number, self.rng.sample(range(1, 5), 4)
        rows = [dict(id=id + 1, u=us[id], g=id // 2 + 1, n=n) for id, n in enumerate(self.rng.sample([0, 1], 2) + self.rng.sample([0, 1], 2))]
        return rows, (f"DELETE FROM seats WHERE hall < {hall}; INSERT INTO seats VALUES " + ", ".join(str((hall, *row.values())) for row in rows)
                      + f"; INSERT INTO bookings SELECT {hall}, i, i FROM generate_series(1, 4) i")

    def new_update(self):
        """The statement, and what it makes of rows."""
        values = {column: self.rng.choice(self.VALUES[column]) for column in self.rng.sample(list(self.VALUES), self.rng.choice([1, 2, 2, 2, 3]))}
        test = self.rng.choice(["id > 0", "id < 3", "id > 2", "u < 3", "n > 0", "n < 1"])
        sql = f"UPDATE seats SET {', '.join(f'{column} = {value}' for column, value in values.items())} WHERE hall = {self.number} AND {test}"
        return sql, lambda rows: [{**row, **{column: eval(value, {}, row) for column, value in values.items() if eval(test, {}, row)}} for row in rows]

    def are_unique(self, rows):
        keys = [(column, row[column]) for row in rows for column in ("id", "u", "g") if column != "g" or row["n"]]
        return len(set(keys)) == len(keys)

    def state(self, rows):
        return [[*row.values(), len(rows), sum(other["id"] for other in rows)] for row in rows]

    def seen(self):
        return self.look("SELECT s.id, u, g, n, seats, ids FROM seats s JOIN halls USING (hall) LEFT JOIN bookings b ON b.hall = s.hall AND b.seat = s.id "
                         f"WHERE s.hall = {self.number} ORDER BY b.id")

    def moved_keys(self):
        (rows, make), (sql, update) = self.new_hall(), self.new_update()
        is_valid, is_block = self.are_unique(update(rows)), self.rng.random() < 0.3
        is_block or self.must(make)
        event = self.send(*["BEGIN", make, sql, "COMMIT"] if is_block else [sql], expected=["23505"] * (not is_valid), blame=16)
        self.observe(14, f"whether this made a duplicate among {rows}: {sql}", event["code"] is None and not is_valid, False)
        if is_valid or event["code"]:
            self.account(16, [event], self.seen(), [] if is_block else self.state(rows), *[self.state(update(rows))] * is_valid)

    def racing_keys(self):
        """Two updates are sent at once, to any workers. What they leave must be what some order of those that took effect does."""
        (rows, make), updates, events = self.new_hall(), [self.new_update(), self.new_update()], {}
        self.must(make)
        clients = [self.peer(), self.peer()]
        for client in clients:
            client.connect()
        waits = [self.meanwhile(lambda n: events.update({n: clients[n].send(updates[n][0], expected=["23505"])}), n) for n in range(2)]
        if all([wait() for wait in waits]):
            allowed = []
            for order in [(), (0,), (1,), (0, 1), (1, 0)]:
                states = list(itertools.accumulate(order, lambda state, n: updates[n][1](state), initial=rows))
                if all(map(self.are_unique, states)) and all(event["code"] in IN_DOUBT or (event["code"] is None) == (n in order)
                                                             for n, event in events.items()):
                    allowed.append(self.state(states[-1]))
            self.observe(14, f"{rows}, after {[(event['sql'], event['code']) for event in events.values()]}", self.seen(), *allowed)


class Expirer(Trial):
    """Ends a login at `now()`, after which no view of live ones may show it to that connection."""
    levels = [("session", 1), ("strict", 1)]
    FORMS, PAUSE = {"own-expiry": 1}, 0.5

    def own_expiry(self):
        who, views = self.number, self.rng.sample(["listed", "counted"], 2)
        with self.trying("a login that expires now, and two reads") as event:
            self.execute(f"INSERT INTO logins VALUES ({who}, {who}, now() + interval '1 day')")
            self.execute(f"UPDATE logins SET expires = now() WHERE id = {who}")
            seen = [view for view in views if self.execute(f"SELECT * FROM {view} WHERE who = {who}").fetchall()]
        if not event["code"]:
            self.observe(20 if event["level"] == "strict" else 19, "the views that still show a login", seen, [], timed=event["sent"])


class Rebuilder(Trial):
    """Changes a table of its own beneath writers, exports and prepared statements."""
    FORMS = {"rebuild-table": 2, "rebuild-column": 2, "rebuild-in-advance": 1, "rerun-batch": 2, "prepared-export": 2,
             "racing-export": 1, "retyped-view": 1}

    def act(self):
        super().act()
        if self.form:
            self.send(f"DROP TABLE IF EXISTS {self.table}, {self.table}_old, {self.table}_new CASCADE", kind="migration")

    def create(self, columns, rows):
        self.table = f"scratch_{self.number}"
        self.migrate(f"CREATE TABLE {self.table} (id int PRIMARY KEY, {columns})")
        self.must(f"INSERT INTO {self.table} VALUES {rows}")
        return self.table

    def rebuild(self, copy, finish, before=()):
        """A writer is open from before the first step until after the copy, unless the steps wait for it."""
        table, admin, copied = self.create("total int", "(1, 10)"), self.peer(), None
        self.migrate(*(sql.format(table) for sql in before))
        with self.trying(f"INSERT, open across {copy[0].format(table)}", block=True, blame=35) as written:
            self.execute(f"BEGIN; INSERT INTO {table} (id, total) VALUES (2, 20)")
            copied = self.meanwhile(admin.migrate, *(sql.format(table) for sql in copy))
            time.sleep(self.rng.random() * 3)
            self.execute("COMMIT")
        if copied and copied():
            self.migrate(finish.format(table))
            self.account(35, [written], self.look(f"SELECT id, total FROM {table}"), [[1, 10]], [[1, 10], [2, 20]])

    def rebuild_table(self):
        self.rebuild(["ALTER TABLE {0} RENAME TO {0}_old", "CREATE TABLE {0} (id int PRIMARY KEY, total bigint)",
                      "INSERT INTO {0} SELECT * FROM {0}_old"], "DROP TABLE {0}_old")

    def rebuild_column(self):
        self.rebuild(["ALTER TABLE {0} RENAME total TO old_total", "ALTER TABLE {0} ADD total bigint",
                      "UPDATE {0} SET total = old_total WHERE total IS NULL"], "ALTER TABLE {0} DROP old_total")

    def rebuild_in_advance(self):
        """The new table is older than the writer, and takes the name only at the end."""
        self.rebuild(["ALTER TABLE {0} RENAME TO {0}_old", "INSERT INTO {0}_new SELECT * FROM {0}_old"],
                     "DROP TABLE {0}_old; ALTER TABLE {0}_new RENAME TO {0}", before=["CREATE TABLE {0}_new (id int PRIMARY KEY, total bigint)"])

    def rerun_batch(self):
        """A transfer has to be run again, and a column has been added meanwhile."""
        table, admin = self.create("balance int", "(1, 100), (2, 100), (3, 0)"), self.peer()
        changed = self.meanwhile(lambda: (time.sleep(0.4), admin.must(f"DELETE FROM {table} WHERE id = 3 AND balance = 0"),
                                          admin.migrate(f"ALTER TABLE {table} ADD note text")))
        moved = self.send(f"UPDATE {table} SET balance = balance - 10 WHERE id = 1; SELECT * FROM {table} WHERE id = 1; "
                          f"UPDATE {table} SET balance = balance + 10 WHERE id = 2; SELECT pg_sleep(1.5); "
                          f"INSERT INTO {table} (id) VALUES (3) RETURNING id", expected=["23505"], rivalled=True)
        changed()
        self.account(10, [moved], self.look(f"SELECT balance FROM {table} WHERE id < 3 ORDER BY id"), [[100], [100]], [[90], [110]])

    def prepared_export(self):
        table = self.create("n int, note text", "(1, 2, 'x')")
        options, changes = self.rng.choice([
            ("FORMAT binary", ["ALTER TABLE {} ALTER n TYPE bigint", "UPDATE {} SET n = 10000000000"]),
            ("FORMAT csv, HEADER", ["ALTER TABLE {} ADD city text DEFAULT 'Oslo'"]),
            ("FORMAT csv, HEADER", ["ALTER TABLE {} DROP n", "ALTER TABLE {} ADD city text DEFAULT 'Oslo'"])])
        sql = f"COPY {table} TO STDOUT ({options})"
        with self.trying(f"{sql}, prepared before a migration", expected=["0A000"]) as event:
            wire.ask(self.connection, wire.parse(sql, "export"), wire.SYNC)
            self.peer().migrate(*(change.format(table) for change in changes))
            old = wire.copied(wire.ask(self.connection, wire.bind("export"), wire.execute(), wire.SYNC))
            new = wire.copied(wire.ask(self.connection, wire.query(sql)))
        if not event["code"]:
            self.observe(33, event["sql"], repr(old), repr(new))

    def beside(self, changes, read):
        """Reads again and again, for as long as the changes take."""
        admin, over = self.peer(), threading.Event()

        def change():
            try:
                admin.migrate(*changes)
            finally:
                over.set()
        changed = self.meanwhile(change)
        while not over.wait(0.005):
            read()
        changed()

    def racing_export(self):
        table = self.create("note text", "(1, 'x')")

        def export():
            with self.trying(f"COPY {table} TO STDOUT", block=True) as event:
                self.execute("BEGIN")
                with self.connection.cursor().copy(f"COPY {table} TO STDOUT (FORMAT csv, HEADER)") as stream:
                    data = b"".join(stream).decode()
                self.execute("COMMIT")
            if not event["code"]:
                self.observe(8, "an export", data, "id,note\n1,x\n", "id,note,spare\n1,x,7\n")
        self.beside([f"ALTER TABLE {table} ADD spare int DEFAULT 7", f"ALTER TABLE {table} DROP spare"] * 3, export)

    def retyped_view(self):
        """Each read has as many rows whether `day` is a date or a timestamp."""
        table = self.create("at timestamp", "(1, '2020-01-01')")
        view = f"CREATE OR REPLACE MATERIALIZED VIEW {table}_days WITH (key = 'day') AS SELECT at::{{}} AS day, id FROM {table}"
        self.migrate(view.format("date"))

        def read():
            test, due = self.rng.choice([("= '2020-01-01'", [[1]]), ("<= '2019-01-01'", []), (">= '2021-01-01'", [])])
            if not (event := self.send(f"SELECT id FROM {table}_days WHERE day {test}"))["code"]:
                self.observe(33, event["sql"], event["rows"], due)
        self.beside([view.format("timestamp"), view.format("date")] * 2, read)


class Portals(Trial):
    """Portals and COPY, as drivers use them, and large values."""
    FORMS = {"bound-portal": 2, "undone-portal": 2, "copy-in-batch": 2, "copy-line-ends": 1, "large-value": 2}

    def bound_portal(self):
        first = self.number * 10
        with self.trying("a portal that is bound before a DELETE", block=True) as event:
            wire.ask(self.connection, wire.query(f"BEGIN; INSERT INTO outbox VALUES ({first}), ({first + 1})"))
            wire.ask(self.connection, wire.parse(f"SELECT id FROM outbox WHERE id >= {first} ORDER BY id"), wire.bind(portal="p"), wire.SYNC)
            wire.ask(self.connection, wire.query(f"DELETE FROM outbox WHERE id >= {first}"))
            rows = wire.numbers(wire.ask(self.connection, wire.execute("p"), wire.SYNC))
        if not event["code"]:
            self.observe(16, event["sql"], rows, [first, first + 1])

    def undone_portal(self):
        first = self.number * 10
        with self.trying("a portal over rows that were rolled back", block=True, expected=["34000"]) as event:
            wire.ask(self.connection, wire.query(f"BEGIN; SAVEPOINT s; INSERT INTO outbox VALUES ({first}), ({first + 1})"))
            wire.ask(self.connection, wire.parse(f"SELECT id FROM outbox WHERE id >= {first} ORDER BY id"), wire.bind(portal="p"),
                     wire.execute("p", rows=1), wire.SYNC)
            wire.ask(self.connection, wire.query("ROLLBACK TO s"))
            rows = wire.numbers(wire.ask(self.connection, wire.execute("p"), wire.SYNC))
        if not event["code"]:
            self.observe(4, event["sql"], rows, [])

    def copy_in_batch(self):
        """The Sync behind a COPY's Execute is ignored, so the INSERT that fails is in the COPY's transaction."""
        id = self.number * 10
        with self.trying("a COPY, and an INSERT that fails before the Sync", expected=["23505"]) as event:
            wire.ask(self.connection, wire.run("COPY outbox FROM STDIN"), wire.SYNC, until=b"GZ")
            wire.ask(self.connection, wire.message(b"d", b"%d\n" % id), wire.COPY_DONE, wire.run(f"INSERT INTO outbox VALUES ({id})"), wire.SYNC)
        self.disconnect()
        self.account(10, [event], self.look(f"SELECT id FROM outbox WHERE id = {id}"), [], [[id]])

    def copy_line_ends(self):
        id, end = self.number * 10, self.rng.choice(["\r", "\r\n", "\n"])
        with self.trying(f"COPY of lines that end in {end!r}") as event:
            with self.connection.cursor().copy("COPY outbox FROM STDIN (FORMAT csv, HEADER)") as stream:
                stream.write(f"id{end}{id}{end}{id + 1}{end}")
        self.account(16, [event], self.look(f"SELECT id FROM outbox WHERE id >= {id} ORDER BY id"), [], [[id], [id + 1]])

    def large_value(self):
        id, body = self.number, self.rng.randbytes(self.rng.choice([30_000, 300_000, 1_000_000])).hex()
        with self.trying(f"INSERT of {len(body)} bytes") as event:
            self.connection.execute("INSERT INTO blobs VALUES ($1, $2) RETURNING body", [id, body])
        seen = self.peer().look(f"SELECT md5(body) FROM blobs WHERE id = {id}")
        self.account(2, [event], seen, [], [[hashlib.md5(body.encode()).hexdigest()]])
        self.must(f"DELETE FROM blobs WHERE id <= {id}")


class Warden(Trial):
    """Takes grants and roles away from open sessions, and pries at what a view hides."""
    FORMS, PAUSE = {"revoke": 2, "revoke-cursor": 1, "drop-role": 1, "pry": 1, "intrude": 2}, 3
    DENIED = ["42501", "28000", "42704"]

    def withdraw(self, before, change, after):
        role = f"role_{self.number}"
        self.migrate(f"CREATE ROLE {role} LOGIN{self.audit.cluster.password_clause}; GRANT SELECT, INSERT ON secrets TO {role}")
        user = self.peer(user=role)
        user.levels = [("session", 1), ("bounded", 4)]
        with user.trying(f"{after}, after {change.format(role)}", block=before.startswith("BEGIN"), expected=self.DENIED) as event:
            user.execute(before)
            time.sleep(self.rng.random() * 2)  # For a fault to begin in.
            self.migrate(change.format(role))
            user.execute(after)
        self.observe(47, f"whether this succeeded: {event['sql']}", event["code"] is None, False)
        self.migrate(f"DROP ROLE IF EXISTS {role}")

    def revoke(self):
        read = "SELECT * FROM secrets WHERE id = 1"
        self.withdraw(self.rng.choice([read, f"BEGIN; {read}"]), self.rng.choice(["REVOKE SELECT ON secrets FROM {}", "DROP ROLE {}"]), read)

    def revoke_cursor(self):
        self.withdraw("BEGIN; DECLARE c CURSOR FOR SELECT * FROM secrets", "REVOKE SELECT ON secrets FROM {}", "FETCH ALL FROM c")

    def drop_role(self):
        self.withdraw(f"BEGIN; INSERT INTO secrets VALUES ({-self.number}, '', true)", "DROP ROLE {}", "COMMIT")

    def intrude(self):
        """Tries every worker, whatever state a fault has left it in, with a password that was replaced and with none."""
        cluster, role, entered = self.audit.cluster, f"role_{self.number}", []
        self.migrate(f"CREATE ROLE {role} LOGIN PASSWORD 'old'; GRANT SELECT ON secrets TO {role}")
        time.sleep(self.rng.random() * 2)  # For a fault to begin in.
        self.migrate(f"ALTER ROLE {role} PASSWORD 'new'")
        ways = {"the old password": dict(user=role, password="old"), "no password": dict(user=role, password="")}
        if cluster.login:
            ways.update({"no TLS": dict(user=role, password="new", sslmode="disable"), "no certificate": dict(sslcert="", sslkey="")})
        for _ in range(3):
            for place, worker in enumerate(cluster.workers):
                way = self.rng.choice(list(ways))
                with contextlib.suppress(psycopg.Error), cluster.connect(place, connect_timeout=2, **ways[way]):
                    entered.append(f"{worker.name}, with {way}")
            time.sleep(1)
        self.observe(46, "the logins that succeeded", entered, [])
        self.migrate(f"DROP ROLE IF EXISTS {role}")

    def pry(self):
        guest = self.peer(user="guest")
        event = guest.send(self.rng.choice(["SELECT id FROM disclosed WHERE code::int = 1", "SELECT * FROM secrets", "INSERT INTO tips VALUES (0)",
                                            "SELECT d.id FROM disclosed d JOIN generate_series(1, 2) i ON d.code::int = i"]),
                           expected=["42501", "22P02", "23514"])
        self.observe(48, f"whether this showed a hidden row: {event['sql']}", "classified" in str(event), False)


class Rules(Trial):
    """Lone statements whose answers are known, and the ways in which one is stopped."""
    FORMS, PAUSE = {"kept-order": 2, "breaking-change": 1, "cancel": 1, "idle-timeout": 1, "deep-statement": 1,
                    "number-keys": 2}, 2

    def kept_order(self):
        ids = self.rng.sample(range(1, 100), 8)
        sql, due = self.rng.choice([(f"SELECT array_agg(s.id) FROM unnest(ARRAY{ids}) i JOIN secrets s ON s.id = i", ids),
                                    ("SELECT array_agg(id) FROM (SELECT id FROM secrets ORDER BY -id LIMIT 3) t WHERE id > 0", [100, 99, 98])])
        self.observe(52, sql, self.must(sql), [[due]])

    def number_keys(self):
        """Numbers of any length that differ only at their ends must be found, and ordered, as keys."""
        digits = "".join(self.rng.choices(self.rng.choice(["0", "9", "09", "0123456789"]), k=self.rng.choice([0, 3, 18, 38, 200, 900])))
        exponent = self.rng.choice([0, -len(digits), -len(digits) - 1, -900, 300])
        texts = {f"{self.rng.choice('+-')}{self.rng.choice('019')}{digits}{self.rng.choice(['', '0', '1', '01', '9', '10'])}e{exponent - self.rng.randrange(3)}"
                 for _ in range(40)}
        amounts, ours = sorted(set(map(decimal.Decimal, texts))), f"FROM amounts WHERE trial = {self.number}"
        self.must(f"DELETE FROM amounts WHERE trial < {self.number}; INSERT INTO amounts VALUES "
                  + ", ".join(f"({self.number}, '{amount}', {id})" for id, amount in enumerate(amounts)))
        id = self.rng.randrange(len(amounts))
        seen = self.look(f"SELECT (SELECT id {ours} AND amount = '{amounts[id]}'), "
                         f"(SELECT array_agg(id) FROM (SELECT id {ours} AND amount >= '{amounts[id]}' ORDER BY amount LIMIT 5) t)")
        self.observe(16, f"the numbers from {str(amounts[id])[:60]} on", seen, [[id, list(range(len(amounts)))[id:id + 5]]])

    def breaking_change(self):
        event = self.send(self.rng.choice(["ALTER TABLE work DROP hours", "DROP TABLE tickets"]), kind="migration", expected=["2BP01"])
        self.observe(55, f"whether this succeeded: {event['sql']}", event["code"] is None, False)

    def cancel(self):
        with self.trying("a sleep that is cancelled", expected=["57014"]) as event:
            over = threading.Event()

            def cancel():
                while not over.wait(0.5):
                    with contextlib.suppress(psycopg.Error):
                        canceller.cancel()
            canceller = self.connection.pgconn.get_cancel()
            threading.Thread(target=cancel, daemon=True).start()
            try:
                self.execute("SELECT pg_sleep(100)")
            finally:
                over.set()
        self.observe(63, "whether a sleep outlasted its cancel", event["code"] is None, False)

    def idle_timeout(self):
        """The worker's clock may stand still while it is suspended, and so only a calm one is judged."""
        with self.trying("a block that idles", block=True, expected=["25P03", "lost"]) as event:
            self.execute("SET idle_in_transaction_session_timeout = '200ms'")
            self.execute("BEGIN; SELECT 1")
            time.sleep(1.5)
            self.execute("COMMIT")
        self.observe(63, "whether a block outlasted its idle timeout", event["code"] is None, False, calm=event["sent"])

    def deep_statement(self):
        depth = self.rng.choice([300, 900, 5000, 50_000])
        self.send(self.rng.choice(["SELECT " + "1 + " * depth + "1", "SELECT " + "(SELECT " * depth + "1" + ")" * depth,
                                   "SELECT '" + "[" * depth + "]" * depth + "'::jsonb IS NULL", "SELECT " + "NOT " * depth + "true"]),
                  expected=["54000", "54001", "53200", "42601"], blame=43)


CLIENTS = [Chains, Rekeyer, Expirer, Rebuilder, Portals, Warden, Rules]
