"""Faults, and acts of an operator, that cannot be undone. Each has a small cluster to itself, after the run, and any refusal there is excused."""
import contextlib, copy, glob, os, subprocess, time

import psycopg

from cluster import Cluster, eventually, run
from disks import flip_bit
from trials import Abandoned, Trial


def answer(cluster, worker, sql):
    """The rows, or None. The cluster may refuse to go on, or even to connect, and so this is no `request`."""
    with contextlib.suppress(psycopg.Error), cluster.connect(worker, connect_timeout=2) as connection:
        return run(connection, "SET weir.consistency = 'strict'", "SET statement_timeout = '5s'", sql)


class Operator(Trial):
    SHAPES = dict.fromkeys(["drain-nowhere", "forced-rollback", "damaged-replicas"], dict(voters=3))
    FORMS, FIRST_PORT, ARE_FAULTS = list(SHAPES), 400, True

    def __init__(self, audit, form):
        super().__init__(copy.copy(audit), form)
        self.form = form

    def run(self):
        self.port_offset = self.FIRST_PORT + 40 * self.FORMS.index(self.form)
        cluster = Cluster(self.audit.cluster.binary, port_offset=self.port_offset, **self.SHAPES[self.form])
        with cluster as self.audit.cluster, contextlib.suppress(Abandoned):
            self.migrate("CREATE TABLE t (id int PRIMARY KEY, body text)")
            if self.ARE_FAULTS:
                self.audit.record.add("fault", fault=self.form)
            getattr(self, self.form.replace("-", "_"))(self.audit.cluster)

    def trying(self, sql, **fields):
        return super().trying(sql, excused=True, **fields)

    def drain_nowhere(self, cluster):
        """Three workers hold three replicas, so a drain can only wait or be refused."""
        self.must("INSERT INTO t (id) SELECT generate_series(1, 1000)")
        drained = False
        with contextlib.suppress(subprocess.TimeoutExpired):
            drained = cluster.command("drain", cluster.workers[2].listen, timeout=12).returncode == 0
        self.observe(28, "whether a drain returned, with no worker to take its shards", drained, False)
        self.only_worker = 0
        self.disconnect()
        if cluster.status()["healthy"]:
            fewest = self.look("SELECT min(n) FROM (SELECT count(*) AS n FROM weir_homes GROUP BY shard) t")
            self.observe(27, "the fewest replicas of a shard, in a healthy cluster", fewest, [[3]])

    def forced_rollback(self, cluster):
        """Recovery is forced on an old disk. That may lose earlier writes, but none that is acknowledged afterwards."""
        behind, rolled_back, lost = cluster.voters
        old = rolled_back.copy_disk()
        behind.kill()
        time.sleep(2)
        for id in range(60):
            self.send(f"INSERT INTO t (id) VALUES ({id})")
        lost.wipe()
        rolled_back.restore_disk(old)
        behind.start(), rolled_back.start()
        time.sleep(2)
        for voter in (behind, rolled_back):
            cluster.command("force-recovery", voter.listen)
        eventually(lambda: cluster.status().get("leader"), 10)
        acknowledged, deadline = [], time.monotonic() + 10
        for id in range(1000, 1020):
            if time.monotonic() < deadline and answer(cluster, id % 3, f"INSERT INTO t (id) VALUES ({id}) RETURNING id"):
                acknowledged.append(id)
        lost.start()
        cluster.becomes_healthy(15 if acknowledged else 0)
        for worker in range(3 if acknowledged else 0):
            if (rows := answer(cluster, worker, "SELECT id FROM t")) is not None:
                self.observe(2, f"the writes since a forced recovery that worker{worker} lacks", [id for id in acknowledged if (id,) not in rows], [])

    def damaged_replicas(self, cluster):
        """Every worker has a bit flipped, each in another shard, so that every row still has two intact copies."""
        with cluster.connect() as connection, connection.cursor().copy("COPY t FROM STDIN") as stream:
            stream.write("".join(f"{id}\t{self.rng.randbytes(150).hex()}\n" for id in range(40_000)))

        def rows_of(worker):
            with contextlib.suppress(FileNotFoundError):
                return [path for path in glob.glob(f"{worker.dir}/store/*/*.sst") if os.path.getsize(path) > 10_000_000]
        assert eventually(lambda: all(map(rows_of, cluster.workers)), 60), "the rows were not flushed into one file"
        time.sleep(2)
        for worker, part in zip(cluster.workers, (0.004, 0.06, 0.95)):  # The rows lie in the order of their 32 shards.
            worker.kill()
            for path in rows_of(worker)[:1]:
                flip_bit(path, int(os.path.getsize(path) * part))
        for worker in reversed(cluster.workers):
            worker.start()
        time.sleep(20)
        whole = eventually(lambda: answer(cluster, 0, "SELECT count(*) FROM t WHERE body <> ''") == [(40_000,)], 40)
        self.observe(7, "whether all rows can be read, after damage to another shard of each worker", whole, True)
