"""A throwaway cluster on loopback, and ways to talk to it and to harm it.

As root it lives in a network namespace of its own, so several can run at once. Otherwise WEIR_PORT chooses the first of
about 2,000 ports, and links cannot be cut.
"""
import contextlib, glob, json, os, shutil, signal, ssl, subprocess, sys, tempfile, threading, time

import psycopg

PASSWORD = "open sesame"


class Node:
    """One process. `listen`, `sql` and `http` are its addresses, and `log` is the file that it logs to."""

    def __init__(self, cluster, role, number, flags):
        self.cluster, self.role, self.name, self.process, self.environment = cluster, role, f"{role}{number}", None, {}
        self.dir, self.log = f"{cluster.dir}/{self.name}", f"{cluster.dir}/{self.name}.log"
        place = len(cluster.nodes)
        self.group = 47000 + place  # The firewall tells the nodes apart by this.
        self.listen, self.sql, self.http = (f"127.0.0.1:{cluster.port + 3 * place + i}" for i in range(3))
        self.command = [cluster.binary, "node", "--dir", self.dir, "--listen", self.listen, "--sql", self.sql,
                        "--http", self.http, "--log", cluster.log, *flags]

    @property
    def pid(self):
        return self.process.pid

    def start(self):
        with open(self.log, "a") as log:
            self.process = subprocess.Popen(self.command, stdout=log, stderr=log, env={**os.environ, **self.environment},
                                            group=self.group if os.geteuid() == 0 else None)

    def alive(self):
        return self.process is not None and self.process.poll() is None

    def kill(self, how=signal.SIGKILL):
        if self.alive():
            self.process.send_signal(how)
            self.process.wait()

    def pause(self):
        self.process.send_signal(signal.SIGSTOP)

    def resume(self):
        self.process.send_signal(signal.SIGCONT)

    def receipts(self):
        """The files that it keeps in the machine's memory, which a reboot takes away."""
        paths = map(os.path.realpath, glob.glob(f"/proc/{self.pid}/fd/*")) if self.alive() else []
        return [path for path in paths if path.startswith("/dev/shm/weir-")]

    def wipe(self):
        """Kills it and empties its disk."""
        self.kill()
        shutil.rmtree(self.dir)

    def copy_disk(self):
        """The folder of a copy of its disk, as it is now."""
        copy, running = tempfile.mkdtemp(dir=os.path.dirname(self.dir)) + "/disk", self.alive()
        if running:
            self.pause()
            os.waitid(os.P_PID, self.pid, os.WSTOPPED)
        shutil.copytree(self.dir, copy)
        if running:
            self.resume()
        return copy

    def restore_disk(self, copy):
        """Kills it and gives it an old disk."""
        self.wipe()
        shutil.copytree(copy, self.dir)

    def resident_mib(self, field="VmRSS"):
        with open(f"/proc/{self.pid}/status") as status:
            return next(int(line.split()[1]) >> 10 for line in status if line.startswith(field))

    def peak_mib(self):
        """The most that it has had resident since it started."""
        return self.resident_mib("VmHWM")

    def logged(self):
        with open(self.log, errors="replace") as log:
            return log.read()


