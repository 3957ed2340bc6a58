//! One `weir node` process, which keeps its addresses, folder and log across restarts.

use std::ffi::{OsStr, OsString};
use std::fs::{self, File};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};

use crate::network::{BRIDGE_ADDRESS, Machine, Network};
use crate::{Metrics, Options, Ports, connect, http_get, on_cores, wait_for};

/// Where a node runs, which must be known before the first one starts.
#[derive(Debug)]
pub(crate) struct Place {
    ports: Ports,
    machine: Option<Machine>,
}

impl Place {
    /// Three ports, on a new machine of the network or else on loopback.
    pub fn claim(network: Option<&mut Network>) -> Result<Place> {
        Ok(Place {
            ports: Ports::claim(3)?,
            machine: network.map(Network::add_machine).transpose()?,
        })
    }

    pub fn address(&self, offset: u16) -> SocketAddr {
        let address = self.ports.address(offset);
        self.machine.as_ref().map_or(address, |machine| (machine.ip, address.port()).into())
    }
}

/// A voter or a worker. Dropping it kills it.
#[derive(Debug)]
pub struct Node {
    name: String,
    zone: Option<String>,
    place: Place,
    /// The port for its peers, if it has been relocated.
    moved_to: Option<Ports>,
    dir: PathBuf,
    command: Command,
    process: Option<Child>,
}

/// Ties a node's process to this one, and has it log beside its folder.
fn attach(command: &mut Command, dir: &Path) -> Result<()> {
    // The pipe closes however this process ends, so that not even SIGKILL leaves an orphan.
    command.env("WEIR_EXIT_WITH_STDIN", "1").stdin(Stdio::piped());
    let log = File::options().create(true).append(true).open(dir.with_extension("log"))?;
    command.stdout(log.try_clone()?).stderr(log);
    Ok(())
}

impl Node {
    /// Starts a node in a folder of `root`.
    pub(crate) fn launch(
        role: &str,
        index: usize,
        place: Place,
        root: &Path,
        voters: &str,
        options: &Options,
    ) -> Result<Node> {
        let name = format!("{role}-{index}");
        let zone = index.checked_rem(options.zones).map(|zone| format!("zone-{zone}"));
        let dir = root.join(&name);
        let mut command = on_cores(&options.binary, options.cores.as_deref());
        if let Some(machine) = &place.machine {
            let outside = command;
            command = machine.command(outside.get_program());
            command.args(outside.get_args());
        }
        command.arg("node").arg("--dir").arg(&dir).args(["--log", voters]);
        options.secure(&mut command);
        command.args(options.max_connections.map(|limit| format!("--max-connections={limit}")));
        command.args(zone.iter().flat_map(|zone| ["--zone", zone]));
        for (offset, flag) in (0..).zip(["--listen", "--sql", "--http"]) {
            command.arg(flag).arg(place.address(offset).to_string());
        }
        command.args(["--memory", &options.memory, "--threads", &options.threads.to_string()]);
        command.args(options.view_memory.iter().flat_map(|size| ["--view-memory", size]));
        command.envs(options.keeping.iter().map(|way| ("WEIR_TEST_KEEPING", way)));
        attach(&mut command, &dir)?;
        let mut node = Node { name, zone, place, moved_to: None, dir, command, process: None };
        node.start()?;
        Ok(node)
    }

    /// Reboots it with another `--memory`.
    pub fn restart_with_memory(&mut self, memory: &str) -> Result<()> {
        self.power_off()?;
        self.start_with(memory.into(), "--memory", 1)
    }

    /// Starts it again with another build of `weir`.
    pub fn start_as(&mut self, binary: &Path) -> Result<()> {
        self.start_with(binary.into(), "node", -1)
    }

    /// Starts it again, with `word` in place of the one that is `offset` after `beside`.
    fn start_with(&mut self, word: OsString, beside: &str, offset: isize) -> Result<()> {
        self.replace_word(word, beside, offset)?;
        self.start()
    }

    /// Gives a worker that is down a new port for its peers. Its clients find it where they did.
    pub fn relocate(&mut self) -> Result<()> {
        self.moved_to = Some(Ports::claim(1)?);
        self.replace_word(self.listen().to_string().into(), "--listen", 1)
    }

