"""Shows that the checker can fail: damages a good record in each way, and demands that the right promise be named.

A damage is a function that changes a `Sample`. To save time, the only reads that are checked are those which it keeps.
"""
import copy

import check, overlaps, trials
from faults import Faults
from schema import PROGRESS

# The good record must be short, and pass whatever bugs are known.
WITHOUT = ["ddl-block", "returning-write", "returning-batch", "pipelined-read", "slow-batch", "reading-batch", "hit", "poison",
           "staged-copy", "lasting", "subscriptions", "scenes", "clock-check", "damaged-backup",
           *(form for client in trials.CLIENTS + overlaps.CLIENTS for form in client.FORMS if form not in ("large-value", "pry")),
           *(kind for kind in Faults.KINDS if kind not in ("kill", "pause"))]


class Sample:
    def __init__(self, events):
        self.reads = [event for event in events if event["kind"] == "read" and event.get("answers") and event["code"] is None
                      and event["form"] not in ("committed-statement", "watch")]
        self.events = copy.deepcopy([event for event in events if event["kind"] != "read"])
        self.start = self.find("setup")["at"]

    def find(self, kind, test=lambda event: True, **fields):
        """The first successful event of a kind, from the third second on. A read is then kept."""
        event = next(event for event in (self.reads if kind == "read" else self.events)
                     if event["kind"] == kind and event.get("code") is None and all(event.get(k) == v for k, v in fields.items())
                     and ("sent" not in event or event["sent"] > self.start + 3) and test(event))
        if kind == "read":
            event = copy.deepcopy(event)
            self.events.append(event)
        return event

    def read(self, word, after=0, **fields):
        """A lone read that names `word`, and gave some rows. The first ten seconds of a record have no faults."""
        return self.find("read", lambda read: read["sent"] > after and len(read["answers"]) == 1 and word in read["answers"][0][0]
                         and isinstance(read["answers"][0][1], list) and read["answers"][0][1], **fields)

    def rows(self, word, **fields):
        return self.read(word, **fields)["answers"][0][1]

    def add(self, kind, **fields):
        self.events.append({"kind": kind, "at": self.start, **fields})


def shift(event, seconds, **fields):
    event.update({name: event[name] + seconds for name in ("sent", "committing", "answered") if name in event}, **fields)


def count_twice(sample):
    sample.rows("story_totals WHERE id =")[0][3] += 1


def two_positions(sample: Sample) -> tuple[dict, dict]:
    """Two reads of `progress`, of which the second has seen a write that was sent after the first."""
    first = sample.read(PROGRESS, level="session")
    write = sample.find("write", lambda write: write["sent"] > first["answered"], form="simple-write")
    return first, sample.read(PROGRESS, after=write["answered"], level="strict")


def go_back(sample):
    first, second = two_positions(sample)
    first["answers"], second["answers"] = second["answers"], first["answers"]
    first.update(answered=second["answered"])
    second.update({field: first[field] for field in ("client", "opened", "level")}, sent=first["answered"] + 0.001, bound=30)
    second["answered"] += 0.002


def miss_own_write(sample):
    read = sample.read(PROGRESS, level="session")
    write = sample.find("write", lambda write: write["sent"] > read["answered"], form="simple-write")
    shift(read, write["answered"] + 0.001 - read["sent"], client=write["client"], opened=write["opened"], bound=4)


def tear(sample):
    first, second = two_positions(sample)
    first.update(answers=first["answers"] + second["answers"], answered=second["answered"])


def fork(sample):
    """Two reads that each see a write which the other does not."""
    for writer in (0, 1):
        sample.rows(PROGRESS)[writer][1] += 1


def old_edition(sample):
    read = sample.read("versioned")
    sample.add("migration", edition=999, form="replace-view", code=None, sent=read["sent"] - 0.2, answered=read["sent"] - 0.1)


def old_backup(sample):
    shift(sample.find("read", form="restored"), 60)


def lose_increment(sample):
    sample.find("counter")["value"] = sum(event.get("form") == "increment" and event["code"] is None for event in sample.events) - 1


def refused_but_done(sample):
    write = sample.find("write", form="simple-write")
    sample.events.insert(sample.events.index(write), {**write, "code": "57P03", "message": ""})
    write.update(code="23505", message="")


def draw_twice(sample):
    sample.events.append(sample.find("race", form="lines"))


def draw_backwards(sample: Sample) -> None:
    first = sample.find("race", form="lines")
    second = sample.find("race", lambda race: race["sent"] > first["answered"], form="lines")
    first["rows"], second["rows"] = second["rows"], first["rows"]


def lose_write(sample: Sample, promise: int) -> None:
    effect = sample.find("effect", lambda effect: None in effect["codes"], promise=promise)
    effect["seen"] = effect["states"][effect["codes"].count(None) - 1]


def run_job_twice(sample: Sample) -> None:
    sample.find("effect", promise=70)["seen"][0][1] -= 1


