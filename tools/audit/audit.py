"""Records what clients of a Weir cluster send and get back while its nodes fail, and checks that against promises.md.

Exits with 0 if every promise held, 1 if one was violated, and 2 if the run shows too little to tell. Faults of the network, power loss
and full disks take root.
"""
import argparse, collections, logging, multiprocessing, os, random, re, shutil, signal, sys, tempfile, threading, time, traceback

sys.dont_write_bytecode = True
import aimed, check, clients, listeners, locks, objects, overlaps, record, schema, selftest, trials
from cluster import Cluster, isolate, run
from disks import Disk
from faults import GIVE_UP_AFTER, Faults, metric
from following import Subscriber
from lasting import Operator
from machine import Machine, build_shim
from past import Historian
from record import Client, now, summary
from releases import Archivist
from restores import Restore
from scenes import Scene

TRIALS = trials.CLIENTS + overlaps.CLIENTS + locks.CLIENTS + objects.CLIENTS + listeners.CLIENTS
KINDS = {"reads": [*clients.Reader.FORMS], "past": [*Historian.PAST_FORMS], "views": [*list(schema.VIEWS)[1:], "versioned"],
         "writes": [*clients.Writer.WRITES, *clients.SlowWriter.WRITES, *clients.Loader.WRITES],
         "changes": [*clients.Writer.CHANGES], "races": [*clients.Racer.RACES],
         "migrations": [*clients.Replacer.CHANGES, *clients.Migrator.CHANGES], "faults": [*Faults.KINDS, *aimed.Commit.FORMS, "old-block"],
         "trials": [form for client in TRIALS for form in client.FORMS], "lasting": Operator.FORMS, "subscriptions": Subscriber.FORMS,
         "scenes": Scene.FORMS + Archivist.FORMS,
         "backups": ["clock-check", *Restore.FORMS]}
SPLITTING_WORKERS = 18  # A small cluster's 32 shards split at 17.
WITHOUT_TLS = ["prepared-export", "bound-portal", "undone-portal", "copy-in-batch", *overlaps.Flusher.FORMS]
CLOCK_CHECK = ["CREATE TABLE fresh (id int PRIMARY KEY, at timestamptz CHECK (at > now() - interval '5 s'))", "INSERT INTO fresh VALUES (1, now())"]


