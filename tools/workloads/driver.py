"""What the workloads share: loading a database, offering it traffic, and checking Weir against PostgreSQL."""

import argparse
import math
import os
import random
import re
import shutil
import subprocess
import sys
import tempfile
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Any

import psycopg

REFUSED = "0A000"
NO_SUCH_RELATION = "42P01"
VARIABLE = re.compile(r"(?<!:):([a-z]\w*)")

Database = psycopg.Connection[Any]
# About how many rows each table starts with.
Sizes = dict[str, int]
Values = dict[str, Any]
# Name: (weight, SQL). A `:name` is a variable. The statements of a write are one transaction, and those of a read are sent in turn.
Operations = dict[str, tuple[int, str]]
Tables = Iterator[tuple[str, Iterable[tuple[Any, ...]]]]


@dataclass
class Workload:
    """An application. Every ORDER BY of its reads is total, so that answers can be compared."""

    summary: str
    schema: str
    views: str
    reads: Operations
    writes: Operations
    reads_per_write: float
    sizes: Callable[[float], Sizes]
    # How each variable is drawn, as an expression that means the same to pgbench and to Python.
    variables: Callable[[Sizes], dict[str, str]]
    # Yields each table's name and rows, parents first, as of a time.
    generate: Callable[[Sizes, "Dice", datetime], Tables]
    reads_of_the_clock: frozenset[str] = frozenset()
    # Adds to the values that some writes name the keys which they reach through other tables.
    reach: Callable[[Database, list[tuple[str, Values]], dict[str, list[Any]]], None] = lambda *_: None


def rank(count: int, flat: int) -> str:
    """Zipf's law with exponent 1: rank r, from 0, is drawn in proportion to 1 / (r + flat)."""
    return f"int({flat} * exp(random(0, 999999999) * {math.log(1 + count / flat) / 1e9:.15e}) - {flat})"


def zipf(count: int, flat: int) -> str:
    """The large prime scatters the popular ids. The last id is clamped, since pgbench's int() may round up."""
    return f"1 + (least({rank(count, flat)}, {count - 1}) * 15485863) % {count}"


class Dice(random.Random):
    """Draws the variables in Python, for loading and checking."""

    def __init__(self, app: Workload, n: Sizes, seed: int) -> None:
        super().__init__(seed)
        functions = {"random": self.randint, "exp": math.exp, "least": min, "greatest": max}
        self.draws = {name: eval(f"lambda: {text}", functions) for name, text in app.variables(n).items()}

    def draw(self, name: str) -> Any:
        return self.draws[name]()

    def bind(self, sql: str) -> Values:
        return {name: self.draw(name) for name in dict.fromkeys(VARIABLE.findall(sql))}


def statements(sql: str) -> list[str]:
    parts = re.sub(r"--.*", "", sql).split(";")
    return [" ".join(part.split()) for part in parts if part.strip()]


def connect(dsn: str) -> Database:
    db = psycopg.connect(dsn, autocommit=True)
    db.execute("SET TIME ZONE 'UTC'")
    return db


def is_weir(db: Database) -> bool:
    return db.execute("SELECT current_setting('weir.consistency', true)").fetchone()[0] is not None


def execute(db: Database, sql: str, values: Values) -> psycopg.Cursor[Any]:
    """Sends parameters as pgbench does: one for each mention, as text, with no type."""
    return db.execute(VARIABLE.sub("%s", sql), [str(values[name]) for name in VARIABLE.findall(sql)])


def describe(error: psycopg.Error) -> str:
    return f"{error.sqlstate} {error.diag.message_primary or error}"


# Loading


def define(db: Database, sqls: list[str]) -> None:
    """Runs DDL. Reports and skips what is refused, and whatever needs it."""
    skipped = set()

    def notice(diagnostic: psycopg.errors.Diagnostic) -> None:
        print(f"  notice: {diagnostic.message_primary}")

    db.add_notice_handler(notice)
    for sql in sqls:
        try:
            db.execute(sql)
        except psycopg.Error as error:
            needs_skipped = error.sqlstate == NO_SUCH_RELATION and skipped & set(re.findall(r"\w+", sql))
            if error.sqlstate != REFUSED and not needs_skipped:
                raise
            skipped.update(re.findall(r"VIEW (\w+)", sql))
            print(f"  {'skipped' if needs_skipped else 'REFUSED'}: {sql.split(' AS ')[0]}: {describe(error)}")
    db.remove_notice_handler(notice)