    /// Has a worker that is down listen for its peers at another address of loopback, which [`Node::listen`] does not show.
    pub fn relocate_to_other_ip(&mut self) -> Result<()> {
        self.replace_word(format!("127.0.0.2:{}", self.listen().port()).into(), "--listen", 1)
    }

    /// Gives it back the port that it was launched with.
    pub fn relocate_back(&mut self) -> Result<()> {
        self.moved_to = None;
        self.replace_word(self.listen().to_string().into(), "--listen", 1)
    }

    fn replace_word(&mut self, word: OsString, beside: &str, offset: isize) -> Result<()> {
        let mut words = vec![self.command.get_program().to_owned()];
        words.extend(self.command.get_args().map(ToOwned::to_owned));
        let at = words.iter().position(|it| it == beside).expect("it was launched with one");
        words[at.wrapping_add_signed(offset)] = word;
        self.command = Command::new(&words[0]);
        self.command.args(&words[1..]);
        attach(&mut self.command, &self.dir)
    }

    /// Its command line, from `node` on.
    pub fn arguments(&self) -> impl Iterator<Item = &OsStr> {
        self.command.get_args().skip_while(|&word| word != "node")
    }

    /// A name such as `worker-2`.
    pub fn name(&self) -> &str {
        &self.name
    }

    /// Its zone, if the cluster has any.
    pub fn zone(&self) -> Option<&str> {
        self.zone.as_deref()
    }

    /// Its data folder.
    pub fn dir(&self) -> &Path {
        &self.dir
    }

    /// Where its peers reach it.
    pub fn listen(&self) -> SocketAddr {
        let first = self.place.address(0);
        (first.ip(), self.moved_to.as_ref().map_or(first, |it| it.address(0)).port()).into()
    }

    /// Where it serves SQL, if it is a worker.
    pub fn sql(&self) -> SocketAddr {
        self.place.address(1)
    }

    /// Where it serves HTTP.
    pub fn http(&self) -> SocketAddr {
        self.place.address(2)
    }

    /// Its process id, unless it was killed or stopped.
    pub fn pid(&self) -> Option<u32> {
        self.process.as_ref().map(Child::id)
    }

    /// Starts it again with the same command line, without waiting for it to serve.
    pub fn start(&mut self) -> Result<()> {
        ensure!(self.process.is_none(), "{} is running already", self.name);
        let process = self.command.spawn();
        self.process = Some(process.with_context(|| format!("cannot run {:?}", self.command))?);
        Ok(())
    }

    /// Crashes it with SIGKILL, and returns once it is gone.
    pub fn kill(&mut self) -> Result<()> {
        self.end(Signal::KILL).map(drop)
    }

    /// Likewise, and takes away what it keeps in shared memory, as a reboot would.
    pub fn power_off(&mut self) -> Result<()> {
        let pid = self.pid().with_context(|| format!("{} is down", self.name))?;
        let open = std::fs::read_dir(format!("/proc/{pid}/fd"))?.flatten();
        let paths = open.filter_map(|file| std::fs::read_link(file.path()).ok());
        let receipts = format!("/dev/shm/weir-{}", rustix::process::geteuid().as_raw());
        let in_memory = Vec::from_iter(paths.filter(|path| path.starts_with(&receipts)));
        self.kill()?;
        Ok(in_memory.iter().try_for_each(std::fs::remove_file)?)
    }

    /// Asks it to stop with SIGTERM, and returns how it exited.
    pub fn stop(&mut self) -> Result<ExitStatus> {
        self.end(Signal::TERM)
    }

    /// Freezes it with SIGSTOP, and returns once every thread has stopped. Its connections stay open.
    pub fn pause(&self) -> Result<()> {
        self.signal(Signal::STOP)?;
        let pid = Pid::from_child(self.process.as_ref().expect("it has just been signalled"));
        let ends = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
        Ok(waitid(WaitId::Pid(pid), ends).map(drop)?)
    }

    /// Lets it go on after [`Node::pause`].
    pub fn resume(&self) -> Result<()> {
        self.signal(Signal::CONT)
    }