def fail_trial(sample: Sample, promise: int) -> None:
    """At a time when there is no fault."""
    sample.find("trial", blame=promise, block=True).update(code="40001", message="planted", sent=sample.start, answered=sample.start)


def miss_pooled_write(sample: Sample) -> None:
    """The number of steps, as a read of `progress` showed it, is read from the table a little later."""
    read = sample.read(PROGRESS, level="strict")
    shift(read, 0.7, level="auto", answers=[("SELECT count(*) FROM steps", [[sum(row[2] for row in read["answers"][0][1])]])])


def miss_own_rows(sample: Sample) -> None:
    """A block at READ COMMITTED reads `progress` without the step that it has just inserted."""
    read = sample.read(PROGRESS, form="text-read")
    read.update(form="committed-statement", writer=0, sees=read["answers"][0][1][0][1] + 1)


def keep_lost_extreme(sample: Sample) -> None:
    sample.rows("FROM sides", form="final")[0][-1] += 1


def past_read(sample: Sample) -> dict:
    """One whose second answer has some rows."""
    return sample.find("read", lambda read: "moment" in read and isinstance(read["answers"][1][1], list) and read["answers"][1][1])


def misdate(sample: Sample, is_early: bool) -> None:
    """A read of the past claims a moment by which a write that it lacks had been acknowledged, or before one that it has was sent."""
    read, margin = past_read(sample), check.MOMENT_SLACK + 0.01
    writer, step, _ = read["answers"][0][1][0]
    if is_early:
        moment = sample.find("step", writer=writer, step=step)["at"] - margin
    else:
        moment = next(event for event in sample.events if event["kind"] == "step" and event["writer"] == writer
                      and event["step"] == step + 2)["at"] + margin
    read.update(moment=moment, asked=moment, answers=read["answers"][:1])


def mix_moments(sample: Sample) -> None:
    read = past_read(sample)
    read["answers"].append(sample.read(PROGRESS, form="final")["answers"][0])


def fail(event, code):
    event.update(code=code, message="planted")


def fail_once(sample, form, code):
    sample.events.append({**sample.find("write", form=form, rivalled=False), "code": code, "message": "planted"})


def refuse_for_room(sample, needed, after=0):
    """A write is refused for lack of room on `a:1`. From so long `after` it, the shards cannot do without the workers that are `needed`."""
    write = sample.find("write", form="simple-write", rivalled=False)
    sample.events.append({**write, "code": "53100", "message": "It would take about 1 KiB on worker a:1, which last had room for 0 KiB."})
    sample.add("fault", fault="full-disk")
    for address in needed:
        sample.add("needed", address=address, began=write["answered"] + after, at=write["answered"] + after)


