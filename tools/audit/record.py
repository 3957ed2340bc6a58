"""The record is a list of events, each a line of JSON. A `Client` adds one for every request, with its times and its outcome."""
import contextlib, decimal, hashlib, json, os, random, signal, threading, time

import psycopg

PATIENCE = 150  # Seconds. No fault lasts half as long, so a statement or a recovery that takes longer has hung.
OFFSET = time.time() - time.monotonic()


def now():
    """The wall clock, but never stepping. All processes share it."""
    return time.monotonic() + OFFSET


def summary(rows, sql, limit=None):
    """Rows in a form that compares equal whichever database gave them. Beyond `limit`, or 40, their number and a hash."""
    rows = [[int(value) if isinstance(value, decimal.Decimal) else value for value in row] for row in rows]
    if "ORDER BY" not in sql:
        rows.sort(key=str)
    return rows if len(rows) <= (limit or 40) else f"{len(rows)} rows, {hashlib.sha1(str(rows).encode()).hexdigest()[:12]}"


class Record:
    def __init__(self, path):
        self.path, self.file = path, os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND)

    def add(self, kind, **fields):
        os.write(self.file, json.dumps({"kind": kind, "at": now(), **fields}).encode() + b"\n")


def load(path):
    with open(path) as lines:
        return [json.loads(line) for line in lines]


class Hang(Exception):
    pass


def hang(*_):
    raise Hang


def alarm(seconds):
    """Gives what was left of the last alarm. Only the main thread can have one: whoever starts another waits for it."""
    if threading.current_thread() is threading.main_thread():
        signal.signal(signal.SIGALRM, hang)
        return signal.alarm(seconds)


class Client:
    """One connection at a time, to any worker. It outwaits faults, so that it sees every verdict of the worker's."""
    levels = [("session", 1)]  # The consistency and the staleness bound, in seconds, that a connection may choose.

    def __init__(self, audit, name, worker=None, user="weir"):
        self.audit, self.name, self.only_worker, self.user = audit, name, worker, user
        self.rng = random.Random(f"{audit.options.seed} {name}")
        self.connection = None

    def run(self):
        while not self.audit.stopping.is_set():
            self.act()

    def pick(self, weights):
        """A random kind of request, of those that `--without` has left; or None."""
        kinds = [kind for kind in weights if self.audit.allows(kind)]
        return self.rng.choices(kinds, [weights[kind] for kind in kinds])[0] if kinds else None

    def execute(self, sql):
        return self.connection.execute(sql)

    def connect(self):
        deadline = now() + PATIENCE
        while self.connection is None:
            cluster = self.audit.cluster
            worker = self.rng.randrange(len(cluster.workers)) if self.only_worker is None else self.only_worker
            level, bound = self.rng.choice(self.levels)
            self.session = {"client": self.name, "worker": cluster.workers[worker].name, "opened": now(), "level": level, "bound": bound}
            options = f"-c weir.max_staleness={bound}s" + f" -c weir.consistency={level}" * (level != "auto")  # `auto` must be the default.
            try:
                self.connection = cluster.connect(worker, self.user, connect_timeout=2, cursor_factory=psycopg.RawCursor, options=options)
                self.connection.prepare_threshold = 10**9  # Only when asked.
            except psycopg.Error:
                if now() > deadline:
                    raise
                time.sleep(0.1)

    def disconnect(self):
        if self.connection is not None:
            self.connection.close()
        self.connection = None

    @contextlib.contextmanager
    def request(self, kind, **fields):
        """Records what is done within it. `code` is then None, a SQLSTATE, "lost" for the connection, or "hang"."""
        self.connect()
        event = {**self.session, "sent": now(), "code": None, **fields}
        outer = alarm(PATIENCE)  # A trial may make a request on one connection within a request on another.
        try:
            yield event
        except psycopg.Error as error:
            while isinstance(error.__context__, psycopg.Error) and not error.sqlstate:
                error = error.__context__
            event.update(code=error.sqlstate or "lost", message=str(error)[:300])
        except Hang:
            event.update(code="hang", message=f"no reply in {PATIENCE} s")
        alarm(outer)
        event.setdefault("answered", now())
        self.audit.record.add(kind, **event)
        if event["code"] in ("57P03", "40003", "53100"):
            time.sleep(0.1)
        # Most clients stay on a worker that refuses them, which is where a stale answer would come from.
        idle = self.connection and self.connection.info.transaction_status == psycopg.pq.TransactionStatus.IDLE
        if not idle or event["code"] == "0A000" or self.rng.random() < (0.1 if event["code"] else 0.003):
            self.disconnect()
