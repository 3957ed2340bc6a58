//! A network namespace for each node, joined by a bridge, so that any link can be cut.
//!
//! The bridge lies in the namespace of this process, which should itself be a throwaway one. A
//! namespace has no name: it lives as long as a process that ends with this one, so nothing stays.

use std::io::{BufRead, BufReader};
use std::net::Ipv4Addr;
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result, ensure};

const BRIDGE: &str = "weir";
pub(crate) const BRIDGE_ADDRESS: Ipv4Addr = Ipv4Addr::new(10, 211, 0, 1);

/// Each machine is told the hardware addresses of the first so many. Those that the kernel learns
/// share one table of about a thousand entries, which all pairs of 33 machines would overflow.
const KNOWN_MACHINES: u32 = 256;

/// The IP and hardware addresses of a machine, counted from 1.
fn addresses(machine: u32) -> (Ipv4Addr, String) {
    let ip = Ipv4Addr::from_bits(BRIDGE_ADDRESS.to_bits() + machine);
    let [.., high, low] = ip.octets();
    (ip, format!("02:00:00:00:{high:02x}:{low:02x}"))
}

fn run(mut shell: Command, script: &str) -> Result<()> {
    let output = shell.args(["-ec", script]).output().with_context(|| script.to_owned())?;
    ensure!(output.status.success(), "{script}: {}", String::from_utf8_lossy(&output.stderr));
    Ok(())
}

/// The bridge, through which this process always reaches every node.
#[derive(Debug)]
pub(crate) struct Network {
    machines: u32,
}

impl Network {
    pub fn create() -> Result<Network> {
        let script = format!(
            "ip link set lo up; ip link add {BRIDGE} type bridge
             ip address add {BRIDGE_ADDRESS}/16 dev {BRIDGE}; ip link set {BRIDGE} up"
        );
        run(Command::new("sh"), &script)?;
        Ok(Network { machines: 0 })
    }

    pub fn add_machine(&mut self) -> Result<Machine> {
        self.machines += 1;
        let (ip, hardware) = addresses(self.machines);
        let mut holder = Command::new("unshare");
        holder.args(["--net", "sh", "-c", "echo; exec cat"]);
        let mut holder = holder.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
        let entered = holder.stdout.take().map(|out| BufReader::new(out).lines().next());
        let (link, pid) = (format!("link{}", self.machines), holder.id());
        let machine = Machine { ip, holder };
        ensure!(entered.flatten().is_some(), "cannot make a network namespace");
        let outside = format!(
            "ip link add {link} type veth peer name eth0 netns {pid}
             ip link set {link} master {BRIDGE} up"
        );
        run(Command::new("sh"), &outside)?;
        let neighbours = (1..=KNOWN_MACHINES).map(addresses).map(|(ip, hardware)| {
            format!("neighbour add {ip} lladdr {hardware} dev eth0 nud permanent\n")
        });
        let inside = format!(
            "ip link set lo up; ip address add {ip}/16 dev eth0; ip link set eth0 address {hardware} up
             echo '{}' | ip -batch -",
            String::from_iter(neighbours)
        );
        run(machine.command("sh"), &inside)?;
        Ok(machine)
    }
}

/// One namespace, with one address.
#[derive(Debug)]
pub(crate) struct Machine {
    pub ip: Ipv4Addr,
    holder: Child,
}

impl Machine {
    /// A command for `program`, to be run in the namespace.
    pub fn command(&self, program: impl AsRef<std::ffi::OsStr>) -> Command {
        let mut command = Command::new("nsenter");
        command.arg(format!("--net=/proc/{}/ns/net", self.holder.id())).arg(program);
        command
    }

    /// Runs an nftables script in the namespace.
    pub fn filter(&self, script: &str) -> Result<()> {
        run(self.command("sh"), &format!("nft '{script}'"))
    }
}

impl Drop for Machine {
    fn drop(&mut self) {
        let _ = self.holder.kill();
        let _ = self.holder.wait();
    }
}