class Cluster:
    """Every node is its own process. `prepare` may change the nodes' commands or folders before they start."""

    def __init__(self, binary, memory="1GiB", port_offset=0, workers=3, voters=1, threads=1, flags=(), prepare=None):
        self.binary, self.dir = os.path.abspath(binary), tempfile.mkdtemp(prefix="weir-cluster-")
        self.port = int(os.environ.get("WEIR_PORT", 23500)) + port_offset
        self.log = ",".join(f"127.0.0.1:{self.port + 3 * i}" for i in range(voters))
        self.flags = ["--memory", memory, "--threads", str(threads), *flags]
        self.nodes, self.voters, self.workers, self.links_cut = [], [], [], False
        self.spares = []  # Workers that have been set aside, to join later.
        # If the nodes have certificates: for commands, for connections, for HTTP, and for a role that is to log in.
        self.credentials, self.login, self.tls, self.password_clause = [], {}, None, ""
        try:
            for role in ["voter"] * voters + ["worker"] * workers:
                self.add(role)
            if prepare:
                prepare(self)
            for node in self.nodes:
                if not node.alive():
                    node.start()
            began = self.command("init", "--workers", str(workers), timeout=120)
            assert began.returncode == 0, f"the cluster did not start: {began.stdout}"
        except BaseException:
            self.__exit__()
            raise

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for node in self.nodes:
            node.kill()
        self.heal()
        if os.environ.get("WEIR_KEEP"):
            print(f"kept {self.dir}", file=sys.stderr)
        else:
            shutil.rmtree(self.dir, ignore_errors=True)

    def add(self, role="worker", *flags):
        """A node that has not been started."""
        peers = self.voters if role == "voter" else self.workers
        peers.append(Node(self, role, len(peers), [*self.flags, *flags]))
        self.nodes.append(peers[-1])
        return peers[-1]

    def set_aside(self, workers):
        """Makes spares of all but so many workers, before any is started."""
        self.spares, self.workers = self.workers[workers:], self.workers[:workers]
        self.nodes = self.voters + self.workers

    def certify(self):
        """Gives certificates to the nodes, which have not been started."""
        subprocess.run([self.binary, "certs", "--dir", f"{self.dir}/certs", "127.0.0.1"], check=True, capture_output=True)
        operator = f"{self.dir}/certs/operator"
        self.credentials, self.password_clause = ["--certs", operator], f" PASSWORD '{PASSWORD}'"
        self.login = dict(sslmode="verify-full", sslrootcert=f"{operator}/ca.crt", sslcert=f"{operator}/weir.crt", sslkey=f"{operator}/weir.key")
        self.tls = ssl.create_default_context(cafile=f"{operator}/ca.crt")
        self.tls.load_cert_chain(f"{operator}/weir.crt", f"{operator}/weir.key")
        for node in self.nodes:
            node.command += ["--certs", f"{self.dir}/certs/127.0.0.1"]

    def command(self, name, *words, timeout=60):
        """Runs `weir NAME --log ... WORDS`."""
        return subprocess.run([self.binary, name, "--log", self.log, *self.credentials, *words], text=True, timeout=timeout,
                              stdout=subprocess.PIPE, stderr=subprocess.DEVNULL if "--json" in words else subprocess.STDOUT)

    def status(self):
        with contextlib.suppress(ValueError, subprocess.TimeoutExpired):
            return json.loads(self.command("status", "--json", timeout=20).stdout)
        return {"healthy": False}

    def becomes_healthy(self, seconds=60):
        return eventually(lambda: self.status()["healthy"], seconds)

    def cut(self, these, those, both_ways=True):
        """Drops the connections that these nodes make to those. Clients still reach everyone."""
        pairs = [(a, b) for a in these for b in those if a is not b]
        pairs += [(b, a) for a, b in pairs if both_ways]
        table = f"inet lab{self.port}"
        rules = [f"add table {table}", f"add chain {table} out {{ type filter hook output priority 0; }}"]
        rules += [f"add rule {table} out meta skgid {a.group} tcp dport {b.listen.split(':')[1]} drop" for a, b in pairs]
        subprocess.run(["nft", "-f", "-"], input="\n".join(rules), text=True, check=True)
        self.links_cut = True

    def heal(self):
        if self.links_cut:
            subprocess.run(["nft", f"delete table inet lab{self.port}"], check=True)
            self.links_cut = False

    def address(self, worker=0):
        host, port = self.workers[worker].sql.rsplit(":", 1)
        return host, int(port)

    def connect(self, worker=0, user="weir", **more):
        host, port = self.address(worker)
        login = self.login if user == "weir" or not self.login else dict(sslmode="require", password=PASSWORD)
        return psycopg.connect(host=host, port=port, user=user, dbname="weir", autocommit=True, prepare_threshold=None, **{**login, **more})


def eventually(test, seconds):
    """Whether `test` came true in time."""
    deadline = time.monotonic() + seconds
    while not (holds := test()) and time.monotonic() < deadline:
        time.sleep(0.2)
    return bool(holds)


def run(connection, *statements):
    """Runs statements that must succeed, and gives the rows of the last."""
    for statement in statements:
        cursor = connection.execute(statement)
    while cursor.nextset():  # A text may have several statements.
        pass
    return cursor.fetchall() if cursor.description else None


def attempt(connection, *statements):
    """The error of the first statement that fails, after which any block is rolled back; or None."""
    try:
        run(connection, *statements)
    except psycopg.Error as error:
        if not connection.broken:
            connection.execute("ROLLBACK")
        return error


def meanwhile(work):
    """Starts `work`, and gives a function that waits for its result."""
    results = []
    thread = threading.Thread(target=lambda: results.append(work()), daemon=True)
    thread.start()
    return lambda: (thread.join(), results[0])[1]


def isolate():
    """As root, starts this program again in a network namespace of its own."""
    os.environ["PATH"] += ":/usr/sbin:/sbin"
    if os.geteuid() == 0 and not os.environ.get("WEIR_ISOLATED"):
        os.environ["WEIR_ISOLATED"] = "1"
        os.execvp("unshare", ["unshare", "--net", "--mount", "sh", "-c", 'ip link set lo up && exec "$@"', "-",
                              sys.executable, "-B", *sys.argv])
