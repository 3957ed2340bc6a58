"""Faults come in *episodes*: up to three overlap, all are undone, and the cluster must then become healthy by itself.

Any number of nodes may stop. But an episode takes the disks of at most one worker and a minority of the voters, so no acknowledged
write may be lost. Each fault is a generator, which does its harm, yields, and undoes it. If it yields again, the rest comes
after all the others are undone.
"""
import contextlib, copy, glob, os, random, re, shutil, signal, socket, subprocess, threading, time, urllib.request

import psycopg

from aimed import Commit, Exile, Flood, Waiter
from cluster import attempt, eventually, meanwhile, run
from disks import flip_bit
from moves import Moves
from record import PATIENCE, Hang, alarm, now
from upgrade import Upgrade

GIVE_UP_AFTER = 8  # Seconds.
SERVICE = "UPDATE probes SET n = n + 1 WHERE id = 1", "SELECT count(*) FROM stories"
MIGRATION = "DROP INDEX IF EXISTS probe", "CREATE INDEX probe ON probes (n)"


def page(node, name):
    """Its text, or None unless it was served."""
    tls = node.cluster.tls
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), *[urllib.request.HTTPSHandler(context=tls)] if tls else [])
    with contextlib.suppress(OSError):
        return opener.open(f"{'https' if tls else 'http'}://{node.http}/{name}", timeout=5).read().decode()


def is_ready(worker):
    return page(worker, "ready") is not None


def metric(node, name):
    found = re.search(rf"^{name} (.*)", page(node, "metrics") or "", re.MULTILINE)
    return float(found[1]) if found else 0