class Audit:
    def __init__(self, options, cluster, disks, machines, path):
        self.options, self.cluster, self.disks, self.record = options, cluster, disks, record.Record(path)
        self.machines, self.accounts = machines, []  # The second is what remains to be looked at when the run is over.
        self.stopping, self.calm = multiprocessing.Event(), multiprocessing.Event()
        self.upgraded = multiprocessing.Event()  # A client is a fork, and does not see the cluster's binary change.
        self.calm.set()
        self.reads = {sql: weight for sql, weight in schema.READS.items() if self.allows(sql.split("FROM ")[1].split()[0])}

    def allows(self, kind):
        return kind not in self.options.without

    def set_up(self):
        rows, start = self.options.rows, int(now())
        loads = [("users", (0, schema.USERS + 1)), ("stories", (1, schema.STORIES + 1)), ("follows", (0, 300)),
                 ("posts", (0, rows + 1), (start, start + self.options.seconds + 120)), ("tags", (1, rows + 1, 7))]
        with self.cluster.connect() as connection:
            run(connection, *(f"CREATE TABLE {table} ({columns})" for table, columns in schema.TABLES.items()), *schema.CONTESTED,
                *trials.SCHEMA, *overlaps.schema(rows // 2), *aimed.SCHEMA, *CLOCK_CHECK * self.allows("clock-check"))
            run(connection, f"ALTER ROLE guest LOGIN{self.cluster.password_clause}")
            for load in loads:
                clients.copy(connection, load)
            run(connection, *(schema.create_view(name, *view) for name, view in schema.VIEWS.items()),
                schema.create_view("versioned", "story", schema.edition(0)),
                f"ALTER SYSTEM SET weir.give_up_after = '{GIVE_UP_AFTER}s'",
                f"ALTER SYSTEM SET weir.max_backfill_rate = {rows // 2}")  # So that faults land within backfills.
        expected = {"fault": "faults", "migration": "migrations", "restore": "backups", "verdict": "trials", "past-read": "past-read"}
        self.record.add("setup", loads=loads, options=vars(self.options), expected=[kind for kind in expected if self.allows(expected[kind])])

    def start(self, client):
        def play():
            signal.signal(signal.SIGTERM, signal.SIG_DFL)
            try:
                client.run()
            except Exception:
                self.record.add("broken", client=client.name, trace=traceback.format_exc())
        process = multiprocessing.get_context("fork").Process(target=play, name=client.name, daemon=True)
        process.start()
        return process

    def run(self):
        self.set_up()
        crowd = [clients.Writer(self, 0), clients.Writer(self, 1), clients.Writer(self, 2), clients.SlowWriter(self, 3), clients.Loader(self, 4),
                 *(clients.Reader(self, f"reader{n}") for n in range(self.options.readers)),
                 *(clients.Racer(self, f"racer{n}") for n in range(3) if self.allows("races")),
                 *[Historian(self, "historian")] * self.allows("past"),
                 clients.Replacer(self, "replacer"), clients.Migrator(self, "migrator0"), clients.Migrator(self, "migrator1"),
                 *(client(self, client.__name__.lower()) for client in TRIALS if self.allows("trials")),
                 *[clients.Backups(self, "backups")] * self.allows("backups")]
        processes, faults, done = [self.start(client) for client in crowd], Faults(self), threading.Event()
        watcher = threading.Thread(target=faults.watch, args=[done], daemon=True)
        watcher.start()
        try:
            healthy = faults.run(until=now() + self.options.seconds)
            self.stopping.set()
            if healthy and faults.wait("clients", lambda: not any(process.is_alive() for process in processes)):
                self.inspect(faults)
        finally:
            for process in processes:
                process.kill()
            done.set()
            watcher.join()

    def inspect(self, faults):
        """Once all is quiet, reads everything through every worker, and so from every replica."""
        time.sleep(check.SETTLING)  # From here on, no refusal is excused.
        with self.cluster.connect() as connection:
            faults.wait("migrations", lambda: not run(connection, "SELECT * FROM weir_migrations"))
            faults.wait("temporary tables", lambda: not run(connection, schema.TEMPORARY))
            self.record.add("counter", value=run(connection, "SET weir.consistency = 'strict'", "SELECT n FROM counters")[0][0])
        self.record.add("keeping", **{name: sum(metric(worker, f"weir_{name}_total") for worker in self.cluster.workers) for name in check.KEEPING})
        self.record.add("forwarding", reads=sum(metric(worker, "weir_view_reads_hosted_total") for worker in self.cluster.workers))
        position = max(metric(voter, "weir_log_position") for voter in self.cluster.voters)
        for account in self.accounts:
            account()
        rng = random.Random(self.options.seed)
        for worker in range(len(self.cluster.workers)):
            client = Client(self, "inspector", worker)
            client.levels = [("strict", 1)]
            keyed = [f"SELECT * FROM {name} WHERE {key} IN ({', '.join(map(str, [*range(1, 31), *rng.sample(range(31, 400), 30)]))})"
                     for name, (key, _) in schema.VIEWS.items() if key not in (None, "name")]
            for sql in [*map(schema.whole, schema.TABLES), *(f"SELECT * FROM {name}" for name in [*schema.VIEWS, "versioned"]), *keyed]:
                with client.request("read", form="final", limit=10**9) as event:
                    event["answers"] = [(sql, summary(client.execute(sql), sql, 10**9))]
        faults.wait("a shorter log", lambda: all(metric(voter, "weir_log_truncated_position") > position / 2 for voter in self.cluster.voters))


def record_run(options, folder):
    """Leaves the record and the nodes' logs in `folder`, and gives the events."""
    flags = ["--view-memory", options.view_memory] if options.view_memory else []
    path, disks, machines = f"{folder}/record.jsonl", {}, {}

    def prepare(cluster):
        while "outgrow" in options.first and len(cluster.workers) < SPLITTING_WORKERS:
            cluster.add()
        if options.certificates:
            cluster.certify()
        shim = build_shim(cluster.dir)
        machines.update({node: Machine(node, shim) for node in cluster.nodes})
        for place, node in [*enumerate(cluster.voters), *enumerate(cluster.workers)]:
            node.command += ["--zone", f"zone{place % options.zones}"]
            node.environment.update({"WEIR_TEST_KEEPING": options.keeping} if options.keeping else {})
        if not set(Faults.NEED_DISKS) <= set(options.without):
            disks.update({node: Disk(node) for node in cluster.nodes})
        cluster.set_aside(options.workers)

    with Cluster(options.weir, f"{options.memory}MiB", workers=options.workers, voters=options.voters, threads=options.threads,
                     flags=flags, prepare=prepare) as cluster:
        audit = Audit(options, cluster, disks, machines, path)
        try:
            audit.run()
            for node in cluster.nodes:
                node.kill()
            operators = [audit.start(kind(audit, form)) for kind in (Operator, Scene, Subscriber) for form in kind.FORMS if audit.allows(form)]
            backups = [event for event in record.load(path) if event["kind"] == "backup" and os.path.exists(event["folder"])]
            for place, backup in enumerate(backups):
                Restore(audit, backup, harmed=place > 0).run()
            for operator in operators:
                operator.join()
            for operator in [audit.start(Archivist(audit, form)) for form in Archivist.FORMS if audit.allows(form)]:
                operator.join()
        except Exception:
            audit.record.add("broken", trace=traceback.format_exc())
        finally:
            for node in cluster.nodes:
                shutil.copy(node.log, folder)
            for disk in disks.values():
                disk.unmount()
    return record.load(path)


def judge(events):
    """Prints the violations, and gives the exit status and the verdict."""
    if not any(event["kind"] == "setup" for event in events):
        return 2, f"INCONCLUSIVE: the tables and views could not be made: {events[-1]['trace']}"
    violations, shortfalls, done = check.Checker(events).check(), check.shortfalls(events), check.counts(events)
    by_promise = collections.defaultdict(list)
    for promise, text in violations:
        by_promise[promise].append(text)
    for promise, texts in sorted(by_promise.items()):
        alike = collections.defaultdict(list)  # So that a violation which is common does not hide one which is rare.
        for text in texts:
            alike[re.sub(r"\d+", "", text)[:70]].append(text)
        for first, *more in list(alike.values())[:20]:
            print(f"promise {promise}: {first}" + f" (and {len(more)} like it)" * bool(more))
    print(*shortfalls, sep="\n", end="\n" * bool(shortfalls))
    broken = ", ".join(f"{promise} ({len(texts)} times)" for promise, texts in sorted(by_promise.items()))
    status, verdict = (1, f"VIOLATED promise {broken}") if violations else (2, "INCONCLUSIVE") if shortfalls else (0, "PASSED")
    return status, (f"{verdict}: {done['fault']} faults, {done['read']} reads ({done['past-read']} of the past), "
                    f"{done['write'] + done['race']} writes and races, "
                    f"{done['verdict']} trials, {done['migration']} migrations, {done['restore']} restores, "
                    f"{done['refused']} refused, {done['in doubt']} in doubt")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter,
                                     epilog="kinds:\n" + "\n".join(f"  {group}: {' '.join(kinds)}" for group, kinds in KINDS.items()))
    parser.add_argument("weir", help="the binary; or a record.jsonl, to check it again")
    for name, default, text in [("seconds", 120, "of load"), ("seed", random.randrange(10**6), "chooses requests and faults, but not timing"),
                                ("voters", 3, "3 or 5"), ("workers", 4, "at least 3; draining takes 4"), ("threads", 1, "of each node"),
                                ("zones", 1, "among which the nodes are dealt; losing one takes 3"),
                                ("memory", 512, "of each node, in MiB"), ("view-memory", "", "such as 64KiB"), ("rows", 60000, "of posts; the first story is heavy from 50,000"),
                                ("readers", 5, "clients that only read"), ("pause", 0.01, "seconds between a client's reads")]:
        parser.add_argument(f"--{name}", type=type(default), default=default, help=text)
    parser.add_argument("--without", nargs="+", default=[], metavar="KIND", choices=[*KINDS, *sum(KINDS.values(), [])],
                        help="leaves out kinds of request or fault, or whole groups, so that a known bug does not mask others")
    parser.add_argument("--first", nargs="+", default=[], metavar="FAULT", choices=Faults.KINDS, help="the faults that open the first episodes")
    parser.add_argument("--certificates", action="store_true", help="gives the nodes certificates; leaves out the trials that borrow a socket")
    parser.add_argument("--keeping", choices=["churned", "forwarded", "learning", "mirrored", "filed"],
                        help="has workers evict at random and take small keys for heavy; forward every miss; learn from every miss; "
                        "hold in memory all that they read; or none of it")
    parser.add_argument("--older", nargs="+", default=[], metavar="WEIR", help="older binaries, whose folders, nodes and backups meet this one's")
    parser.add_argument("--newer", metavar="WEIR", help="a binary of a newer format, to which the nodes are upgraded among the faults")
    parser.add_argument("--self-test", action="store_true", help="damages a good record in many ways, each of which must be caught")
    options = parser.parse_args()
    if options.self_test:
        options.seconds, options.rows, options.without = 30, 8000, options.without + selftest.WITHOUT
    options.without += [kind for group in options.without for kind in KINDS.get(group, [])] + [*Faults.NEED_ROOT, "newcomer", "returner", "deleted-room"] * (os.geteuid() != 0)
    options.without += WITHOUT_TLS * options.certificates + ["older-releases"] * (not options.older)
    isolate()
    logging.getLogger("psycopg").setLevel(logging.ERROR)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))  # So that `timeout` leaves no node behind.
    folder = None if options.weir.endswith(".jsonl") else tempfile.mkdtemp(prefix="weir-audit-")
    events = record_run(options, folder) if folder else record.load(options.weir)
    status, verdict = judge(events)
    if options.self_test:
        status, verdict = selftest.run(events) if status == 0 else (2, f"INCONCLUSIVE: the self-test needs a good record. {verdict}")
    if folder and status == 0 and not os.environ.get("WEIR_KEEP"):
        shutil.rmtree(folder)
    elif folder:
        print(f"The record and the nodes' logs are in {folder}. The seed was {options.seed}.")
    print(verdict)
    return status


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception:
        traceback.print_exc()
        print("INCONCLUSIVE: the audit itself failed")
        sys.exit(2)