def load(app: Workload, db: Database, n: Sizes, seed: int, now: datetime) -> None:
    weir = is_weir(db)
    print(f"Loading {'Weir' if weir else 'PostgreSQL'}")
    schema, views = app.schema, app.views
    for view in reversed(re.findall(r"CREATE MATERIALIZED VIEW (\w+)", views)):
        db.execute(f"DROP {'MATERIALIZED ' if weir else ''}VIEW IF EXISTS {view}")
    for table in reversed(re.findall(r"CREATE TABLE (\w+)", schema)):
        db.execute(f"DROP TABLE IF EXISTS {table}")
    define(db, statements(schema))

    start, total = time.monotonic(), 0
    for table, rows in app.generate(n, Dice(app, n, seed), now):
        with db.cursor().copy(f"COPY {table} FROM STDIN") as copy:
            for row in rows:
                copy.write_row(row)
                total += 1
    db.execute("VACUUM ANALYZE")
    print(f"  {total:,} rows in {time.monotonic() - start:.1f} s")

    start, sqls = time.monotonic(), statements(views)
    if not weir:
        sqls = [sql.replace("MATERIALIZED VIEW", "VIEW") for sql in sqls if not sql.startswith("CREATE INDEX")]
    define(db, sqls)
    print(f"  views in {time.monotonic() - start:.1f} s")


def accepted(app: Workload, db: Database, operations: Operations, n: Sizes, skip: list[str]) -> Operations:
    """Tries each operation once, to no effect, and returns those that are not refused."""
    dice, kept = Dice(app, n, 0), {}
    for name, (weight, sql) in operations.items():
        if name in skip:
            continue
        try:
            if name in app.reads:
                values = dice.bind(sql)
                for statement in statements(sql):
                    execute(db, statement, values)
            else:
                with db.transaction(force_rollback=True):
                    values = dice.bind(sql)
                    for statement in statements(sql):
                        execute(db, statement, values)
            kept[name] = (weight, sql)
        except psycopg.Error as error:
            if error.sqlstate not in (REFUSED, NO_SUCH_RELATION):
                raise
            print(f"Skipping {name}: {describe(error)}")
    return kept


# Offering load


def pgbench_script(draws: dict[str, str], sql: str, is_write: bool, is_pipelined: bool) -> str:
    body = [f"{statement};" for statement in statements(sql)]
    if is_write and len(body) > 1:
        body = ["BEGIN;", *body, "COMMIT;"]
        if is_pipelined:
            body = ["\\startpipeline", *body, "\\endpipeline"]
    lines = [f"\\set {name} {draws[name]}" for name in dict.fromkeys(VARIABLE.findall(sql))]
    return "\n".join(lines + body) + "\n"


def run(app: Workload, args: argparse.Namespace, n: Sizes) -> None:
    with connect(args.dsn[0]) as db:
        reads, writes = accepted(app, db, app.reads, n, args.skip), accepted(app, db, app.writes, n, args.skip)
    names = [*reads, *writes]
    # A fresh seed each time, since a run that repeated another's ids would collide with its rows.
    command = [args.pgbench, "-n", "-M", "prepared", "--max-tries=20", "--random-seed=rand", "-l",
               f"--sampling-rate={args.sampling}", "-T", str(args.warmup + args.seconds),
               "-c", str(args.clients), "-j", str(args.threads)]
    if args.rate:
        command += ["-R", str(args.rate / len(args.dsn))]

    with tempfile.TemporaryDirectory() as folder:
        for group, share in (reads, args.reads_per_write), (writes, 1):
            total = sum(weight for weight, _ in group.values())
            for name, (weight, sql) in group.items():
                Path(folder, f"{name}.sql").write_text(pgbench_script(app.variables(n), sql, group is writes, args.pipeline))
                command += ["-f", f"{folder}/{name}.sql@{round(100_000 * share * weight / total)}"]
        start = time.time() + args.warmup
        benches = []
        for i, dsn in enumerate(args.dsn):
            with open(f"{folder}/errors{i}", "w") as errors:
                benches.append(subprocess.Popen([*command, f"--log-prefix={folder}/log{i}", dsn],
                                                stdout=subprocess.DEVNULL, stderr=errors))
        codes = [bench.wait() for bench in benches]

        latencies, retries, failures = defaultdict(list), Counter(), Counter()
        for log in Path(folder).glob("log*"):
            with log.open() as lines:
                for line in lines:
                    _, _, micros, script, second, fraction, *_, retried = line.split()
                    if not start <= int(second) + int(fraction) / 1e6 < start + args.seconds:
                        continue
                    name = names[int(script)]
                    retries[name] += int(retried)
                    if micros.isdigit():
                        latencies[name].append(int(micros) / 1000)
                    else:
                        failures[name] += 1
        complaints = "".join(path.read_text() for path in Path(folder).glob("errors*"))

    def report(label: str, group: Iterable[str]) -> None:
        times = sorted(t for name in group for t in latencies[name])
        quantiles = "".join(f"{times[int(q * (len(times) - 1))] if times else math.nan:10.2f}" for q in (0.5, 0.95, 0.99, 1))
        print(f"{label:22}{len(times) / args.sampling / args.seconds:10.1f}{quantiles}"
              f"{sum(retries[name] for name in group):9}{sum(failures[name] for name in group):8}")

    print(f"{'':22}{'a second':>10}{'p50 ms':>10}{'p95 ms':>10}{'p99 ms':>10}{'max ms':>10}{'retries':>9}{'failed':>8}")
    for name in names:
        report(name, [name])
    print()
    report("all reads", reads)
    report("all writes", writes)
    if any(codes):
        sys.exit(f"pgbench lost clients, so these figures are not of the load that was asked for:\n{complaints[-4000:]}")


