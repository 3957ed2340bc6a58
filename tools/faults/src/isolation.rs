//! Moves this program into a network namespace of its own, so that the machine's is never touched.

use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};

use anyhow::Result;

const INSIDE: &str = "WEIR_FAULTS_ISOLATED";

/// Starts this program again in a new namespace, where the call gives true. Gives false if this user
/// may not make one.
pub fn enter() -> Result<bool> {
    if std::env::var_os(INSIDE).is_some() {
        return Ok(true);
    }
    let mut probe = Command::new("unshare");
    probe.args(["--net", "sh", "-c", "ip link add probe type bridge && nft add table ip probe"]);
    if !probe.stderr(Stdio::null()).status().is_ok_and(|status| status.success()) {
        println!("NO PARTITIONS WILL BE TESTED: they need root, iproute2 and nftables");
        return Ok(false);
    }
    let mut again = Command::new("unshare");
    again.arg("--net").arg(std::env::current_exe()?).args(std::env::args_os().skip(1));
    Err(again.env(INSIDE, "1").exec().into())
}