    /// Drops `percent` of the packets that reach it from any of `peers`, of which there must be some.
    /// This needs [`Options::namespaces`].
    pub fn lose_packets_from(&self, peers: &[SocketAddr], percent: u8) -> Result<()> {
        let peers = Vec::from_iter(peers.iter().map(|peer| peer.ip().to_string())).join(", ");
        self.machine()?.filter(&format!(
            "add table ip faults; add chain ip faults in {{ type filter hook input priority 0; }}; \
             add rule ip faults in ip saddr {{ {peers} }} numgen random mod 101 <= {percent} drop"
        ))
    }

    /// Drops what reaches it on the connections that other nodes have made, if `inward`, or else on those that it
    /// has made. This needs [`Options::namespaces`], and ends like [`Node::lose_packets_from`].
    pub fn lose_connections(&self, inward: bool) -> Result<()> {
        let (test, port) = (if inward { "==" } else { "!=" }, self.listen().port());
        self.machine()?.filter(&format!(
            "add table ip faults; add chain ip faults in {{ type filter hook input priority 0; }}; \
             add rule ip faults in iif eth0 ip saddr != {BRIDGE_ADDRESS} tcp dport {test} {port} drop"
        ))
    }

    /// The address from which this process and its commands reach it, for
    /// [`Node::lose_packets_from`]. This needs [`Options::namespaces`].
    pub fn operator(&self) -> Result<SocketAddr> {
        self.machine().map(|_| (BRIDGE_ADDRESS, 0).into())
    }

    /// Undoes every [`Node::lose_packets_from`].
    pub fn hear_everyone(&self) -> Result<()> {
        self.machine()?.filter("flush ruleset")
    }

    fn machine(&self) -> Result<&Machine> {
        self.place.machine.as_ref().context("the nodes share one network namespace")
    }

    fn signal(&self, signal: Signal) -> Result<()> {
        let process = self.process.as_ref().with_context(|| format!("{} is down", self.name))?;
        Ok(kill_process(Pid::from_child(process), signal)?)
    }

    fn end(&mut self, signal: Signal) -> Result<ExitStatus> {
        self.signal(signal)?;
        wait_for("a node to exit", || self.exit_status().context("it still runs"))
    }

    /// How it exited, if it has since the last call. From then on it counts as down.
    pub(crate) fn exit_status(&mut self) -> Option<ExitStatus> {
        let status = self.process.as_mut()?.try_wait().ok()??;
        self.process = None;
        Some(status)
    }

    /// Waits until `/ready` says that its reads are fresh.
    pub fn wait_ready(&self) -> Result<()> {
        wait_for(&format!("{} to be ready", self.name), || http_get(self.http(), "/ready"))
            .map(drop)
    }

    /// A new SQL connection.
    pub fn connect(&self) -> Result<postgres::Client> {
        connect(self.sql())
    }

    /// Its metrics, now.
    pub fn metrics(&self) -> Result<Metrics> {
        Metrics::scrape([self.http()])
    }

    /// The processor time that it has used since it last started, in the kernel's ticks.
    pub fn cpu_ticks(&self) -> Result<u64> {
        let pid = self.pid().with_context(|| format!("{} is down", self.name))?;
        let stat = fs::read_to_string(format!("/proc/{pid}/stat"))?;
        let (_, fields) = stat.rsplit_once(") ").context("unknown format in /proc")?;
        let user_and_system = fields.split(' ').skip(11).take(2);
        user_and_system.map(|ticks| Ok(ticks.parse::<u64>()?)).sum()
    }

    /// The most resident memory that the process has had at any moment.
    pub fn peak_resident_bytes(&self) -> Result<u64> {
        let pid = self.pid().context("the node is not running")?;
        let status = std::fs::read_to_string(format!("/proc/{pid}/status"))?;
        let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:"));
        Ok(line.context("no peak")?.trim_end_matches("kB").trim().parse::<u64>()? << 10)
    }

    /// Everything that it has printed, in all its lives.
    pub fn log(&self) -> String {
        let log = fs::read(self.dir.with_extension("log")).unwrap_or_default();
        String::from_utf8_lossy(&log).into_owned()
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        if let Some(mut process) = self.process.take() {
            let _ = process.kill();
            let _ = process.wait();
        }
    }
}