# Checking


def answer(db: Database, sql: str, values: Values) -> list[Any]:
    """A read's column names and types, and its rows as the server wrote them."""
    if len(parts := statements(sql)) > 1:
        answers = [answer(db, part, values) for part in parts]
        return [[header for header, *_ in answers], *((nth, row) for nth, (_, *rows) in enumerate(answers) for row in rows)]
    try:
        result = execute(db, sql, values).pgresult
    except psycopg.Error as error:
        return [describe(error)]
    columns = range(result.nfields)
    header = tuple((result.fname(c), result.ftype(c)) for c in columns)
    return [header, *(tuple(result.get_value(r, c) for c in columns) for r in range(result.ntuples))]


def apply(db: Database, sql: str, values: Values) -> list[Any]:
    """Makes a write at the time in `values`. Returns each statement's command tag, or the SQLSTATE."""
    body = statements(sql.replace("now()", "CAST(:now AS timestamptz)"))
    try:
        if len(body) == 1:
            return [execute(db, body[0], values).statusmessage]
        with db.transaction():
            return [execute(db, statement, values).statusmessage for statement in body]
    except psycopg.Error as error:
        if error.sqlstate is None:
            raise
        return [error.sqlstate]


def check(app: Workload, args: argparse.Namespace, n: Sizes) -> None:
    weir, postgres = connect(args.weir), connect(args.postgres)
    now = datetime.now(UTC)
    for db in weir, postgres:
        load(app, db, n, args.seed, now)
    reads, writes = accepted(app, weir, app.reads, n, args.skip), accepted(app, weir, app.writes, n, args.skip)
    dice = Dice(app, n, args.seed + 1)
    tally, last_answer, wrong = defaultdict(Counter), {}, 0

    def compare(name: str, values: Values, got: list[Any], expected: list[Any]) -> None:
        nonlocal wrong
        if got == expected:
            return
        wrong += 1
        tally[name]["wrong"] += 1
        if tally[name]["wrong"] <= 3:
            line, (ours, theirs) = next((i, pair) for i, pair in enumerate(zip([*got, None], [*expected, None])) if pair[0] != pair[1])
            print(f"DIFFERENT: {name} {values}, at line {line}\n  Weir:       {ours}\n  PostgreSQL: {theirs}")

    def read_all(samples: list[tuple[str, Values]]) -> None:
        # Rows leave a window of time by themselves, and Weir's clock may be a second behind. So such a read
        # is compared only if PostgreSQL gives one answer both over a second before it and after it.
        before = {i: answer(postgres, app.reads[name][1], values) for i, (name, values) in enumerate(samples) if name in app.reads_of_the_clock}
        time.sleep(1.1)
        for i, (name, values) in sorted(enumerate(samples), key=lambda sample: sample[0] not in before):
            got, expected = (answer(db, app.reads[name][1], values) for db in (weir, postgres))
            if before.get(i, expected) != expected:
                tally[name]["unsettled"] += 1
                continue
            key = (name, *values.values())
            tally[name].update({"compared": 1, "with rows": int(len(expected) > 1), "changed": int(last_answer.get(key, expected) != expected)})
            last_answer[key] = expected
            compare(name, values, got, expected)

    def sample(touched: dict[str, list[Any]]) -> list[tuple[str, Values]]:
        """Reads of every view, half of them by keys that the given writes name."""
        samples = {}
        for name, (_, sql) in reads.items():
            for i in range(args.samples):
                values = dice.bind(sql)
                if i % 2:
                    values |= {key: dice.choice(touched[key]) for key in values if touched[key]}
                samples[name, *values.values()] = (name, values)
        return list(samples.values())

    for round_ in range(1, args.rounds + 1):
        batch, touched = [], defaultdict(list)
        # Every kind of write comes once, however rare it is, and the rest come by weight.
        for name in [*writes, *dice.choices(list(writes), [weight for weight, _ in writes.values()], k=args.writes)]:
            values = dice.bind(writes[name][1])
            batch.append((name, values))
            for key, value in values.items():
                touched[key.removeprefix("any_")].append(value)
        app.reach(postgres, batch, touched)
        # The same keys are read before the writes and after them, so that held answers have to change. Others are read only after.
        held = sample(touched)
        read_all(held)
        for name, values in batch:
            values["now"] = now = now + timedelta(milliseconds=1)
            got, expected = (apply(db, writes[name][1], values) for db in (weir, postgres))
            compare(name, values, got, expected)
        read_all(held + sample(touched))
        print(f"Round {round_}: {len(batch)} writes, {wrong} differences so far")

    columns = ["compared", "with rows", "changed", "unsettled", "wrong"]
    print(f"{'':22}" + "".join(f"{column:>11}" for column in columns))
    for name in reads:
        print(f"{name:22}" + "".join(f"{tally[name][column]:11}" for column in columns))
    print(f"{sum(tally[name]['compared'] for name in reads)} reads compared, {wrong} differences")
    never = [name for name in reads if not tally[name]["with rows"]]
    if never:
        print(f"Never compared with any rows: {', '.join(never)}")
    sys.exit(1 if wrong or never else 0)