DAMAGES = {  # name: (the promise that must be named, the damage)
    "a row is lost for good": (2, lambda s: s.rows("FROM posts", form="final").pop()),
    "an increment is lost": (2, lose_increment),
    "a refused write took effect": (4, refused_but_done),
    "a large value is lost": (2, lambda s: s.find("effect", codes=[None]).update(seen=[])),
    "a trial's refused write took effect": (4, lambda s: s.find("effect", codes=[None]).update(codes=["57P03"])),
    "a read lacks a row": (8, lambda s: s.rows("ORDER BY points DESC").pop(0)),
    "a read has a row twice": (8, lambda s: (rows := s.rows("extremes")).append(rows[0])),
    "a count is one too high": (8, count_twice),
    "a read sees the future": (8, lambda s: shift(s.read(PROGRESS), -2)),
    "two reads see two orders": (8, fork),
    "a write misses its row": (9, lambda s: s.find("write", form="with-write")["counts"].__setitem__(1, 77)),
    "a batch has two snapshots": (10, tear),
    "money is made": (10, lambda s: s.find("race", lambda race: "money" in race["sql"]).update(rows=[[41, 0]])),
    "a window of time has stopped": (13, lambda s: shift(s.read("FROM open_totals", form="final"), 8, form="text-read")),
    "a row outlives its parent": (14, lambda s: s.find("race", lambda race: "NOT EXISTS" in race["sql"]).update(rows=[[1, 1, None]])),
    "a sequence repeats": (15, draw_twice),
    "a lone write gets 40001": (17, lambda s: fail_once(s, "simple-write", "40001")),
    "a read is stale": (18, lambda s: shift(s.read(PROGRESS, bound=1), 2.5, level="bounded")),
    "a session goes back in time": (19, go_back),
    "a session misses its own write": (19, miss_own_write),
    "a strict read is a little old": (20, lambda s: shift(s.read(PROGRESS, level="strict"), 0.7)),
    "a healthy cluster refuses": (21, lambda s: fail(s.read(PROGRESS), "57P03")),
    "a rival makes a batch unavailable": (21, lambda s: s.events.append({**s.find("write", form="pipelined-write"), "rivalled": True,
                                                                         "code": "57P03", "message": "could not serialize"})),
    "a disk with room is called full": (30, lambda s: fail_once(s, "simple-write", "53100")),
    "one full replica stops a write": (30, lambda s: refuse_for_room(s, [])),
    "another disk than the full one stops it": (30, lambda s: refuse_for_room(s, ["b:1"])),
    "a full replica stops it before it is needed": (30, lambda s: refuse_for_room(s, ["a:1"], after=1)),
    "the log is never cut": (41, lambda s: s.find("wait", what="a shorter log").update(met=False)),
    "a statement hangs": (24, lambda s: fail(s.read(PROGRESS), "hang")),
    "the cluster stays unhealthy": (24, lambda s: s.find("wait", what="health").update(met=False)),
    "a node exits": (25, lambda s: s.add("exit", node="worker0", status=-6, log="")),
    "an internal error": (30, lambda s: fail(s.read(PROGRESS), "XX000")),
    "a view is wrong for good": (32, lambda s: s.rows("FROM extremes", form="final").pop()),
    "a replaced view is still served": (33, old_edition),
    "a migration fails a transaction": (35, lambda s: fail_once(s, "block-write", "40001")),
    "a column's copy does not wait for a writer": (35, lambda s: s.events.append({**s.find("write", form="block-write"), "code": "42703",
                                                                                  "message": "planted", "if_missed": ["42703"], "blame": 35})),
    "a migration never ends": (37, lambda s: s.find("wait", what="migrations").update(met=False)),
    "writes stall": (38, lambda s: (race := s.find("race", form="increment")).update(answered=race["sent"] + 5.5)),
    "a node takes too much memory": (40, lambda s: s.find("memory")["peaks"].update(worker0=10**6)),
    "a backup lacks recent writes": (44, old_backup),
    "a backup cannot be restored": (45, lambda s: s.find("restore").update(problem="planted")),
    "an error shows a hidden row": (48, lambda s: s.find("observation", form="pry").update(seen=True)),
    "READ COMMITTED keeps its snapshot": (53, lambda s: s.find("observation", promise=53).update(seen=["read committed", 0, 0])),
    "a statement at READ COMMITTED is a little old": (53, lambda s: shift(s.read(PROGRESS, level="strict"), 0.7, level="session",
                                                                          form="committed-statement")),
    "a block misses its own rows in a view": (8, miss_own_rows),
    "a heavy key has a wrong extreme": (32, keep_lost_extreme),
    "a ranking is out of order": (8, lambda s: s.rows("FROM feed WHERE").reverse()),
    "an update under a lock is lost": (67, lambda s: lose_write(s, 67)),
    "a lock fails its waiter": (67, lambda s: fail_trial(s, 67)),
    "two hold one lock": (68, lambda s: s.find("observation", promise=68).update(seen=True)),
    "a deadlock fails both sides": (69, lambda s: s.find("observation", promise=69).update(seen=["40P01"] * 2, calm=s.start, at=s.start)),
    "a job is run twice": (70, run_job_twice),
    "READ COMMITTED leaves an orphan": (71, lambda s: s.find("observation", promise=71).update(seen=[[0, 1]])),
    "a sequence falls": (72, draw_backwards),
    "a default read of a table is a little old": (73, miss_pooled_write),
    "a pool misses its own write": (73, lambda s: s.find("observation", promise=73).update(seen=[1])),
    "a rewrite loses a write": (74, lambda s: lose_write(s, 74)),
    "a rewrite fails a writer": (74, lambda s: fail_trial(s, 74)),
    "a read of the past lacks a row": (100, lambda s: past_read(s)["answers"][1][1].pop()),
    "a read of the past has a later write": (100, lambda s: misdate(s, is_early=True)),
    "a read of the past lacks an earlier write": (100, lambda s: misdate(s, is_early=False)),
    "a read of the past is in part of the present": (100, mix_moments),
    "a moment is later than was asked": (100, lambda s: (read := past_read(s)).update(asked=read["moment"] - 1)),
    "the past gives an internal error": (30, lambda s: fail(past_read(s), "XX000")),
}


def run(events):
    """Gives the exit status and the verdict."""
    missed = []
    for name, (promise, damage) in DAMAGES.items():
        sample = Sample(events)
        damage(sample)
        named = {promise for promise, _ in check.Checker(sample.events).check()}
        print(f"{'caught' if promise in named else 'MISSED'}: {name} (due: {promise}; named: {sorted(named)})")
        missed += [name] * (promise not in named)
    missed += ["a run with no reads"] * (not check.shortfalls(Sample(events).events))
    refuse_for_room(sample := Sample(events), ["a:1"])
    if wrong := check.Checker(sample.events).check():
        return 1, f"FAILED: the checker counted a 53100 that was due: {wrong}"
    if missed:
        return 1, f"FAILED: the checker missed {missed}"
    return 0, f"PASSED: the checker caught all {len(DAMAGES)} kinds of damage"
