"""Data that moves between clusters: restores that race, and the folders, nodes and backups of other releases."""
import re, shutil, signal, subprocess, tempfile, time

from cluster import Cluster, eventually, run
from lasting import Operator, answer
from record import PATIENCE

# The keys are of many types and lengths, so that a change of their encoding shows. {0} tells one database from another.
DATABASE = [
    "CREATE TABLE owners (id serial PRIMARY KEY, name text UNIQUE, share numeric, seen timestamptz DEFAULT '200{0}-01-01')",
    "CREATE TABLE items (id int PRIMARY KEY, owner int REFERENCES owners, n int CHECK (n > 0))",
    "CREATE TABLE only_{0} (id int PRIMARY KEY)",
    "CREATE INDEX ON owners (share); CREATE INDEX ON owners (seen)",
    "INSERT INTO owners (name, share) SELECT repeat('{0}', i * 60), (repeat('{0}', i * 60) || '.' || repeat('7', i * 60))::numeric FROM generate_series(1, 40) i",
    "INSERT INTO items SELECT i * {0}, i % 40 + 1, {0} FROM generate_series(1, 5000) i",
    "CREATE MATERIALIZED VIEW totals WITH (key = 'owner') AS SELECT owner, sum(n) AS n FROM items GROUP BY owner",
    "CREATE ROLE role_{0}",
    "ALTER SYSTEM SET weir.give_up_after = '10{0}s'",
]
CONTENTS = """SELECT (SELECT md5(string_agg(id || name || share || seen, '' ORDER BY id)) FROM owners), (SELECT sum(id + owner + n) FROM items),
    (SELECT n FROM totals WHERE owner = 7), current_setting('weir.give_up_after'),
    (SELECT string_agg(relname, ' ' ORDER BY relname) FROM pg_class WHERE relname LIKE 'only%' OR relname LIKE '%unfinished%'),
    (SELECT string_agg(rolname, ' ' ORDER BY rolname) FROM pg_roles WHERE rolname !~ '^pg_'), (SELECT count(*) FROM pg_constraint), """ + ", ".join(
    f"(SELECT id FROM owners WHERE share = '{digit * length}.{'7' * length}'), (SELECT id FROM owners WHERE name = '{digit * length}')"
    for digit in "12" for length in (60, 600, 2400))


def protocol(binary):
    with open(binary, "rb") as file:
        return set(re.findall(rb"weir/0\d\d", file.read()))


def contents(cluster, worker=0, seconds=30):
    """None unless they are served."""
    seen = []
    eventually(lambda: seen.append(answer(cluster, worker, CONTENTS)) or seen[-1], seconds)
    return seen[-1] and repr(seen[-1])


def url(worker):
    return "--url", f"postgresql://weir@{worker.sql}/weir"


class Archivist(Operator):
    SHAPES = {"racing-restores": {}, "older-releases": {}}
    FORMS, FIRST_PORT, ARE_FAULTS = list(SHAPES), 400, False

    def another(self, place, binary=None, **shape):
        return Cluster(binary or self.audit.cluster.binary, port_offset=self.port_offset + 100 * place, **shape)

    def fill(self, cluster, number):
        return self.back_up(cluster, *(sql.format(number) for sql in DATABASE))

    def back_up(self, cluster, *statements):
        """Gives the contents after these, and the folder of a backup of them."""
        with cluster.connect() as connection:
            run(connection, *statements)
        folder = tempfile.mkdtemp(dir=self.audit.cluster.dir) + "/backup"
        subprocess.run([cluster.binary, "backup", *url(cluster.workers[0]), folder], check=True, capture_output=True)
        assert (due := contents(cluster)), "the contents could not be read"
        return due, folder

    def restore(self, cluster, folder):
        return subprocess.Popen([cluster.binary, "restore", *url(self.rng.choice(cluster.workers)), folder],
                                stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)

    def racing_restores(self, _):
        """Restores of two backups begin together, or one stands still midway, and goes on during the other or after it. The second
        has either the same schema and other rows, and so may take over, or another schema."""
        with self.another(1) as source:
            earlier, later = self.fill(source, 1), self.back_up(source, "UPDATE items SET id = -id, n = 3", "UPDATE owners SET seen = now()")
        with self.another(1) as source:
            stranger = self.fill(source, 2)
        for backups in [(earlier, later)] * 7 + [(earlier, stranger)] * 3:
            with self.another(1) as cluster:
                first, begun = self.restore(cluster, backups[0][1]), self.rng.choice(["weir_unfinished_restore", "items", None])
                with cluster.connect() as connection:
                    while begun and first.poll() is None and not run(connection, f"SELECT 1 FROM pg_class WHERE relname = '{begun}'"):
                        pass
                if begun:
                    time.sleep(self.rng.random() ** 2 * 0.15)
                    first.send_signal(signal.SIGSTOP)
                second = self.restore(cluster, backups[1][1])
                time.sleep(self.rng.random() ** 2 * 3)
                first.send_signal(signal.SIGCONT)
                restored = [due for restore, (due, _) in zip((first, second), backups) if restore.wait(PATIENCE) == 0]
                if not restored and self.restore(cluster, backups[1][1]).wait(PATIENCE) == 0:
                    restored = [backups[1][0]]
                self.observe(61, "the backups that were said to be restored, beside the cluster's contents", restored, [contents(cluster)])

    def older_releases(self, ours):
        due, _ = self.fill(ours, 1)
        for binary in self.audit.options.older:
            with self.another(1, binary) as theirs:
                theirs_due, backup = self.fill(theirs, 2)
                for cluster, guest, right in [(ours, theirs.binary, due), (theirs, ours.binary, theirs_due)]:
                    if protocol(guest) != protocol(cluster.binary):
                        self.admit(cluster, guest)
                    self.take_over(cluster, guest, right)
            with self.another(1) as fresh:
                status = self.restore(fresh, backup).wait(PATIENCE)
                self.observe(45, f"the restore of a backup of {binary}", [status, contents(fresh)], [0, theirs_due])

    def admit(self, cluster, binary):
        """An empty worker of another protocol must neither join nor stop anyone."""
        guest = cluster.add()
        guest.command[0] = binary
        guest.start()
        time.sleep(4)
        members = cluster.workers[:3]
        seen = [answer(cluster, -1, "SELECT 1 FROM items LIMIT 1"), guest.listen in str(cluster.status().get("cluster")), all(node.alive() for node in members)]
        self.observe(65, f"what a worker of {binary} served, whether it joined, and whether the others ran", seen, [None, False, True])
        guest.kill()
        shutil.rmtree(guest.dir, ignore_errors=True)

    def take_over(self, cluster, binary, due):
        """Another release is started on the folders, of the voter, of the workers and of all. It may serve them rightly or refuse
        them, and must leave them fit for their own."""
        nodes = cluster.nodes[:4]
        for taken in (nodes[:1], nodes[1:], nodes):
            for release in (binary, cluster.binary):
                for node in nodes:
                    node.kill(signal.SIGTERM)
                for node in nodes:
                    node.command[0] = release if node in taken else cluster.binary
                    node.start()
                is_own = release == cluster.binary
                self.observe(31, f"what {release} served from folders of {cluster.binary}, after {binary} had {len(taken)} of them",
                             contents(cluster, seconds=60 if is_own else 4), due, *[None] * (not is_own))