def main(app: Workload) -> None:
    parser = argparse.ArgumentParser(description=app.summary)
    modes = parser.add_subparsers(dest="mode", required=True)

    def mode(name: str, summary: str) -> argparse.ArgumentParser:
        sub = modes.add_parser(name, help=summary, description=summary, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
        sub.add_argument("--scale", type=float, default=1, help="multiplies the rows")
        if name != "run":
            sub.add_argument("--seed", type=int, default=1, help="chooses the data, and the writes of a check")
        if name != "load":
            sub.add_argument("--skip", action="append", default=[], choices=[*app.reads, *app.writes], metavar="NAME", help="a read or write to leave out")
        return sub

    sub = mode("load", "Drops the application's tables, loads them anew and creates the views")
    sub.add_argument("dsn")

    sub = mode("run", "Offers reads and writes to a database that was loaded at the same scale")
    sub.add_argument("dsn", nargs="+", help="one for each worker that is to get clients")
    sub.add_argument("--reads-per-write", type=float, default=app.reads_per_write)
    sub.add_argument("--pipeline", action="store_true", help="send each transaction whole")
    sub.add_argument("--seconds", type=int, default=30, help="how long to measure")
    sub.add_argument("--warmup", type=int, default=5, help="seconds before that")
    sub.add_argument("--clients", type=int, default=8, help="for each DSN")
    sub.add_argument("--threads", type=int, default=2, help="of pgbench, for each DSN")
    sub.add_argument("--rate", type=float, help="operations a second in all; without it, as fast as they are answered")
    sub.add_argument("--sampling", type=float, default=1, help="the share of operations to record")
    sub.add_argument("--pgbench", default=shutil.which("pgbench", path=f"/usr/lib/postgresql/15/bin:{os.environ['PATH']}") or "pgbench", help="version 15 or later")

    sub = mode("check", "Loads both databases anew, gives them the same writes and compares their answers")
    sub.add_argument("weir")
    sub.add_argument("postgres", help="a database with collation C")
    sub.add_argument("--rounds", type=int, default=5, help="of reads, writes and reads again")
    sub.add_argument("--writes", type=int, default=200, help="in a round, beyond one of each kind")
    sub.add_argument("--samples", type=int, default=30, help="keys for each read")

    args = parser.parse_args()
    sys.stdout.reconfigure(line_buffering=True)
    n = app.sizes(args.scale)
    if args.mode == "load":
        load(app, connect(args.dsn), n, args.seed, datetime.now(UTC))
    elif args.mode == "run":
        run(app, args, n)
    else:
        check(app, args, n)
