"""Judges a record. Each violation is a pair: the number of a promise in promises.md, and what was seen.

A read is right if its answers are the model's at some cut that real time, the staleness bound and its connection allow.
If there is none, those bounds are lifted one at a time, and the first that makes room names the promise.
"""
import bisect, collections, itertools, math, multiprocessing, os, re, signal

import schema
from clients import IN_DOUBT
from model import Model
from schema import PROGRESS, WRITERS, sources

SETTLING = 5  # Seconds for which a refusal is still excused after an episode has ended in health.
CLOCK_LAG = 2  # Seconds by which `now()` may be older than the rows: the log's clock, and then the window time.
MOMENT_SLACK = 0.25  # Seconds by which the log's clock may differ from the recorder's at a moment of the past.
MOMENT_GAP = 60  # Seconds by which a moment may be earlier than the time that was asked for.
STALLS = {  # With no fault: the form of a request, the seconds that it may take, and the promise.
    "increment": (5, 38), "simple-write": (30, 38), "with-write": (30, 38), "text-read": (4.5, 34), "prepared-read": (4.5, 34)}
MOST_WRONG = 8  # A wrong read costs a whole search. So each process then skips two seconds of reads, and stops after so many.
KEEPING = ["view_keys_computed", "view_cells_patched", "operator_cost"]  # Unless these metrics move, no kept key has been checked.
WAITS = {"temporary tables": 88, "old answers": 22, "unreadiness": 23, "health": 24, "clients": 24, "service": 26, "termination": 28, "drain": 28,
         "replacement": 29, "a migration": 37, "migrations": 37, "old answers in a block": 22,
         "service after a write that does not fit": 6, "a shorter log": 41, "service beside a storm": 42, "replicas in three zones": 59,
         "a split": 85, "a raised format": 90, "a new worker": 28, "a drained worker to leave": 28}


def overlaps(spans, start, end):
    return any(begun <= end and start <= ended for begun, ended in spans)


def is_strict(read: dict) -> bool:
    """So is a statement at READ COMMITTED, and under `auto` a read that names no materialized view."""
    words = (word for sql, _ in read["answers"] for word in re.findall(r"\w+", sql))
    if read.get("form") == "committed-statement" and read["bound"] == 1:
        return True
    return read["level"] == "strict" or read["level"] == "auto" and {*schema.VIEWS, "versioned"}.isdisjoint(words)