class Faults:
    KINDS = {"kill": 4, "terminate": 2, "pause": 4, "relapse": 3, "hunt-leader": 2, "blackout": 1.5, "voters-away": 1,
             "isolate": 2, "partial-cut": 2, "lost-replies": 2, "split": 2, "packet-loss": 1,
             "empty-disk": 3, "old-disk": 3, "power-loss": 4, "full-disk": 2, "long-outage": 3, "drain": 1.5, "replace-voter": 1,
             "doubtful-commits": 3, "slow-disk": 2, "slow-election": 1, "flipped-bit": 1, "bad-sector": 1, "wrong-clock": 1.5,
             "suspended-machine": 1, "forced-recovery": 1, "overload": 1, "indexed-write": 0.5, "garbage": 0.5, "init-again": 0.5,
             "broken-link": 1, "broken-links": 2, "reset-links": 1, "lost-large-packets": 1, "cut-off-changes": 1, "waiting-migration": 1,
             "all-disks-full": 1, "write-past-the-disks": 0.5, "damaged-log": 1, "lose-zone": 1, "troubled-replacement": 1,
             "storm": 0.5, "large-row": 0.5, "idle-strangers": 0.5, "full-disks-again": 1, "drain-and-restart": 1, "outgrow": 0.2,
             "move-workers": 4, "swap-folders": 2}
    NEED_ROOT = ["isolate", "partial-cut", "lost-replies", "split", "packet-loss", "power-loss", "full-disk", "doubtful-commits",
                 "broken-link", "broken-links", "reset-links", "lost-large-packets", "cut-off-changes", "all-disks-full", "write-past-the-disks",
                 "full-disks-again"]
    NEED_DISKS = ["power-loss", "full-disk", "all-disks-full", "write-past-the-disks", "full-disks-again"]
    SURVIVABLE = ["kill", "terminate", "pause", "isolate", "partial-cut", "long-outage", "slow-election",  # Alone, these stop no other node.
                  "broken-link", "reset-links", "idle-strangers"]

    def __init__(self, audit):
        self.audit, self.cluster, self.record = audit, audit.cluster, audit.record
        self.rng = random.Random(f"{audit.options.seed} faults")
        self.stopped = set()  # The nodes that are down on purpose.
        self.active, self.busy, self.robbed = [], set(), set()  # This episode's faults, their nodes, and those that lost their disks.
        self.old_disks, self.replaced, self.lock = {}, 0, threading.Lock()
        self.lingering = []  # Waits for clients that may outlast their episode.
        self.damaged = {}  # For a worker, a damaged file that it may not have noticed yet.
        self.moves = Moves(self)

    def run(self, until):
        """Returns whether the cluster is healthy at the end."""
        kinds = {kind: weight for kind, weight in self.KINDS.items() if self.audit.allows(kind) and self.audit.allows("faults")}
        time.sleep(min(10, until - now()) if kinds else until - now())
        openers = list(self.audit.options.first)  # Each kind opens an episode before any opens a second.
        upgrade = self.audit.options.newer and Upgrade(self, os.path.abspath(self.audit.options.newer), until)
        while kinds and now() < until:
            openers = openers or self.rng.sample(list(kinds), len(kinds))
            self.audit.calm.clear()
            began = now()
            self.episode([openers.pop(0), *self.rng.choices(list(kinds), kinds.values(), k=self.rng.choice([0, 1, 1, 2, 2]))])
            healthy = self.heals() and (not upgrade or all(self.heals() for _ in upgrade.steps()))
            self.record.add("episode", began=began)
            if not healthy:
                return False
            self.audit.calm.set()
            time.sleep(self.rng.choice([0.5, 0.5, 2, 9]))
        for wait in self.lingering:
            wait()
        return True

    def heals(self):
        return self.wait("health", lambda: self.cluster.status()["healthy"])

    def episode(self, kinds):
        self.damaged = {node: path for node, path in self.damaged.items() if os.path.exists(path)}
        self.active, self.busy, self.robbed = [], set(), set(self.damaged)
        node = self.rng.choice([node for node in self.cluster.nodes if node not in self.damaged])
        if node in self.old_disks:
            shutil.rmtree(self.old_disks[node])
        self.old_disks[node] = shutil.move(node.copy_disk(), f"{self.cluster.dir}/{node.name}.old")
        for kind in kinds:
            fault = getattr(self, kind.replace("-", "_"))()
            if next(fault, "impossible") != "impossible":
                self.active.append(fault)
                if len(self.active) == 1 and kind in self.SURVIVABLE:
                    others = [place for place, worker in enumerate(self.cluster.workers) if worker not in self.busy]
                    self.wait("service", lambda: all(self.succeeds(place, *SERVICE) for place in others), seconds=30, problem=kind)
                    self.wait("a migration", lambda: self.succeeds(others[0], *MIGRATION), seconds=30, problem=kind)
            time.sleep(self.rng.random() * 3)
        self.rng.shuffle(self.active)
        for fault in self.active:
            next(fault, None)
            time.sleep(self.rng.random())
        for fault in self.active:
            next(fault, None)

    def wait(self, what, test, seconds=PATIENCE, problem=""):
        began, met = now(), eventually(test, seconds)
        self.record.add("wait", what=what, began=began, met=met, problems=None if met else [problem, *self.cluster.status().get("problems", [])])
        if not met:
            self.note_state()
        return met

    def note_state(self):
        """For whoever has to explain a wait that was given up."""
        state = {"status": self.cluster.status()}
        with contextlib.suppress(psycopg.Error), self.cluster.connect(connect_timeout=2) as connection:
            state["migrations"] = str(run(connection, "SET statement_timeout = '5s'", "SELECT * FROM weir_migrations"))
        self.record.add("state", **state, shares={worker.name: metric(worker, "weir_backfill_share_percent") for worker in self.cluster.workers})

    def succeeds(self, worker, *statements):
        alarm(45)  # A commit heeds no timeout, and the fault is undone only after this.
        try:
            with contextlib.suppress(psycopg.Error, Hang), contextlib.closing(self.cluster.connect(worker, connect_timeout=2)) as connection:
                return not attempt(connection, "SET statement_timeout = '15s'", *statements)
        finally:
            alarm(0)

    def watch(self, done):
        """Notes nodes that exit by themselves, the memory of each, and times when the machine itself stood still."""
        peaks = {}
        while not done.is_set():
            began = now()
            time.sleep(0.1)
            if now() - began > 0.5:
                self.record.add("stall", began=began)
            with self.lock:
                for node in set(self.cluster.nodes) - self.stopped:
                    if not node.alive():
                        self.record.add("exit", node=node.name, status=node.process.returncode, log=node.logged()[-1500:])
                        time.sleep(1)
                        node.start()
                    with contextlib.suppress(OSError, StopIteration):
                        mib = node.peak_mib()
                        if mib > max(self.audit.options.memory, peaks.get(node.name, 0)):
                            self.record.add("peak", node=node.name, mib=mib)  # To tell what caused it.
                        peaks[node.name] = max(mib, peaks.get(node.name, 0))
        self.record.add("memory", peaks=peaks, limit=self.audit.options.memory)

    def victim(self, fault, among=None):
        """A node that no other fault has. The leader is likelier, and so is a node that is catching up."""
        nodes = [node for node in among or self.cluster.nodes if node not in self.busy]
        if not nodes:
            return None
        status = self.cluster.status()
        aims = [voter["address"] for voter in status.get("voters", []) if voter["role"] in ("leader", "recovering")]
        aims += [worker["address"] for worker in (status.get("cluster") or {}).get("workers", []) if worker["copying"]]
        node = self.rng.choices(nodes, [4 if node.listen in aims else 1 for node in nodes])[0]
        self.busy.add(node)
        self.record.add("fault", fault=fault, node=node.name, aimed=node.listen in aims)
        return node

    def may_lose_disk(self, node):
        peers, most = (self.cluster.voters, len(self.cluster.voters) // 2) if node.role == "voter" else (self.cluster.workers, 1)
        return len(self.robbed & set(peers) | {node}) <= most

    def stop(self, node, how=signal.SIGKILL):
        with self.lock:
            self.stopped.add(node)
        if how == signal.SIGTERM:
            node.process.send_signal(how)
            self.wait("termination", lambda: not node.alive(), seconds=60, problem=node.name)
        node.kill()

    def start(self, node):
        with self.lock:
            if not node.alive():
                node.start()
            self.stopped.discard(node)

    def kill(self, name="kill", how=signal.SIGKILL):
        if node := self.victim(name):
            self.stop(node, how)
            yield
            self.start(node)

    def terminate(self):
        return self.kill("terminate", signal.SIGTERM)

    def pause(self):
        if node := self.victim("pause"):
            node.pause()
            yield
            node.resume()

    def isolate(self):
        if node := self.victim("isolate"):
            self.cluster.cut([node], self.cluster.nodes)
            yield
            self.cluster.heal()

    def partial_cut(self):
        """Cuts a node off from one kind of node, or in one direction."""
        if node := self.victim("partial-cut"):
            others = self.rng.choice([self.cluster.nodes, self.cluster.voters, self.cluster.workers])
            self.cluster.cut(*self.rng.sample([[node], others], 2), both_ways=others is not self.cluster.nodes)
            yield
            self.cluster.heal()

    def broken_link(self):
        """One node cannot connect to one other. Both must go on serving."""
        a, b = self.rng.sample(self.cluster.nodes, 2)
        self.record.add("fault", fault="broken-link", node=f"{a.name} {b.name}")
        self.cluster.cut([a], [b], both_ways=False)
        time.sleep(3)
        yield
        self.cluster.heal()

    def broken_links(self):
        """A quarter of all links fail, each in one direction."""
        links = [(a, b) for a in self.cluster.nodes for b in self.cluster.nodes if a is not b and self.rng.random() < 0.25]
        self.record.add("fault", fault="broken-links", node=" ".join(f"{a.name}>{b.name}" for a, b in links))
        for a, b in links:
            self.cluster.cut([a], [b], both_ways=False)
        time.sleep(5)
        yield
        self.cluster.heal()

    def reset_links(self):
        """A node's connections are reset at random, in the middle of what they carry."""
        if node := self.victim("reset-links"):
            self.drop(f"meta skgid {node.group} tcp dport {self.ports()} numgen random mod 100 < 3 reject with tcp reset")
            time.sleep(4)
            yield
            self.cluster.heal()

    def lost_large_packets(self):
        """A node's heartbeats get through, and its rows do not."""
        if node := self.victim("lost-large-packets"):
            self.drop(f"meta skgid {node.group} tcp dport {self.ports()} meta length > 1400 drop",
                      f"tcp sport {node.listen.split(':')[1]} meta length > 1400 drop")
            time.sleep(5)
            yield
            self.cluster.heal()

    def cut_off_changes(self):
        """A grant, a sequence, a view, a setting and a column are changed just as a worker whose sessions use them is cut off."""
        if node := not self.active and self.victim("cut-off-changes", self.cluster.workers):
            place, go, waits = self.cluster.workers.index(node), threading.Event(), []
            for client in [Exile(self.audit, form, place) for form in Exile.FORMS]:
                waits.append(client.start(go, (place + 1) % len(self.cluster.workers)))
                client.ready.wait(30)
            self.cluster.cut([node], self.rng.choice([self.cluster.nodes, self.cluster.voters]))
            go.set()
            time.sleep(self.rng.choice([6, 14]))  # The second outlasts the lease on its locks.
            yield
            self.cluster.heal()
            self.lingering += waits

    def waiting_migration(self):
        """Harms the client, the worker or the leader of a migration that waits for a writer, or the writer's worker."""
        if self.active:
            return
        places, go = self.rng.sample(range(len(self.cluster.workers)), 2), threading.Event()
        writer, admin = (Waiter(self.audit, "waiting-migration", place) for place in places)
        wait = writer.start(go, admin)
        writer.ready.wait(30)
        leader = self.cluster.status().get("leader")
        ends = [[self.cluster.workers[place]] for place in places]
        leaders = [node for node in self.cluster.voters if node.listen == leader]
        harm = self.rng.choice(["kill", "kill", "kill", "pause", "hang up", *["cut"] * self.audit.allows("isolate")])
        node = self.victim(f"waiting-migration: {harm}", self.rng.choices([*ends, leaders], [1, 3, 1])[0])
        if harm == "hang up" and admin.connection:
            admin.hang_up()
        elif harm == "cut":
            self.cluster.cut([node], self.cluster.nodes)
        else:
            node.pause() if harm == "pause" else self.stop(node)
        go.set()
        time.sleep(5)
        yield
        self.cluster.heal()
        node.resume() if harm == "pause" else self.start(node)
        self.lingering.append(wait)

    def drop(self, *rules):
        """Adds rules to the firewall, which the next `heal` removes."""
        self.cluster.cut([], [])
        for rule in rules:
            subprocess.run(["nft", f"add rule inet lab{self.cluster.port} out {rule}"], check=True)

    def lost_replies(self):
        """What a worker sends still arrives, but nothing comes back, for longer than it waits for the outcome of a write."""
        if node := self.victim("lost-replies", self.cluster.workers):
            self.mark_connections(node)
            self.deafen(node)
            time.sleep(11)
            yield
            self.cluster.heal()

    def ports(self):
        return f"{{ {', '.join(node.listen.split(':')[1] for node in self.cluster.nodes)} }}"

    def mark_connections(self, node):
        """Has the firewall note each connection that a node has made, when it next sends on it."""
        self.drop(f"meta skgid {node.group} tcp dport {self.ports()} ct mark set {node.group}")

    def deafen(self, node):
        self.drop(f"ct mark {node.group} tcp sport {self.ports()} drop")

    def doubtful_commits(self):
        """Commits of every kind reach the leader, and their worker does not hear of them again for longer than it waits."""
        if node := not self.active and self.victim("doubtful-commits", self.cluster.workers):
            clients = [Commit(self.audit, form, self.cluster.workers.index(node)) for form in Commit.FORMS if self.audit.allows(form)]
            go, waits = threading.Event(), []
            self.mark_connections(node)
            for client in clients:
                waits.append(client.start(go))
                client.ready.wait(30)
            # Voters that hang catch each commit at its first entry. Slow ones may catch a later one, and a load has several.
            fsync_ms, seconds = self.rng.choice([(10**6, 0.25), (150, self.rng.uniform(0.3, 0.6))])
            self.set_machines(self.cluster.voters, fsync_ms=fsync_ms)
            go.set()
            time.sleep(seconds)
            self.deafen(node)
            self.drop(f"tcp dport {node.listen.split(':')[1]} drop")
            self.set_machines(self.cluster.voters, fsync_ms=0)
            time.sleep(self.rng.choice([14, 22]))
            yield
            self.cluster.heal()
            yield
            for wait in waits:
                wait()

    def set_machines(self, nodes, **settings):
        for node in nodes:
            self.audit.machines[node].set(**settings)

    def slow_disk(self):
        if node := self.victim("slow-disk"):
            self.set_machines([node], fsync_ms=self.rng.choice([50, 300, 2000, 10**6]))
            time.sleep(5)
            yield
            self.set_machines([node], fsync_ms=0)

    def slow_election(self):
        """The leader dies while another voter's fsync is slow."""
        leader = self.cluster.status().get("leader")
        leaders = [node for node in self.cluster.voters if node.listen == leader]
        if node := not self.active and leaders and self.victim("slow-election", leaders):
            slow = self.rng.choice([other for other in self.cluster.voters if other is not node])
            self.set_machines([slow], fsync_ms=300)
            self.stop(node)
            yield
            self.set_machines([slow], fsync_ms=0)
            self.start(node)

    def wrong_clock(self):
        if node := self.victim("wrong-clock"):
            self.set_machines([node], ahead_ns=self.rng.choice([3, 3600, 365 * 86400]) * self.rng.choice([1, 1, -1]) * 10**9)
            time.sleep(2)
            yield
            self.set_machines([node], ahead_ns=0)

    def suspended_machine(self):
        """A pause that the node's monotonic clock does not count."""
        if node := self.victim("suspended-machine"):
            node.pause()
            time.sleep(0.1)  # For all its threads to stop.
            began = now()
            time.sleep(3 + self.rng.random() * 3)
            self.set_machines([node], slept_ns=(now() - began) * 10**9)
            node.resume()
            yield
            self.stop(node)  # The kernel's timers did count it, so the node cannot stay like this.
            self.set_machines([node], slept_ns=0)
            self.start(node)

    def damage_store(self, name):
        """Stops a worker, and gives it with one of its files and a place in that. Until the file is gone it counts as a lost disk."""
        among = [node for node in self.cluster.workers if self.may_lose_disk(node) and node not in self.damaged]
        if node := among and self.victim(name, among):
            self.stop(node)
            if files := [path for path in glob.glob(f"{node.dir}/store/*/*.sst") if os.path.getsize(path) > 10_000 and "corrupt" not in path]:
                self.robbed.add(node)
                self.damaged[node] = path = self.rng.choice(files)
                return node, path, self.rng.randrange(os.path.getsize(path))
            self.start(node)

    def flipped_bit(self):
        if damage := self.damage_store("flipped-bit"):
            node, path, offset = damage
            flip_bit(path, offset)
            self.start(node)
            yield

    def bad_sector(self):
        """Reads of one place in one file fail."""
        if damage := self.damage_store("bad-sector"):
            node, path, offset = damage
            held = open(path)  # So that no other file is given its inode.
            self.set_machines([node], bad_offset=offset, bad_inode=os.stat(path).st_ino)
            self.start(node)
            time.sleep(8)
            yield
            self.set_machines([node], bad_inode=0)
            held.close()

    def damaged_log(self):
        """A bit of a voter's log is flipped. If the voter then stops and says so, it is started empty, as the documents tell an operator to."""
        among = [node for node in self.cluster.voters if self.may_lose_disk(node)]
        if node := among and self.victim("damaged-log", among):
            self.robbed.add(node)
            self.stop(node)
            if files := [path for path in glob.glob(f"{node.dir}/log/*.log") if os.path.getsize(path)]:
                flip_bit(path := self.rng.choice(files), self.rng.randrange(os.path.getsize(path)))
            said = len(node.logged())
            node.start()
            time.sleep(3)
            yield
            if not node.alive() and "damaged" in node.logged()[said:]:
                node.wipe()
                node.start()
            with self.lock:
                self.stopped.discard(node)

    def forced_recovery(self):
        """With one voter away, another is restarted and forced to go ahead. Its disk is intact, so nothing may be lost."""
        if away := not self.active and self.victim("forced-recovery", self.cluster.voters):
            self.busy.update(self.cluster.voters)
            forced = self.rng.choice([node for node in self.cluster.voters if node is not away])
            for node in (away, forced):
                self.stop(node)
                time.sleep(1.5)
            self.start(forced)
            time.sleep(2)
            self.cluster.command("force-recovery", forced.listen)
            time.sleep(3)
            yield
            self.start(away)

    def overload(self):
        if node := self.victim("overload", self.cluster.workers):
            stop, forms = threading.Event(), ["large-replies"] * 16 + ["endless-reads"] * 8
            waits = [Flood(self.audit, form, self.cluster.workers.index(node)).start(stop) for form in forms]
            time.sleep(5)
            yield
            stop.set()
            yield
            for wait in waits:
                wait()

    def indexed_write(self):
        """One write of 30 MB, into a table with a dozen indexes."""
        self.record.add("fault", fault="indexed-write")
        wait = Flood(self.audit, "indexed-write", None).start()
        yield
        yield
        wait()

    def large_row(self):
        self.record.add("fault", fault="large-row")
        wait = Flood(self.audit, "large-row", None).start()
        yield
        yield
        wait()

    def storm(self):
        """Costly misses on one worker must not stop the others."""
        if node := not self.active and self.victim("storm", self.cluster.workers):
            stop, place = threading.Event(), self.cluster.workers.index(node)
            waits = [Flood(self.audit, "cold-reads", place).start(stop) for _ in range(48)]
            time.sleep(5)
            others = [other for other in range(len(self.cluster.workers)) if other != place]
            self.wait("service beside a storm", lambda: all(self.succeeds(other, *SERVICE) for other in others), seconds=30)
            yield
            stop.set()
            yield
            for wait in waits:
                wait()

    def idle_strangers(self):
        """Many connections to a node's ports, which say nothing."""
        node, strangers = self.rng.choice(self.cluster.nodes), []
        self.record.add("fault", fault="idle-strangers", node=node.name)
        with contextlib.suppress(OSError):
            for address in [node.listen, node.http] * 400:
                strangers.append(socket.create_connection(address.split(":"), timeout=0.1))
        yield
        for stranger in strangers:
            stranger.close()

    def garbage(self):
        self.record.add("fault", fault="garbage")
        for address in (address for node in self.cluster.nodes for address in (node.listen, node.sql, node.http) for _ in range(5)):
            with contextlib.suppress(OSError), socket.create_connection(address.split(":"), timeout=0.1) as stranger:
                stranger.sendall(self.rng.choice([b"", b"\0\0\0\x40\0\3\0\0", b"GET /"]) + self.rng.randbytes(self.rng.choice([3, 100, 50_000])))
        yield

    def init_again(self):
        if not self.active:
            self.record.add("fault", fault="init-again")
            self.cluster.command("init", "--workers", "1")
            yield

    def packet_loss(self):
        self.record.add("fault", fault="packet-loss")
        self.drop(f"tcp dport {self.ports()} numgen random mod 100 < 15 drop")
        time.sleep(3)
        yield
        self.cluster.heal()

    def split(self):
        side = self.rng.sample(self.cluster.nodes, len(self.cluster.nodes) // 2)
        self.record.add("fault", fault="split", node=" ".join(node.name for node in side))
        self.cluster.cut(side, [node for node in self.cluster.nodes if node not in side])
        time.sleep(2)
        yield
        self.cluster.heal()

    def relapse(self, node=None):
        """Kills a node again and again while it recovers."""
        if node := node or self.victim("relapse"):
            for _ in range(self.rng.randint(2, 4)):
                self.stop(node)
                self.start(node)
                time.sleep(self.rng.random() * 1.5)
            yield

    def hunt_leader(self):
        """Pauses or restarts each new leader in turn."""
        for _ in range(3):
            leader = self.cluster.status().get("leader")
            for node in [node for node in self.cluster.voters if node.listen == leader and node not in self.busy]:
                self.record.add("fault", fault="hunt-leader", node=node.name, aimed=True)
                node.pause()
                time.sleep(1 + self.rng.random())
                if self.rng.random() < 0.5:
                    self.stop(node)
                    self.start(node)
                node.resume()
            time.sleep(self.rng.random())
        yield

    def blackout(self, name="blackout", groups=()):
        groups = [*groups, self.cluster.nodes, self.cluster.voters, self.cluster.workers]
        nodes = [node for node in self.rng.choice(groups) if node not in self.busy]
        self.busy.update(nodes)
        self.record.add("fault", fault=name, node=" ".join(node.name for node in nodes))
        for node in nodes:  # All at one instant, so that none can save what another loses.
            node.pause()
        receipts = {node: node.receipts() for node in nodes}
        for node in nodes:
            self.stop(node)
        for node in nodes if name == "power-loss" else []:
            self.audit.disks[node].lose_power()
            for receipt in receipts[node]:
                os.remove(receipt)
        yield
        for node in self.rng.sample(nodes, len(nodes)):
            self.start(node)
            time.sleep(self.rng.random() / 2)

    def power_loss(self):
        return self.blackout("power-loss", [self.cluster.nodes, self.rng.sample(self.cluster.nodes, 3)])

    def voters_away(self):
        """No worker may then be ready, and each must go on serving a connection that has raised its bound."""
        if self.active:
            return
        connections = [self.cluster.connect(place, options="-c weir.max_staleness=1h") for place in range(len(self.cluster.workers))]
        self.busy.update(self.cluster.voters)
        self.record.add("fault", fault="voters-away")
        for node in self.cluster.voters:
            self.stop(node)
        time.sleep(2)
        self.wait("unreadiness", lambda: not any(map(is_ready, self.cluster.workers)), seconds=0)
        reads = "SELECT * FROM story_totals WHERE id = 7", "SELECT count(*) FROM stories"
        self.wait("old answers", lambda: not any(attempt(connection, *reads) for connection in connections), seconds=15)
        if self.audit.allows("old-block"):
            self.wait("old answers in a block", lambda: not attempt(connections[0], "BEGIN READ ONLY", *reads, "COMMIT"), seconds=10)
        yield
        for node in self.cluster.voters:
            self.start(node)

    def full_disk(self):
        if node := self.victim("full-disk"):
            self.audit.disks[node].fill(leaving=self.rng.choice([0, 1 << 20, 8 << 20]))
            has_room = threading.Event()
            wait = meanwhile(lambda: self.note_if_needed(node, has_room))
            time.sleep(5)
            yield
            self.audit.disks[node].make_room()
            yield
            has_room.set()
            wait()

    def note_if_needed(self, full, done):
        """Notes when a shard may first be unable to do without a full worker: two others are down, or one lacks its rows."""
        before = now()
        while full.role == "worker" and not done.wait(0.1):
            asked, members = now(), (self.cluster.status().get("cluster") or {}).get("workers", [])
            others = [member for member in members if member["address"] != full.listen]
            if sum(not other["up"] for other in others) >= 2 or any(other["disk_full"] or other["copying"] or other["unsound"] for other in others):
                return self.record.add("needed", began=before, address=full.listen)
            before = asked if members else before

    def fill_disks(self, name, nodes, leaving):
        self.busy.update(nodes)
        self.record.add("fault", fault=name, node=" ".join(node.name for node in nodes))
        for node in nodes:
            self.audit.disks[node].fill(leaving)

    def all_disks_full(self):
        nodes = [node for node in self.rng.choice([self.cluster.nodes, self.cluster.voters, self.cluster.workers]) if node not in self.busy]
        self.fill_disks("all-disks-full", nodes, self.rng.choice([0, 1 << 20, 60 << 20]))
        time.sleep(6)
        yield
        for node in nodes:
            self.audit.disks[node].make_room()

    def full_disks_again(self):
        """The disks of two workers fill, and fill again while their stores recover."""
        if self.active:
            return
        nodes = self.rng.sample(self.cluster.workers, 2)
        for _ in range(3):
            self.fill_disks("full-disks-again", nodes, 0)
            time.sleep(4)
            for node in nodes:
                self.audit.disks[node].make_room()
            time.sleep(self.rng.random() * 3)
        yield

    def write_past_the_disks(self):
        """Every worker has room, but not for one write. Whether that is refused or then truncated, the cluster must go on."""
        if self.active:
            return
        self.fill_disks("write-past-the-disks", self.cluster.workers, 150 << 20)
        time.sleep(2)
        client = Flood(self.audit, "incompressible-write", None)
        wait = client.start()
        client.ready.wait(15)
        self.wait("service after a write that does not fit", lambda: self.succeeds(0, *SERVICE), seconds=30)
        yield
        for node in self.cluster.workers:
            self.audit.disks[node].make_room()
        yield
        wait()

    def is_spread(self):
        with contextlib.suppress(psycopg.Error), self.cluster.connect(connect_timeout=2) as connection:
            return not connection.execute("SELECT 1 FROM weir_homes h JOIN weir_workers w ON w.id = h.worker "
                                          "GROUP BY shard HAVING count(DISTINCT zone) < 3").fetchall()

    def lose_zone(self):
        """All the workers of a zone lose their disks, and one of its voters does."""
        if self.audit.options.zones < 3 or self.active or self.robbed:
            return
        if self.wait("replicas in three zones", lambda: self.is_spread() and self.cluster.status()["healthy"], seconds=60):
            zone = self.rng.randrange(3)
            nodes = [self.cluster.voters[zone], *self.cluster.workers[zone::self.audit.options.zones]]
            self.record.add("fault", fault="lose-zone", node=" ".join(node.name for node in nodes))
            self.busy.update(nodes)
            self.robbed.update(nodes)
            for node in nodes:
                self.stop(node)
                node.wipe()
            yield
            for node in nodes:
                self.start(node)

    def lose_disk(self, name, among):
        among = [node for node in among if self.may_lose_disk(node)]
        if node := among and self.victim(name, among):
            self.robbed.add(node)
            self.stop(node)
            node.wipe() if name == "empty-disk" else node.restore_disk(self.old_disks[node])
            subprocess.run(["sync", "--file-system", os.path.dirname(node.dir)])  # Or a power loss could tear the copy.
            self.start(node)
            self.busy.discard(node)  # So that the next fault can meet its recovery.
            yield

    def empty_disk(self):
        return self.lose_disk("empty-disk", self.cluster.nodes)

    def old_disk(self):
        return self.lose_disk("old-disk", list(self.old_disks))

    def long_outage(self):
        """Keeps a worker away until its shards are being copied to others."""
        if node := self.victim("long-outage", self.cluster.workers):
            paused = self.rng.random() < 0.4
            node.pause() if paused else self.stop(node)
            time.sleep(GIVE_UP_AFTER + 1 + self.rng.random() * 2)
            yield
            node.resume() if paused else self.start(node)

    def move_workers(self):
        return self.moves.move()

    def swap_folders(self):
        return self.moves.swap()

    def drain_and_restart(self):
        """The voters restart just as a worker that has been drained is destroyed, before they can have missed it."""
        return self.drain("drain-and-restart")

    def drain(self, name="drain"):
        """Drains a worker beside the other faults. Once they are undone and it is empty, destroys it, and has a new one join at its address."""
        if node := len(self.cluster.workers) > 3 and self.victim(name, self.cluster.workers):
            command = [self.cluster.binary, "drain", "--log", self.cluster.log, *self.cluster.credentials, node.listen]
            drain = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
            yield
            yield
            if self.wait("drain", lambda: drain.poll() == 0 or drain.poll() and self.cluster.command("drain", node.listen).returncode == 0):
                self.stop(node)
                node.wipe()
                if node in self.moves.moved:  # Its old folder's id is free now, and another worker may get it.
                    shutil.rmtree(self.old_disks.pop(node, ""), ignore_errors=True)
                if name != "drain":
                    for step in (self.stop, self.start):
                        for voter in self.cluster.voters:
                            step(voter)
                time.sleep(self.rng.random() * 4)
                self.start(node)
                self.rejoin(node)
            drain.kill()

    def outgrow(self):
        """So many workers join that the shards split. Later faults land on the division of the rows. It needs `--first outgrow`."""
        if self.cluster.spares:
            self.record.add("fault", fault="outgrow")
            with self.lock:
                while self.cluster.spares:
                    (node := self.cluster.spares.pop(0)).start()
                    self.cluster.workers.append(node)
                    self.cluster.nodes.append(node)
            yield
            yield
            self.wait("a split", lambda: self.succeeds(0, "SELECT 1 / count(*) FROM weir_homes WHERE shards > 32"))

    def rejoin(self, node):
        """A worker that is started before the drained member has left the list is that member, and takes no shards until it has left."""
        def is_listed(*draining):
            members = (self.cluster.status().get("cluster") or {}).get("workers", [])
            return members and [member["draining"] for member in members if member["address"] == node.listen] == [*draining]
        place = self.cluster.workers.index(node)
        if self.wait("a new worker", lambda: self.succeeds(place, "SELECT count(*) FROM probes") and (is_listed(False) or is_listed(True))) and is_listed(True):
            self.stop(node)
            self.wait("a drained worker to leave", is_listed)
            self.start(node)
            self.wait("a new worker", lambda: is_listed(False))

    def troubled_replacement(self):
        return self.replace_voter("troubled-replacement")

    def interrupt_replacement(self, old, new):
        """The leader is paused while it writes the change, and the command is killed."""
        eventually(lambda: self.cluster.status().get("leader") not in (None, old), 10)
        leaders = [node for node in self.cluster.voters if node.listen == self.cluster.status().get("leader") and node.alive()]
        self.set_machines(self.cluster.voters, fsync_ms=150)
        command = subprocess.Popen([self.cluster.binary, "replace-voter", "--log", self.cluster.log, *self.cluster.credentials, old, new],
                                   stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        time.sleep(self.rng.random() * 0.6)
        for node in leaders:
            node.pause()
        time.sleep(2)
        command.kill()
        command.wait()
        for node in leaders:
            node.resume()
        self.set_machines(self.cluster.voters, fsync_ms=0)

    def replace_voter(self, name="replace-voter"):
        """Destroys a voter, and gives its seat to one at a new address. That takes a leader, so it only opens an episode.
        If it is troubled, the old voter also comes back on its old disk, while the new one recovers."""
        if node := not self.active and self.victim(name, self.cluster.voters):
            self.robbed.add(node)
            self.stop(node)
            troubled, ghost = name != "replace-voter", copy.copy(node)
            if troubled:
                folder = node.copy_disk()
                ghost.command, ghost.log = [folder if word == node.dir else word for word in node.command], f"{node.log}.old"
            node.wipe()
            self.replaced += 1
            old, new = node.listen, f"127.0.0.1:{self.cluster.port + 100 + self.replaced}"
            if troubled:
                self.interrupt_replacement(old, new)
            self.wait("replacement", lambda: self.cluster.command("replace-voter", old, new).returncode == 0)
            node.listen, self.cluster.log = new, self.cluster.log.replace(old, new)
            for other in self.cluster.nodes:
                other.command = [word.replace(old, new) for word in other.command]
            self.old_disks.pop(node, None)
            self.start(node)
            self.busy.discard(node)
            if troubled:
                ghost.command = [f"127.0.0.1:{self.cluster.port + 200 + (word == node.sql)}" if word in (node.sql, node.http) else word
                                 for word in ghost.command]
                ghost.start()
            try:
                yield
            finally:
                if troubled:
                    ghost.kill()
                    shutil.rmtree(folder)
