"""Reads under `weir.as_of`. Each is recorded with its moment, and `check.py` judges it as a read that was made then."""

import datetime
import time
from typing import ClassVar

import schema
from clients import Reader
from record import now, summary


class Historian(Reader):
    """Goes back and forth between the present and the past on one connection, which keeps its prepared statements."""

    PAST_FORMS: ClassVar = {"past-read": 6, "past-block": 2, "past-table": 1}

    def __init__(self, audit, name: str) -> None:
        super().__init__(audit, name)
        self.earliest = now()  # The model knows nothing of earlier times, when the tables were being filled.

    def act(self) -> None:
        ago = self.rng.random() * min(self.rng.choice([10, 60, 900]), now() - self.earliest)
        if form := self.pick(self.PAST_FORMS):
            self.read_past(form, int(now() - 1 - ago))
        if self.rng.random() < 0.3:
            self.read(self.pick({"text-read": 1, "prepared-read": 1}))
        time.sleep(self.audit.options.pause * 10)

    def read_past(self, form: str, asked: int) -> None:
        in_block = form == "past-block"
        # A worker whose clock is behind may take the time for a future one.
        with self.request("read", form=form, block=in_block, asked=asked, expected=["55000"], if_missed=["22023"]) as event:
            if in_block:
                self.execute("BEGIN")
            self.execute(f"SET {'LOCAL' * in_block} weir.as_of = '{schema.timestamp(asked)}'")
            moment = datetime.datetime.fromisoformat(self.execute("SHOW weir.as_of").fetchone()[0]).timestamp()
            if moment > self.earliest:
                queries = [(schema.PROGRESS, self.execute(schema.PROGRESS))]
                if form == "past-table":
                    sql = schema.whole(self.rng.choice(list(schema.TABLES)))
                    queries.append((sql, self.execute(sql)))
                else:
                    queries += [self.query(prepared=self.rng.random() < 0.5) for _ in range(2)]
                event.update(moment=moment, answers=[(sql, summary(rows, sql)) for sql, rows in queries])
            self.execute("COMMIT" if in_block else "RESET weir.as_of")
        if event["code"]:
            self.disconnect()  # It may still be in the past.
