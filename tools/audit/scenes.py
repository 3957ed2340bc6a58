"""Promises that need a cluster of their own: certificates, folders, commands, limits, and outages that stop it. They are played after the run."""
import contextlib, glob, json, os, signal, ssl, subprocess, time, urllib.request

import psycopg

from cluster import Cluster, attempt, eventually, run
from lasting import Operator, answer
from record import PATIENCE


def refusal(connect):
    """Why a connection was refused, or None."""
    try:
        connect().close()
    except psycopg.Error as error:
        return str(error)


def is_served(url):
    trusting = ssl.create_default_context()
    trusting.check_hostname, trusting.verify_mode = False, ssl.CERT_NONE
    with contextlib.suppress(Exception):
        return urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=trusting)).open(url, timeout=5).status == 200
    return False


def certify(cluster):
    cluster.certify()
    subprocess.run([cluster.binary, "certs", "--dir", f"{cluster.dir}/foreign", "127.0.0.1"], check=True, capture_output=True)
    for node in cluster.nodes:
        node.command += ["--max-connections", "20"]


def small_disk(cluster):
    os.makedirs(cluster.workers[0].dir)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=160m", "tmpfs", cluster.workers[0].dir], check=True)


class Scene(Operator):
    SHAPES = {"certificates": dict(prepare=certify), "wrong-folders": {}, "commands": dict(voters=3), "cut-log": {}, "newcomer": {},
              "restart-with-one-away": dict(voters=3), "outage-with-one-away": {}, "largest-row": dict(memory="256MiB"), "wear": {},
              "freed-room": {}, "many-migrations": {}, "deleted-room": dict(workers=1, prepare=small_disk),
              "quiet-expiry": {}, "crowded-history": dict(workers=1, memory="128MiB"), "returner": {}, "outage-with-one-more": {},
              "drained-and-stopped": dict(voters=3, workers=6)}
    FORMS, FIRST_PORT, ARE_FAULTS = list(SHAPES), 600, False

    def certificates(self, cluster):
        password, worker = self.rng.randbytes(12).hex(), cluster.workers[0]
        self.migrate(f"CREATE ROLE web LOGIN PASSWORD '{password}'")
        host, port = cluster.address()

        def login(user="web", sslmode="require", **more):
            return lambda: psycopg.connect(host=host, port=port, user=user, dbname="weir", sslmode=sslmode, connect_timeout=10, **more)
        self.observe(46, "why the right password was refused", refusal(login(password=password)), None)
        stranger = cluster.add("worker", "--certs", f"{cluster.dir}/foreign/127.0.0.1")
        stranger.start()
        exposed = cluster.add("worker")
        exposed.command[exposed.command.index("--sql") + 1] = exposed.sql.replace("127.0.0.1", "0.0.0.0")
        exposed.start()
        ways = {"no TLS": not refusal(login(sslmode="disable", password=password)), "no password": not refusal(login()),
                "weir with no password": not refusal(login("weir")), "beyond loopback": not eventually(lambda: not exposed.alive(), 10),
                "a command with no certificate": subprocess.run([cluster.binary, "status", "--log", cluster.log], capture_output=True).returncode == 0,
                "another authority": len(self.look("SELECT id FROM weir_workers")) > 3,
                **{url: is_served(url) for url in (f"{scheme}://{worker.http}/{page}" for scheme in ("http", "https") for page in ("", "metrics"))}}
        self.observe(46, "the ways in that were open", [way for way, is_open in ways.items() if is_open], [])
        self.observe(49, "the answer to an unknown name", str(refusal(login("bew", password="x"))).replace("bew", "web"), refusal(login(password="x")))
        files = [path for path in glob.glob(f"{cluster.dir}/**", recursive=True) if os.path.isfile(path)]
        with contextlib.suppress(FileNotFoundError):
            self.observe(49, "the files that hold a password", [path for path in files if password.encode() in open(path, "rb").read()], [])
        self.disconnect()
        sessions = []
        with contextlib.suppress(psycopg.Error):
            while len(sessions) < 25:
                sessions.append(login(password=password)())
        self.observe(64, "whether a worker kept to 20 sessions", 15 < len(sessions) <= 20, True)
        for session in sessions:
            session.close()
        cluster.voters[0].kill()
        time.sleep(2)
        self.observe(64, "whether a stale worker took a password", not refusal(login(password=password)), False)

    def wrong_folders(self, cluster):
        self.must("INSERT INTO t VALUES (1, 'ours')")
        with Cluster(cluster.binary, port_offset=self.port_offset + 20) as other:
            run(other.connect(), "CREATE TABLE t (id int PRIMARY KEY, body text)", "INSERT INTO t VALUES (1, 'theirs')")
            other.workers[0].kill(signal.SIGTERM)
            for folder in (other.workers[0].dir, cluster.voters[0].copy_disk()):
                cluster.workers[2].restore_disk(folder)
                cluster.workers[2].start()
                time.sleep(4)
                self.observe(31, "what a worker with a wrong folder gave", answer(cluster, 2, "SELECT body FROM t"), None)
                self.observe(50, "what the others gave", answer(cluster, 0, "SELECT body FROM t"), [["ours"]])

    def commands(self, cluster):
        with open(f"{cluster.dir}/changes.sql", "w") as file:
            file.write("INSERT INTO t VALUES (1); BEGIN; INSERT INTO t VALUES (2); INSERT INTO t VALUES (1); COMMIT; INSERT INTO t VALUES (3);")
        done = subprocess.run([cluster.binary, "migrate", "--url", f"postgresql://weir@{cluster.workers[0].sql}/weir", file.name], capture_output=True)
        self.observe(62, "whether a file with an error succeeded, and its rows", [not done.returncode, self.look("SELECT id FROM t")], [False, [[1]]])
        for node in (cluster.workers[1], *cluster.voters[:2]):
            node.kill()
            time.sleep(4)
            done = cluster.command("status")
            named = any(node.listen in problem for problem in cluster.status().get("problems", []))
            self.observe(60, f"the exit status without {node.name}, and whether a problem names it", [done.returncode, named], [1, True])
        folder, port = f"{cluster.dir}/up", cluster.port + 1000
        for id, how in enumerate([signal.SIGINT, signal.SIGTERM]):
            up = subprocess.Popen([cluster.binary, "up", "--dir", folder, "--port", str(port), "--threads", "1"], text=True,
                                  stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL))
            try:
                next(line for line in up.stdout if line.startswith("ready"))
                with psycopg.connect(host="127.0.0.1", port=port, user="weir", dbname="weir", autocommit=True) as connection:
                    rows = run(connection, "CREATE TABLE IF NOT EXISTS u (id int PRIMARY KEY)", f"INSERT INTO u VALUES ({id})", "SELECT count(*) FROM u")
            finally:
                up.send_signal(how)
                up.wait(60)
            left = [node["pid"] for node in json.load(open(f"{folder}/cluster.json"))["nodes"] if os.path.exists(f"/proc/{node['pid']}")]
            self.observe(66, "the rows of a cluster that was resumed, and the nodes that outlived it", [rows, left], [[[id + 1]], []])

    def cut_log(self, cluster):
        """The end of a lone voter's log is cut off, while the workers run."""
        for id in range(50):
            self.must(f"INSERT INTO t (id) VALUES ({id})")
        cluster.voters[0].kill()
        segment = max(glob.glob(f"{cluster.voters[0].dir}/log/*.log"))
        with open(segment, "r+b") as file:
            file.truncate(len(file.read().rstrip(b"\0")) * 2 // 3)
        cluster.voters[0].start()
        if cluster.becomes_healthy(40):
            self.observe(7, "the rows after a lone voter's log was cut short", self.look("SELECT count(*) FROM t"), [[50]])

    def newcomer(self, cluster):
        """A view is replaced through a worker that joined while all the others were cut off."""
        view = "CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT {} AS edition, id FROM t"
        self.migrate(view.format(1), "INSERT INTO t VALUES (1)")
        old = cluster.connect(0, options="-c weir.max_staleness=1h -c weir.consistency=bounded")
        new = cluster.add()
        cluster.cut(cluster.workers[:3], [*cluster.voters, new])
        new.start()
        if eventually(lambda: answer(cluster, 3, view.format(2) + "; SELECT 1"), 10):
            with contextlib.suppress(psycopg.Error):
                self.observe(33, "the edition of a view on a worker that is cut off", run(old, "SELECT edition FROM v"), [[2]])

    def returner(self, cluster):
        """A view is replaced through a worker that was down when the others were cut off, and that has come back."""
        view = "CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT {} AS edition, id FROM t"
        self.migrate(view.format(1), "INSERT INTO t VALUES (1)")
        for edition in range(2, 5):
            old, (*others, away) = cluster.connect(0, options="-c weir.max_staleness=1h -c weir.consistency=bounded"), cluster.workers
            is_paused = self.rng.random() < 0.5
            away.pause() if is_paused else away.kill()
            time.sleep(self.rng.choice([1.5, 2, 4]))
            cluster.cut(others, [*cluster.voters, away])
            time.sleep(self.rng.choice([0, 2]))
            attempt(old, "SELECT edition FROM v")
            away.resume() if is_paused else away.start()
            if eventually(lambda: answer(cluster, -1, view.format(edition) + "; SELECT 1"), 10):
                with contextlib.suppress(psycopg.Error):
                    self.observe(33, "the edition of a view on a worker that is cut off", run(old, "SELECT edition FROM v"), [[edition]])
            cluster.heal()
            self.observe(24, "whether the cluster became healthy", cluster.becomes_healthy(PATIENCE), True)

    def restart_with_one_away(self, cluster):
        cluster.voters[0].kill()
        time.sleep(3)
        for how in (signal.SIGTERM, signal.SIGKILL):
            cluster.voters[1].kill(how)
            cluster.voters[1].start()
            written = eventually(lambda: answer(cluster, 0, "INSERT INTO t VALUES (1) ON CONFLICT (id) DO UPDATE SET body = '' RETURNING id"), 20)
            self.observe(24, f"whether two voters of three take writes, after one of them was restarted by {how.name}", written, True)
            if not written:
                return

    def drained_and_stopped(self, cluster):
        """Most of the workers are stopped as soon as their drains have returned, and all the voters restart just then."""
        self.only_worker = 0
        self.disconnect()
        self.must("INSERT INTO t (id) SELECT generate_series(1, 1000)")
        drained = cluster.workers[2:]
        for worker in drained:
            done = cluster.command("drain", "--fewer-replicas", worker.listen, timeout=PATIENCE)
            assert done.returncode == 0, done.stdout
        for node in cluster.voters + drained:
            node.kill()
        for node in cluster.voters:
            node.start()
        self.observe(28, "the rows, after four workers of six were drained and stopped", self.look("SELECT count(*) FROM t"), [[1000]])
        changed = eventually(lambda: answer(cluster, 0, "ALTER TABLE t ADD IF NOT EXISTS n int; SELECT 1"), 30)
        self.observe(24, "whether the schema can be changed, after drained workers were stopped and the voters restarted", changed, True)

    def outage_with_one_more(self, cluster):
        self.outage_with_one_away(cluster, earlier=0)

    def outage_with_one_away(self, cluster, earlier=4):
        connection = cluster.connect(0, options="-c weir.max_staleness=1h")
        run(connection, "INSERT INTO t VALUES (1)")
        cluster.workers[2].kill()
        time.sleep(earlier)
        cluster.voters[0].kill()
        time.sleep(2)
        served = eventually(lambda: not attempt(connection, "SELECT * FROM t"), 10)
        self.observe(22, f"whether a raised bound serves with no voters, and one worker of three down since {earlier} s before", served, True)

    def largest_row(self, cluster):
        self.migrate("CREATE TABLE wide (id int PRIMARY KEY, a text, b text)")
        insert = "INSERT INTO wide VALUES (1, repeat('x', {0} << 19), repeat('y', {0} << 19))"
        mib = next(mib for mib in range(44, 0, -3) if not self.send(insert.format(mib), expected=["53200", "54000"])["code"])

        def succeeds(name, of):
            words = [name, "--url", f"postgresql://weir@{of.workers[0].sql}/weir", f"{cluster.dir}/backup"]
            return subprocess.run([cluster.binary, *words], capture_output=True).returncode == 0
        with Cluster(cluster.binary, "256MiB", port_offset=self.port_offset + 20) as fresh:
            if succeeds("backup", cluster):
                self.observe(45, f"whether a row of {mib} MiB was restored into nodes of the same size", succeeds("restore", fresh), True)

    def wear(self, cluster):
        """Migrations must leave a table fit for use: many that fail, and an index of values that are costly as keys."""
        self.must("INSERT INTO t VALUES (1)")
        for count in [38] * 42 + [1] * 40:
            columns = ", ".join(f"ADD c{n} timestamptz DEFAULT now()" for n in range(count))
            self.send(f"ALTER TABLE t {columns}, ADD CHECK (c0 IS NULL)", kind="migration", expected=["23514", "54011"])
        self.send("ALTER TABLE t ADD z int", kind="migration", blame=36)
        self.migrate("CREATE TABLE sums (id int PRIMARY KEY, amounts numeric[])")
        self.must("INSERT INTO sums SELECT 0, array_agg(1e9999 + n) FROM generate_series(1, 600) n")
        self.send("CREATE INDEX ON sums (amounts)", kind="migration", expected=["54000"])
        self.send("DELETE FROM sums WHERE id = 0", blame=35)

    def freed_room(self, cluster):
        """What is dropped, or fails to be made, must give its room back. Each of these takes about as much as the table."""
        def mib():
            sizes = []
            for path in glob.glob(f"{cluster.workers[0].dir}/store/**/*.sst", recursive=True):
                with contextlib.suppress(FileNotFoundError):
                    sizes.append(os.path.getsize(path))
            return sum(sizes) >> 20
        self.migrate("CREATE TABLE notes (id int PRIMARY KEY, n int, body text)")
        with cluster.connect() as connection, connection.cursor().copy("COPY notes FROM STDIN") as stream:
            stream.write("".join(f"{id}\t{id % 19_999}\t{self.rng.randbytes(300).hex()}\n" for id in range(20_000)))
        assert eventually(lambda: mib() > 5, 60), "the rows were not flushed"
        self.migrate("CREATE INDEX by_body ON notes (body)",
                     "CREATE MATERIALIZED VIEW common AS SELECT body, count(*) AS n FROM notes GROUP BY body ORDER BY n DESC, body LIMIT 5")
        self.send("CREATE UNIQUE INDEX ON notes (n)", kind="migration", expected=["23505"])
        assert eventually(lambda: mib() > 25, 60), "the indexes were not flushed"
        self.migrate("DROP INDEX by_body", "DROP MATERIALIZED VIEW common")
        self.must("ALTER SYSTEM SET weir.history = 0")  # Until now the history has kept them, and it must let them go.
        for most, what in [(14, "indexes"), (1, "a table")]:  # The rows have under 13 MiB.
            eventually(lambda: mib() <= most, PATIENCE)
            self.observe(41, f"the MiB of a store, after dropping {what}", max(mib(), most), most)
            self.migrate("DROP TABLE IF EXISTS notes")

    def deleted_room(self, cluster):
        """Inserts fill a disk. Deleting half of the rows must make room for a fifth, and harm none of the others."""
        def add():
            with self.trying("an INSERT of 1 MB", expected=["53100"]) as event:
                self.connection.execute("INSERT INTO files (body) SELECT unnest($1::bytea[])", [[self.rng.randbytes(40_000) for _ in range(25)]])
            return event["code"] is None
        try:
            self.migrate("CREATE TABLE files (id serial PRIMARY KEY, body bytea)")
            added, kept = 0, "SELECT count(*), sum(length(body)) FROM files WHERE id % 16 >= 8 AND id <= {}"
            while eventually(add, 3):
                added += 1
            before = self.look(kept := kept.format(self.look("SELECT max(id) FROM files")[0][0]))
            deleted = all(eventually(lambda: not self.send(f"DELETE FROM files WHERE id % 16 = {rest}", expected=["53100"])["code"], 20)
                          for rest in range(8))
            fits = deleted and all(eventually(add, 90) for _ in range(added // 5))
            self.observe(6, "whether rows of a full disk could be deleted, and fewer then added", [deleted, fits], [True, True])
            self.observe(6, "the rows that were not deleted", self.look(kept), before)
        finally:
            subprocess.run(["umount", "--lazy", cluster.workers[0].dir])

    def crowded_history(self, cluster):
        """Many migrations pass, and large writes fill the log's memory of recent keys. A brief writer of a new key still has no rival."""
        self.migrate("CREATE TABLE u (id int PRIMARY KEY, n int)", "INSERT INTO u SELECT i, i FROM generate_series(1, 7000) i")
        for n in range(60):
            self.migrate(f"CREATE MATERIALIZED VIEW v{n} WITH (key = 'n') AS SELECT n, sum(id + {n}) FROM u WHERE id > {n} GROUP BY n")
        connection = cluster.connect()
        run(connection, "BEGIN", "INSERT INTO t VALUES (0)")
        for first in range(1, 24_000, 4000):
            self.must(f"INSERT INTO t SELECT generate_series({first}, {first + 3999})")
        error = attempt(connection, "COMMIT")
        self.observe(35, "the error of a writer of a new key, after 60 builds", error and f"{error.sqlstate} {error}", None)

    def quiet_expiry(self, cluster):
        """A row leaves a window that is too large to keep whole. In a busy cluster a write would hide an answer that has outlived its time."""
        self.migrate("CREATE TABLE u (id int PRIMARY KEY, g text, due timestamptz)",
                     "INSERT INTO u SELECT i, i || repeat('x', 300), '2100-01-01' FROM generate_series(1, 1500) i",
                     "CREATE MATERIALIZED VIEW v WITH (key = 'g') AS SELECT g, count(*) AS n FROM u WHERE due > now() GROUP BY g")
        reads = ["SELECT count(*) FROM v", "SELECT n FROM v WHERE g LIKE '%z'", "SELECT n FROM v WHERE g = 'z'"]
        self.only_worker = 0
        self.disconnect()
        self.must("INSERT INTO u VALUES (0, 'z', now() + interval '5 s')")
        for sql in reads * 3:
            self.look(sql)
        time.sleep(6)
        self.observe(13, "the groups of a window, after the last has left it", [self.look(sql) for sql in reads], [[[1500]], [], []])

    def many_migrations(self, cluster):
        """A writer is open while 300 migrations read the rows of other tables."""
        self.migrate("CREATE TABLE u (id int PRIMARY KEY)")
        connection = cluster.connect()
        run(connection, "BEGIN", "INSERT INTO t VALUES (1)")
        with cluster.connect(1) as other:
            for _ in range(150):
                run(other, "SELECT count(*) FROM u; ALTER TABLE u ADD c int", "SELECT count(*) FROM u; ALTER TABLE u DROP c")
        error = attempt(connection, "COMMIT")
        self.observe(35, "the error of a writer that was open across 300 migrations", error and f"{error.sqlstate} {error}", None)
