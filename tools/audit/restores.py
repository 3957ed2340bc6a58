"""Restores a backup into a cluster of another size, and records all that it holds as one read, made when the backup was."""
import glob, os, random, subprocess, time

import schema
from cluster import Cluster, run
from disks import flip_bit
from faults import GIVE_UP_AFTER
from record import PATIENCE, summary

NEVER_RESTORED = ["SELECT id FROM lines WHERE id >= (SELECT nextval('lines_id_seq'))",
                  "SELECT 1 WHERE NOT EXISTS (SELECT 1 FROM pg_roles WHERE rolname = 'guest')",
                  f"SELECT 1 WHERE current_setting('weir.give_up_after') <> '{GIVE_UP_AFTER}s'",
                  "SELECT 1 FROM pg_class WHERE relname = 'weir_unfinished_restore'", schema.TEMPORARY]


class Restore:
    FORMS = ["damaged-backup", "interrupted-restore"]

    def __init__(self, audit, backup, harmed):
        self.audit, self.backup, self.harmed, self.folder = audit, backup, harmed, backup["folder"]
        self.rng = random.Random(f"{audit.options.seed} {harmed}")

    def run(self):
        record, shape = self.audit.record, dict(workers=3, voters=3) if self.harmed else dict(workers=2)
        with Cluster(self.audit.cluster.binary, port_offset=300, **shape) as cluster:
            urls = [word for worker in cluster.workers for word in ("--url", f"postgresql://weir@{worker.sql}/weir")]
            self.command, ended = [cluster.binary, "restore", *urls, self.folder], False
            if self.audit.allows("damaged-backup"):
                self.damage()
            if self.harmed and self.audit.allows("interrupted-restore"):
                ended = self.interrupt(cluster)
            if not ended and (done := self.restore()).returncode and not (self.harmed and self.is_whole(cluster)):
                return record.add("restore", problem=f"a backup could not be restored: {done.stderr[-500:]}")
            with cluster.connect() as connection:
                answers = [(sql, summary(connection.execute(sql), sql)) for sql in schema.everything()]
                broken = [sql for sql in [*schema.NEVER, *NEVER_RESTORED] if run(connection, sql)]
            record.add("read", **{field: self.backup[field] for field in ("client", "folder", "opened", "sent", "answered", "code")},
                       form="restored", level="strict", bound=1, answers=answers)
            record.add("restore", problem=broken and f"in a restored backup, these have rows: {broken}")

    def restore(self):
        return subprocess.run(self.command, capture_output=True, text=True, timeout=PATIENCE)

    def observe(self, promise, what, seen):
        self.audit.record.add("observation", form="restore", promise=promise, what=what, seen=seen, allowed=[[]])

    def damage(self):
        """A restore that refuses must change nothing, or the next would find that the cluster is not new."""
        files = [path for path in glob.glob(f"{self.folder}/**", recursive=True) if os.path.isfile(path)]
        self.observe(61, "the files of a backup that others can read", [path for path in files if os.stat(path).st_mode & 0o077])
        manifest, rows, passed = f"{self.folder}/manifest.json", [path for path in files if os.path.getsize(path)], []
        for path in [*self.rng.choices(rows, k=5), *[manifest] * 15]:
            offset = self.rng.randrange(os.path.getsize(path))
            flip_bit(path, offset)
            if subprocess.run([self.command[0], "restore", "--check", self.folder], capture_output=True).returncode == 0:
                with open(path, "rb") as file:
                    passed.append(f"{os.path.basename(path)}: {file.read()[max(0, offset - 30):offset + 10]}")
            flip_bit(path, offset)
        self.observe(7, "the flipped bits that the check of a backup passed", passed)
        flip_bit(path := max(set(rows) - {manifest}, key=os.path.getsize), 0)
        self.observe(61, "the damaged files that were restored", [path] * (self.restore().returncode == 0))
        flip_bit(path, 0)

    def interrupt(self, cluster):
        """Kills a restore, or nodes beneath it, twice. Gives whether it came to its end all the same."""
        for _ in range(2):
            restore = subprocess.Popen(self.command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
            time.sleep(0.2 + self.rng.random() * 2)
            victims = self.rng.choice([[], [self.rng.choice(cluster.workers)], [self.rng.choice(cluster.voters)], cluster.nodes])
            self.audit.record.add("fault", fault="interrupted-restore", node=" ".join(node.name for node in victims))
            for victim in victims or [restore]:
                victim.kill()
            for victim in victims:
                victim.start()
            restore.wait(PATIENCE)
            cluster.becomes_healthy(PATIENCE)
            if restore.returncode == 0:
                return True
        return False

    def is_whole(self, cluster):
        """Whether the last step of an interrupted run went through, after which the cluster is no longer new."""
        with cluster.connect() as connection:
            return run(connection, "SELECT relname FROM pg_class WHERE relname IN ('posts', 'weir_unfinished_restore')") == [("posts",)]