class Checker:
    def __init__(self, events):
        self.of = collections.defaultdict(list)
        for event in events:
            self.of[event["kind"]].append(event)
        self.origin, self.violations = self.of["setup"][0]["at"], []
        self.steps = [[step for step in self.of["step"] if step["writer"] == writer] for writer in range(WRITERS)]
        self.model = Model(self.of["setup"][0]["loads"], self.steps)
        # While a machine's clock is wrong, no one can say what `now()` should be.
        self.timeless = self.episodes(["wrong-clock"], 2 * SETTLING)
        self.troubled = [(event["began"], event["at"] + SETTLING) for event in self.of["episode"] + self.of["stall"]]

    def episodes(self, faults, settling):
        """The spans of those that had one of these faults."""
        times = [(fault["at"], fault["at"]) for fault in self.of["fault"] if fault["fault"] in faults]
        return [(event["began"], event["at"] + settling) for event in self.of["episode"] if overlaps(times, event["began"], event["at"])]

    def lacks_needed_room(self, event):
        """Whether a refusal names the one worker whose disk was filled, in an episode in which its shards came to need it."""
        ends = [episode["at"] for episode in self.of["episode"]] + [math.inf]
        spans = [(need["began"], ends[bisect.bisect_left(ends, need["at"])] + SETTLING)
                 for need in self.of["needed"] if f"on worker {need['address']}," in event["message"]]
        return overlaps(spans, event["sent"], event["answered"])

    def violated(self, promise, event, text):
        who = " ".join(str(event[field]) for field in ("client", "worker", "level", "form") if event.get(field))
        self.violations.append((promise, f"at {event.get('sent', event['at']) - self.origin:.2f} s, {who or event['kind']}: {text}"))

    def check(self):
        for part in (self.check_writes, self.check_errors, self.check_races, self.check_ids, self.check_trials, self.check_nodes, self.check_reads):
            part()
        return self.violations

    def check_writes(self):
        """Also finds, for each step, the time before which it cannot have committed, and that by which it had."""
        self.begun = [[math.inf] * len(steps) for steps in self.steps]
        self.acked = [[math.inf] * len(steps) for steps in self.steps]
        for write in self.of["write"]:
            writer, place, code = write["writer"], write["step"] - 1, write["code"]
            if "committing" in write and code in (None, *IN_DOUBT):
                self.begun[writer][place] = min(self.begun[writer][place], write["committing"])
            if code == "23505" and self.begun[writer][place] == math.inf:
                self.violated(4, write, f"step {place + 1} had taken effect, though every attempt was refused or rolled back")
                self.begun[writer][place] = self.steps[writer][place]["at"]
            if code in (None, "23505") and self.begun[writer][place] < math.inf:
                self.acked[writer][place] = write["answered"]
            if code is None and write.get("counts") not in (None, self.model.counts[writer][place]):
                self.violated(9, write, f"{self.steps[writer][place]['statements']} changed {write['counts']} rows, "
                                        f"not {self.model.counts[writer][place]}")

    def check_errors(self):
        troubled, roomless = self.troubled, self.episodes(["all-disks-full", "write-past-the-disks", "full-disks-again"], SETTLING)
        # A large load is a write to all of its table, and so every block's rival.
        loads = [(write["sent"], write["answered"]) for write in self.of["write"]
                 if write["form"] == "staged-copy" and write["writer"] < schema.OWNERS]
        widenings = [(event["sent"], math.inf if event["code"] else event["answered"])
                     for event in self.of["migration"] if event["form"] == "widen"]
        for event in (event for kind in ("read", "write", "race", "trial", "migration", "backup") for event in self.of[kind]):
            code, kind, span = event["code"], event["kind"], (event["sent"], event["answered"])
            most, promise = STALLS.get(event.get("form"), (math.inf, None))
            if code is None and span[1] - span[0] > most and not overlaps(troubled, *span):
                self.violated(promise, event, f"with no fault, it took {span[1] - span[0]:.1f} s: {str(event.get('answers', ''))[:100]}")
            if code is None and event.get("form", "").startswith("failing") and event["expected"]:
                self.violated(14, event, f"succeeded, though rows break it: {event['sql']}")
            if code is None or code in event.get("expected", ()) or (code, kind) == ("23505", "write"):
                continue
            if code == "0A000" and "cached plan" in event["message"] and (kind == "read" or event["form"] in ("reading-batch", "committed-block")):
                since = self.origin if event["client"] == "historian" else event["opened"]
                if overlaps(widenings, since, span[1]):  # As in PostgreSQL, a prepared read cannot change its types.
                    continue
            if code == "53100" and kind != "read" and (overlaps(roomless, *span) or self.lacks_needed_room(event)):
                continue
            text = f"{code} {event['message']!r} {event.get('sql', '')}"
            faulty = event.get("excused") or overlaps(troubled, event["opened"] if code in ("lost", "57P01") else span[0], span[1])
            if faulty and code in event.get("if_missed", ()):
                continue
            if code == "hang":
                self.violated(37 if kind == "migration" else 24, event, text)
            elif code == "40001" and not event.get("block"):
                self.violated(17, event, f"outside a block: {text}")
            elif kind == "write" and "schema change" in event["message"] and not overlaps(loads, *span):
                self.violated(35, event, text)
            elif code == "40001":
                if not (faulty or event.get("rivalled") or kind == "migration" or kind == "write" and overlaps(loads, *span)):
                    self.violated(event.get("blame", 35 if kind in ("write", "trial") else 34), event, f"with no fault and no rival: {text}")
            elif code not in ("57P03", "failed", *IN_DOUBT) or (code, kind) == ("40003", "read"):
                self.violated(event.get("blame", 30), event, text)
            elif not faulty:
                self.violated(21, event, f"with no fault: {text}")

    def check_races(self):
        drawn, increments = set(), collections.Counter()
        for race in self.of["race"]:
            if race["form"] == "increment":
                increments["doubtful" if race["code"] in IN_DOUBT else race["code"]] += 1
            elif race["code"] is None and race["form"] == "invariant" and race["rows"]:
                self.violated(schema.NEVER[race["sql"]], race, f"{race['sql']} gave {race['rows']}")
            elif race["code"] is None and race["form"] == "lines":
                if repeated := drawn & {id for id, in race["rows"]}:
                    self.violated(15, race, f"the sequence gave {sorted(repeated)} again")
                drawn.update(id for id, in race["rows"])
        for event in self.of["counter"]:
            if not increments[None] <= event["value"] <= increments[None] + increments["doubtful"]:
                self.violated(2, event, f"it is {event['value']}, after {increments[None]} increments and {increments['doubtful']} in doubt")

    def check_ids(self) -> None:
        draws = sorted((race for race in self.of["race"] if race["form"] == "lines" and race["code"] is None), key=lambda race: race["answered"])
        times, greatest = [race["answered"] for race in draws], [[0], *itertools.accumulate((max(race["rows"]) for race in draws), max)]
        for race in draws:
            if min(race["rows"]) < (earlier := greatest[bisect.bisect_left(times, race["sent"])]):
                self.violated(72, race, f"the sequence gave {race['rows']}, after {earlier} had been acknowledged")

    def check_trials(self):
        for event in self.of["observation"]:
            excused = any(field in event and overlaps(spans, event[field], event["at"])
                          for field, spans in (("timed", self.timeless), ("calm", self.troubled)))
            if event["seen"] not in event["allowed"] and not excused:
                self.violated(event["promise"], event, f"{event['what']}: {event['seen']!r}, where only {event['allowed']} may be")
        for event in self.of["effect"]:
            least = event["codes"].count(None)
            most = least + sum(code in IN_DOUBT for code in event["codes"])
            if event["seen"] not in event["states"][least:most + 1]:
                self.violated(4 if event["seen"] in event["states"][most + 1:] else event["promise"], event,
                              f"{event['what']} got {dict(collections.Counter(code or 'success' for code in event['codes']))} "
                              f"and left {event['seen']}, where only {event['states'][least:most + 1]} may be")

    def check_nodes(self):
        for event in self.of["exit"]:
            self.violated(25, event, f"{event['node']} exited by itself with {event['status']}:\n{event['log']}")
        for event in self.of["wait"]:
            if not event["met"]:
                self.violated(WAITS[event["what"]], event, f"gave up waiting for {event['what']}: {event['problems']}")
        for event in self.of["memory"]:
            if over := {node: mib for node, mib in event["peaks"].items() if mib > event["limit"]}:
                self.violated(40, event, f"{over} MiB, of {event['limit']} allowed")
        for event in self.of["restore"]:
            if event["problem"]:
                self.violated(45, event, event["problem"])

    def check_reads(self):
        global checker
        checker = self  # For the processes below, which inherit it.
        self.reads = sorted((event for event in self.of["read"] + self.of["write"] if event["code"] is None and event.get("answers")),
                            key=lambda event: event["sent"])
        for read in self.reads:
            if "moment" in read and not 0 <= read["asked"] - read["moment"] <= MOMENT_GAP:
                self.violated(100, read, f"it asked for {read['asked']}, and got the moment {read['moment']}")
            if read.get("form") == "watch":  # Its windows move with the log, which a fault may have stopped.
                asked = read["sent"] - read["bound"]
                read["began"] = min([asked, *(begun for begun, ended in self.troubled if begun <= asked <= ended)])
            if "moment" not in read and overlaps(self.timeless, read.get("began", read["sent"]), read["answered"]):
                read["answers"] = [answer for answer in read["answers"] if "now" not in sources(answer[0])]
        self.reads = [read for read in self.reads if read["answers"]]
        self.bound_by_connections()
        processes = min(len(os.sched_getaffinity(0)), 8, 1 + len(self.reads) // 300)
        edges = [len(self.reads) * part // processes for part in range(processes + 1)]
        # A pool ends its processes by SIGTERM. One that handled it in Python could miss it while it waits, and hang the pool.
        with multiprocessing.get_context("fork").Pool(processes, signal.signal, (signal.SIGTERM, signal.SIG_DFL)) as pool:
            for wrong in pool.map(judge_reads, map(range, edges, edges[1:]), chunksize=1):
                for place, promise, text in wrong:
                    self.violated(promise, self.reads[place], text)

    def shown(self, answers):
        """The least and the greatest cut that an answer from `progress` allows, if there is one."""
        rows = next((rows for sql, rows in answers if sql == PROGRESS), None)
        if rows is None:
            return None
        least = [next((step for writer, step, _ in rows if writer == each), 0) for each in range(WRITERS)]
        unnumbered = lambda writer, step: sum(1 for _ in itertools.takewhile(lambda s: not s["numbered"], self.steps[writer][step:step + 99]))
        return least, [step + unnumbered(writer, step) for writer, step in enumerate(least)]

    def bound_by_connections(self):
        """Gives each read a `floor` and a `ceiling`, from what its connection did before and after it."""
        bottom, top = [0] * WRITERS, [math.inf] * WRITERS
        for read in self.reads:
            read["shown"], read["floor"], read["ceiling"] = read["kind"] == "read" and "sees" not in read and self.shown(read["answers"]), bottom, top
        sessions = collections.defaultdict(list)
        for event in self.reads + [write for write in self.of["write"] if write["code"] is None and "committing" in write]:
            if event["level"] != "bounded" and "moment" not in event:
                sessions[event["client"], event["opened"]].append(event)
        for events in sessions.values():
            floor, ceiling = bottom, top
            events.sort(key=lambda event: event["sent"])
            for event in events:
                event["floor"] = floor
                if event["kind"] == "write":
                    floor = [event["step"] if writer == event["writer"] else step for writer, step in enumerate(floor)]
                elif event["shown"]:
                    floor = list(map(max, floor, event["shown"][0]))
            for event in reversed(events):
                if event["kind"] == "read" and event["shown"]:
                    ceiling = event["shown"][1]
                elif event["kind"] == "read":
                    event["ceiling"] = ceiling
        witnesses = sorted((read for read in self.reads if read["shown"] and "folder" not in read), key=lambda read: read["answered"])
        seen = [bottom, *itertools.accumulate((read["shown"][0] for read in witnesses), lambda a, b: list(map(max, a, b)))]
        times = [read["answered"] for read in witnesses]
        for read in self.reads:
            if is_strict(read):
                read["floor"] = list(map(max, read["floor"], seen[bisect.bisect_left(times, read["sent"])]))
        witnesses.sort(key=lambda read: sum(read["shown"][0]))
        for a, b in zip(witnesses, witnesses[1:]):
            if any(map(int.__gt__, a["shown"][0], b["shown"][0])):
                self.violated(8, b, f"no one order of the writes has both the prefixes {a['shown'][0]} and {b['shown'][0]}")

    def cuts(self, least, greatest, start, end, likeliest, own=None):
        """The cuts within these bounds that the log may have reached between two times: all the steps that were acknowledged at
        some moment, and any of those in flight. `own` is a writer that reads in its open block, and the step that it sees there."""
        moments = {start, likeliest}
        for times in self.begun:
            moments.update(times[bisect.bisect_left(times, start):bisect.bisect_right(times, end)])
        given = set()
        for moment in sorted(moments, key=lambda moment: abs(moment - likeliest)):
            choices = [range(max(least[writer], bisect.bisect_left(self.acked[writer], moment)),
                             min(greatest[writer], bisect.bisect_right(self.begun[writer], moment)) + 1) for writer in range(WRITERS)]
            if own:
                choices[own[0]] = [own[1]]
            # Where there is a choice, the model stays where it is, since a step can be a large load.
            for cut in itertools.product(*(sorted(steps, key=lambda step: step != last) for steps, last in zip(choices, self.model.cut))):
                if cut not in given:
                    given.add(cut)
                    yield cut

    def editions(self, start, end, refused=False):
        """Those that a read may see: the last that was acknowledged before it, any that came during it, and any in doubt."""
        tried = [event for event in self.of["migration"] if "edition" in event and event["sent"] <= end]
        last = max((event["edition"] for event in tried if event["code"] is None and event["answered"] < start), default=0)
        return [last] + [event["edition"] for event in reversed(tried) if event["code"] in IN_DOUBT or event["code"] and refused
                         or event["code"] is None and event["edition"] > last]

    def explained(self, read, answers, connection=True, older_rows=0, older_edition=0, refused_edition=False, older_clock=0, one_clock=True):
        """Whether one cut, one edition and one time give all these answers. The other arguments each lift a bound."""
        sent, answered, least, greatest = read["sent"], read["answered"], [0] * WRITERS, [math.inf] * WRITERS
        start = likeliest = sent
        if read["kind"] == "write":
            start = likeliest = read["committing"]
            least[read["writer"]] = greatest[read["writer"]] = read["sees"]
        elif not is_strict(read) or not connection:
            start -= read["bound"]
        if connection and read["kind"] == "read":
            least, greatest = read["floor"], read["ceiling"]
        own = (read["writer"], read["sees"]) if read["kind"] == "read" and "sees" in read else None
        if shown := self.shown(answers):
            least, greatest = list(map(max, least, shown[0])), list(map(min, greatest, shown[1]))
        editions, clocks = [None], [None]
        if versioned := [rows for sql, rows in answers if "versioned" in sql]:
            named = {row[1] for rows in versioned if isinstance(rows, list) for row in rows}
            editions = [edition for edition in self.editions(sent - older_edition, answered, refused_edition) if named <= {edition}]
        if any("now" in sources(sql) for sql, _ in answers):  # Rows fall due only at whole seconds.
            seconds = range(int(read.get("began", sent) - read["bound"] - CLOCK_LAG - older_clock), int(answered) + 1)
            clocks = sorted(seconds, key=lambda second: abs(second + 0.7 - sent))
        # Where there are many times, as for a watch that was cut off, each cut is first tried with those of its last step.
        return any(all(any(self.model.answer(sql, cut, edition, clock, read) == rows for clock in times) for sql, rows in answers)
                   for is_quick in [True] * (one_clock and len(clocks) > 10) + [False]
                   for cut in self.cuts(least, greatest, start - older_rows, answered, likeliest, own)
                   for edition in editions for times in ([[clock] for clock in clocks] if one_clock else [clocks])
                   if not is_quick or 0 <= self.time_of(cut) - times[0] < CLOCK_LAG)

    def time_of(self, cut):
        return max((self.begun[writer][step - 1] for writer, step in enumerate(cut) if step), default=0)

    def judge_past(self, read):
        """Its first answer is from `progress`. While a clock was wrong, only that says which prefix the others must share."""
        moment, answers = read["moment"], read["answers"]
        start, end = moment - MOMENT_SLACK, moment + MOMENT_SLACK
        if overlaps(self.timeless, start, end):
            start, end = self.origin, read["answered"]
        editions = self.editions(start, end) if any("versioned" in sql for sql, _ in answers) else [None]
        wrong = answers[:1]
        for cut, edition in itertools.product(self.cuts(*self.shown(answers), start, end, moment), editions):
            if not (wrong := [(sql, rows) for sql, rows in answers if self.model.answer(sql, cut, edition, int(moment), read) != rows]):
                return None
        cut = [bisect.bisect_left(times, moment) for times in self.acked]
        return 100, f"as of {moment - self.origin:.2f} s, when {cut} had been acknowledged, it got {str(wrong)[:1500]}"

    def judge(self, read):
        """None if a read is right; or else the promise that it breaks, and how."""
        if "moment" in read:
            return self.judge_past(read)
        if self.explained(read, read["answers"]):
            return None
        answer = next((answer for answer in read["answers"] if not self.explained(read, [answer])), None)
        if answer is None and self.explained(read, read["answers"], one_clock=False):
            return 13, f"one transaction has two times: {[answer for answer in read['answers'] if 'now' in sources(answer[0])]}"
        if answer is None:
            return 44 if "folder" in read else 10, f"each answer is right, but at no one position: {str(read['answers'])[:1500]}"
        sql, rows = answer
        cut = [bisect.bisect_left(times, read["sent"]) for times in self.acked]
        due = self.model.answer(sql, cut, self.editions(read["sent"], read["sent"])[0], int(read["sent"]), read)
        if isinstance(rows, list) and isinstance(due, list):
            got, wanted = (collections.Counter(map(tuple, each)) for each in (rows, due))
            rows, due = (f"{len(each)} rows, with {list(extra)[:6]}" for each, extra in ((rows, got - wanted), (due, wanted - got)))
        text = f"{sql} gave {rows}. When it was sent, at {cut}, the answer was {due}"
        if "folder" in read or read.get("form") == "final":
            return 44 if "folder" in read else 2 if sql.split()[-1] in schema.TABLES else 32, text
        if read.get("form") == "watch":
            return 77, text
        is_committed = read.get("form") == "committed-statement"
        for promise, lifted in [(53 if is_committed else 10 if read["kind"] == "write" else 20 if read["level"] == "strict" else 73 if is_strict(read) else 19, {}),
                                (33, {"older_edition": 60}), (4, {"refused_edition": True}), (13, {"older_clock": 15}),
                                (10 if read["kind"] == "write" else 18, {"older_rows": 5})]:
            if self.explained(read, [answer], connection=False, **lifted):
                return promise, text
        return 8, text


def judge_reads(places):
    wrong, resume = [], 0
    for place in places:
        read = checker.reads[place]
        if len(wrong) < MOST_WRONG and read["sent"] >= resume and (verdict := checker.judge(read)):
            wrong.append((place, *verdict))
            resume = read["sent"] + 2 * (read["form"] != "final")
    return wrong


def counts(events):
    done = collections.Counter(event["kind"] for event in events if event.get("code") is None)
    done["verdict"] = done["observation"] + done["effect"]
    done["final"] = sum(event.get("form") == "final" and event["code"] is None for event in events)
    done["past-read"] = sum("moment" in event and event["code"] is None for event in events)
    done["refused"] = sum(event.get("code") in ("57P03", "40001") for event in events)
    done["in doubt"] = sum(event.get("code") in IN_DOUBT and event["kind"] != "read" for event in events)
    return done


def shortfalls(events):
    """Why a record without violations shows too little to pass."""
    done, setup = counts(events), next(event for event in events if event["kind"] == "setup")
    wanted = {"read": 1000, "write": 200, "final": 1, **{kind: 1 for kind in setup["expected"]}}
    idle = [name for event in events if event["kind"] == "keeping" for name in KEEPING if not event[name]]
    return ([f"weir_{name} never moved" for name in idle] + [f"only {done[kind]} of kind {kind}" for kind, least in wanted.items() if done[kind] < least]
            + [f"the recorder failed: {event['trace']}" for event in events if event["kind"] == "broken"])
