"""Clients that are sent things without asking: the changes of watched answers, and notifications."""

import collections
import json
import re
import time
from collections.abc import Iterator
from typing import ClassVar

import psycopg
import schema
from clients import IN_DOUBT
from locks import BEGINS, READ_COMMITTED, Crowd
from record import now, summary
from trials import Abandoned, Trial

UNWATCHABLE = r"now\(\)|open_best"  # These read the time, but not in a materialized window.
SAMPLE_INTERVAL = 0.5  # Seconds between two states of one watch that are given to the model.


class Watch:
    """An answer, as its notifications have built it."""

    def __init__(self, sql: str) -> None:
        self.sql, self.asked = sql, now()
        self.rows: collections.Counter[tuple[object, ...]] = collections.Counter()
        self.first = self.position = 0
        self.sampled = 0.0


class Watcher(Trial):
    """Watches the readers' queries. The states of each answer are recorded as reads, and so must be the model's."""

    levels: ClassVar = [("auto", 1), ("bounded", 1)]
    FORMS: ClassVar = {"watch": 1}

    def watch(self) -> None:
        self.watches: dict[int, Watch] = {}
        with self.trying("LISTEN page") as event:
            self.execute("LISTEN page")
            old = [self.begin(self.query()) for _ in range(6)]
            event["sql"] = str([watch.sql for watch in old])
            self.receive(self.rng.uniform(1, 8))
            time.sleep(self.rng.choice([0, 1]))  # A slow client's changes are merged.
            # A watch that has missed a change differs from a new one of its query, and is sent nothing later.
            twins = [(watch, self.begin(watch.sql + " ")) for watch in old]
            while not all(new.first and (watch.rows == new.rows or watch.position > new.first) for watch, new in twins):
                self.receive(0.1)

    def query(self) -> str:
        text = self.rng.choice([text for text in self.audit.reads if not re.search(UNWATCHABLE, text)])
        values = schema.parameters(self.rng)
        return re.sub(r"\$(\d)", lambda match: schema.literal(values[int(match[1]) - 1]), text)

    def begin(self, sql: str) -> Watch:
        watch = Watch(sql)
        self.watches[self.execute(f"SELECT weir_watch('page', $${sql}$$)").fetchone()[0]] = watch
        return watch

    def receive(self, seconds: float) -> None:
        for notification in self.connection.notifies(timeout=seconds):
            news = dict(json.loads(notification.payload, object_pairs_hook=list))  # Columns may share a name.
            self.apply(self.watches[news["watch"]], news)

    def apply(self, watch: Watch, news: dict) -> None:
        if "error" in news:
            if (error := dict(news["error"]))["code"] == "57P03":
                raise psycopg.errors.CannotConnectNow(error["message"])  # It is judged as the refusal of a read is.
            self.observe(77, f"the end of a watch of {watch.sql}", news["error"], None)
            raise Abandoned
        removed, added = (
            collections.Counter(tuple(value for _, value in row) for row in news[side]) for side in ("remove", "add")
        )
        if removed - watch.rows or news["position"] <= watch.position:
            self.observe(77, f"a change that cannot follow position {watch.position} of {watch.sql}", news, None)
        is_first = not watch.first
        watch.rows, watch.position = watch.rows - removed + added, news["position"]
        watch.first = watch.first or watch.position
        if now() - watch.sampled > SAMPLE_INTERVAL:
            watch.sampled = now()
            # Both allow any cut since the watch began. The second has the search start from the likelier end.
            times = {"level": "strict", "sent": watch.asked}
            if not is_first and "versioned" not in watch.sql:
                times = {"level": "bounded", "sent": watch.sampled, "bound": watch.sampled - watch.asked}
            # Each watch has its own positions, so its states are no part of the connection's order.
            fields = {**self.session, **times, "opened": watch.sampled, "answered": watch.sampled}
            answers = [(watch.sql, summary(watch.rows.elements(), ""))]
            self.audit.record.add("read", **fields, form="watch", code=None, answers=answers)


class Notifier(Crowd):
    """Senders number their commits by a counter, and notify of each. Every listener must get 1, 2, 3 and so on."""

    FORMS: ClassVar = {"notifications": 1}
    INCREMENT = "WITH new AS (UPDATE {t} SET n = n + 1 RETURNING n) SELECT pg_notify('{t}', n::text) FROM new"
    UNDONE: ClassVar = ["SAVEPOINT s", "NOTIFY {t}, '-1'", "ROLLBACK TO s"]

    def notifications(self) -> None:
        self.create("CREATE TABLE {t} (id int PRIMARY KEY, n int)", "INSERT INTO {t} VALUES (1, 0)")
        self.migrate(self.spell("CREATE MATERIALIZED VIEW {t}_total AS SELECT max(n) AS n FROM {t}"))
        listeners, events = [self.peer(), self.peer()], []
        for listener in listeners:
            listener.levels = [("session", 1)]
            listener.must(self.spell("LISTEN {t}"))
        waits = [self.meanwhile(self.listen, listener) for listener in listeners if listener.connection]
        try:
            self.together(*[lambda sender: events.extend(self.notify(sender))] * 2)
        finally:
            while self.send(self.spell("SELECT pg_notify('{t}', 'end ' || n) FROM {t}"))["code"] in ("57P03", *IN_DOUBT):
                pass
            for wait in waits:
                wait()
        self.account(4, events, self.look(self.spell("SELECT n FROM {t}"))[0][0], *range(len(events) + 1))

    def notify(self, sender: Trial) -> Iterator[dict]:
        for _ in range(10):
            sender.send(sender.rng.choice(BEGINS), self.spell("NOTIFY {t}, '-2'"), "ROLLBACK")
            block = [READ_COMMITTED, self.INCREMENT, *self.UNDONE, "COMMIT"]
            yield sender.send(*map(self.spell, sender.rng.choice([block, [self.INCREMENT]])), rivalled=True)

    def listen(self, listener: Trial) -> None:
        """If it loses its connection, what it has got until then must have no gap."""
        heard, due = [], 0
        with listener.trying("LISTEN"):
            while not due:
                for notification in list(listener.connection.notifies(timeout=1, stop_after=1)):
                    if notification.payload.startswith("end"):
                        due = 1 + int(notification.payload.split()[1])
                        break
                    heard.append(int(notification.payload))
                    if (read := listener.execute(self.spell("TABLE {t}_total")).fetchone()[0]) < heard[-1]:
                        self.observe(76, "a read after a notification", read, heard[-1])
        self.observe(75, "the notifications", heard, list(range(1, max(due, 1 + len(heard)))))


CLIENTS = [Watcher, Notifier]
