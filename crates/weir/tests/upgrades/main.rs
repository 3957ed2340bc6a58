//! One build takes over what another has written.
//!
//! `scripts/build-release` makes the other builds, which takes some minutes the first time. `WEIR_RELEASES` may
//! name a folder that has them instead, as `weir-0.1` and so on.

#[path = "../releases/build.rs"]
mod build;
mod conversion;
mod folders;
#[path = "../releases/mod.rs"]
mod releases;
mod rolling;
mod stopped;
mod unverified;

use std::io::{BufRead, BufReader};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::LazyLock;

use anyhow::{Context, Result, ensure};
use weir_harness::wait_for;

use crate::build::build;

const WEIR: &str = env!("CARGO_BIN_EXE_weir");
static RELEASE_0_2: LazyLock<PathBuf> = LazyLock::new(|| build("7dcebcae").unwrap());
static RELEASE_0_3: LazyLock<PathBuf> = LazyLock::new(|| build("0aaccf10").unwrap());
static RELEASE_0_4: LazyLock<PathBuf> = LazyLock::new(|| build("2a9adacc").unwrap());

/// A command that is killed when this is dropped.
struct Running(Child);

impl Running {
    fn start(command: &mut Command) -> Result<Running> {
        Ok(Running(command.stdout(Stdio::piped()).spawn()?))
    }

    /// Returns as soon as it has printed a line with this start.
    fn until_it_says(mut self, start: &'static str) -> Result<Running> {
        let lines = BufReader::new(self.0.stdout.take().context("it has been read")?).lines();
        let (found, outcome) = std::sync::mpsc::channel();
        std::thread::spawn(move || {
            found.send(lines.map_while(Result::ok).any(|it| it.starts_with(start)))
        });
        ensure!(outcome.recv_timeout(weir_harness::PATIENCE)?, "it never said {start}");
        Ok(self)
    }

    fn succeeds(mut self) -> Result<()> {
        let status = wait_for("a command to end", || self.0.try_wait()?.context("it still runs"))?;
        ensure!(status.success(), "a command failed: {status}");
        Ok(())
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

/// A `weir up` that serves. When it is dropped, its nodes exit without saving anything.
fn up(binary: impl AsRef<Path>, dir: &Path, flags: &str) -> Result<Running> {
    start_up(binary, dir, flags)?.until_it_says("ready")
}

/// The same, which may not serve yet.
fn start_up(binary: impl AsRef<Path>, dir: &Path, flags: &str) -> Result<Running> {
    let mut command = Command::new(binary.as_ref());
    command.args(["up", "--threads=1", "--dir"]).arg(dir).args(flags.split_whitespace());
    Running::start(&mut command)
}

/// A command that loads the backup of release 0.1.
fn restore(binary: impl AsRef<Path>, worker: SocketAddr) -> Command {
    let mut command = Command::new(binary.as_ref());
    command.arg("restore").arg(format!("--url=postgresql://weir@{worker}/weir"));
    command.arg(Path::new(releases::RELEASE_0_1).join("backup"));
    command
}

fn run(command: &mut Command) -> Result<()> {
    Running::start(command)?.succeeds().with_context(|| format!("{command:?}"))
}

/// The code of the error that `sql` gets, if any.
fn code_of(client: &mut postgres::Client, sql: &str) -> Option<String> {
    let error = client.batch_execute(sql).err()?;
    Some(error.code().unwrap_or_else(|| panic!("{sql}: {error:?}")).code().to_owned())
}

/// Waits until the workers' stores have on disk all that has been written. The cluster has this one voter.
fn until_flushed(binary: impl AsRef<Path>, voter: SocketAddr) -> Result<()> {
    let mut written = None;
    wait_for("the flushes", || {
        let mut status = Command::new(binary.as_ref());
        let said = status.args(["status", "--json", "--log", &voter.to_string()]).output()?;
        let cluster = &serde_json::from_slice::<serde_json::Value>(&said.stdout)?["cluster"];
        let workers = cluster["workers"].as_array().context("there is no leader")?;
        let written = *written.get_or_insert(cluster["position"].as_u64());
        ensure!(workers.iter().all(|worker| worker["durable"].as_u64() >= written));
        Ok(())
    })
}
