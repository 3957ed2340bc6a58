"""A throwaway PostgreSQL on loopback, for a cluster to follow."""

import glob
import os
import shutil
import signal
import subprocess
import tempfile
from typing import Self

import psycopg
from cluster import eventually

NOBODY = 65534  # PostgreSQL refuses to run as root.


class Postgres:
    """A server whose database `postgres` is open to the superuser `weir`."""

    def __init__(self, port: int) -> None:
        self.port, self.dir = port, tempfile.mkdtemp(prefix="weir-postgres-")
        self.url = f"postgres://weir@127.0.0.1:{port}/postgres"
        self.owner = NOBODY if os.geteuid() == 0 else None
        if self.owner:
            os.chown(self.dir, NOBODY, NOBODY)
        flags = ["--username=weir", "--auth=trust", "--locale=C.UTF-8", "-EUTF8", "--no-sync"]
        assert self.spawn("initdb", *flags).wait() == 0, "initdb failed"
        self.start()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.crash()
        shutil.rmtree(self.dir, ignore_errors=True)

    def spawn(self, name: str, *flags: str) -> subprocess.Popen[bytes]:
        program = shutil.which(name) or max(glob.glob(f"/usr/lib/postgresql/*/bin/{name}"))
        return subprocess.Popen(
            [program, "-D", f"{self.dir}/data", *flags],
            cwd=self.dir,
            user=self.owner,
            group=self.owner,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )

    def start(self) -> None:
        flags = ["-h", "127.0.0.1", "-p", str(self.port), "-k", "", "--max_slot_wal_keep_size=10GB"]
        self.process = self.spawn("postgres", *flags, "--wal_level=logical", "--fsync=off", "--timezone=UTC")
        assert eventually(self.is_ready, 60), "PostgreSQL did not start"

    def is_ready(self) -> bool:
        try:
            self.connect().close()
        except psycopg.OperationalError:
            return False
        return True

    def crash(self) -> None:
        """Ends it and its children at once, with no checkpoint."""
        self.process.send_signal(signal.SIGQUIT)
        self.process.wait()

    def connect(self, user: str = "weir") -> psycopg.Connection:
        return psycopg.connect(self.url, user=user, autocommit=True, prepare_threshold=None)
