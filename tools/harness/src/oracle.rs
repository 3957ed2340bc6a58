//! A real PostgreSQL in a temporary folder, under collation C and in UTC, as Weir is.

use std::fs::{self, File};
use std::net::SocketAddr;
use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, geteuid, kill_process};
use tempfile::TempDir;

use crate::{Ports, connect, on_cores, wait_for};

/// PostgreSQL refuses to run as root, so root runs it as this user and group.
const NOBODY: u32 = 65534;

/// A running server with an empty database `weir`, open to user `weir`.
#[derive(Debug)]
pub struct Postgres {
    server: Child,
    command: Command,
    ports: Ports,
    root: TempDir,
}

impl Postgres {
    /// Starts a server that is only asked for answers, and so never waits for its disk.
    pub fn start() -> Result<Postgres> {
        Postgres::start_with(&["fsync=off"], None)
    }

    /// Starts a server with `settings` (each `name=value`), on `cores` as `taskset` lists them.
    pub fn start_with(settings: &[&str], cores: Option<&str>) -> Result<Postgres> {
        let programs = programs()?;
        let root = tempfile::Builder::new().prefix("weir-postgres-").tempdir()?;
        let data = root.path().join("data");
        if geteuid().is_root() {
            std::os::unix::fs::chown(root.path(), Some(NOBODY), Some(NOBODY))?;
        }
        let command = |program: &str| {
            let mut command = on_cores(&programs.join(program), cores);
            if geteuid().is_root() {
                command.uid(NOBODY).gid(NOBODY);
            }
            command.current_dir(root.path()).arg("-D").arg(&data);
            command
        };
        let initdb = ["--username=weir", "--auth=trust", "--locale=C.UTF-8", "-EUTF8", "--no-sync"];
        run(command("initdb").args(initdb))?;

        let ports = Ports::claim(1)?;
        let port = ports.address(0).port();
        let mut server = command("postgres");
        server.args(["-h", "127.0.0.1", "-p", &port.to_string(), "-k", "", "-c", "timezone=UTC"]);
        server.args(settings.iter().flat_map(|setting| ["-c", setting]));
        server.stderr(File::create(root.path().join("log"))?);
        let postgres = Postgres { server: server.spawn()?, command: server, ports, root };
        postgres.wait_ready()?.batch_execute("CREATE DATABASE weir")?;
        Ok(postgres)
    }

    fn wait_ready(&self) -> Result<postgres::Client> {
        let parameters =
            format!("host=127.0.0.1 port={} user=weir dbname=postgres", self.sql().port());
        wait_for("PostgreSQL", || Ok(postgres::Client::connect(&parameters, postgres::NoTls)?))
            .with_context(|| fs::read_to_string(self.root.path().join("log")).unwrap_or_default())
    }

    /// Ends it at once, with no checkpoint. Unlike SIGKILL, that ends its children too and frees its shared memory.
    pub fn crash(&mut self) {
        if let Ok(None) = self.server.try_wait() {
            let _ = kill_process(Pid::from_child(&self.server), Signal::QUIT);
            let _ = self.server.wait();
        }
    }

    /// Starts it again after a [crash](Self::crash).
    pub fn restart(&mut self) -> Result<()> {
        self.server = self.command.spawn()?;
        self.wait_ready().map(drop)
    }

    /// Where it keeps its files.
    pub fn data_folder(&self) -> PathBuf {
        self.root.path().join("data")
    }

    /// Puts a file in its data folder, such as `pg_hba.conf`.
    pub fn write_file(&self, name: &str, contents: impl AsRef<[u8]>) -> Result<()> {
        let path = self.data_folder().join(name);
        fs::write(&path, contents)?;
        fs::set_permissions(&path, fs::Permissions::from_mode(0o600))?;
        let owner = geteuid().is_root().then_some(NOBODY);
        Ok(std::os::unix::fs::chown(&path, owner, owner)?)
    }

    /// Where it serves SQL.
    pub fn sql(&self) -> SocketAddr {
        self.ports.address(0)
    }

    /// The id of its first process, whose children all the others are.
    pub fn pid(&self) -> u32 {
        self.server.id()
    }

    /// A new connection.
    pub fn connect(&self) -> Result<postgres::Client> {
        connect(self.sql())
    }
}

impl Drop for Postgres {
    fn drop(&mut self) {
        self.crash();
    }
}

fn run(command: &mut Command) -> Result<()> {
    let output = command.output().with_context(|| format!("cannot run {command:?}"))?;
    ensure!(output.status.success(), "{command:?}: {}", String::from_utf8_lossy(&output.stderr));
    Ok(())
}

/// The folder of the server's programs: on the path, or else the newest where Debian keeps them.
fn programs() -> Result<PathBuf> {
    let path = std::env::var_os("PATH").unwrap_or_default();
    let versions = (12..40).rev().map(|major| format!("/usr/lib/postgresql/{major}/bin").into());
    let complete = |dir: &Path| dir.join("initdb").exists() && dir.join("postgres").exists();
    std::env::split_paths(&path)
        .chain(versions)
        .find(|dir| complete(dir))
        .context("PostgreSQL is not installed; on Debian or Ubuntu: apt-get install postgresql")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_sorts_as_weir_does_and_is_gone_when_dropped() {
        let postgres = Postgres::start().unwrap();
        let rows = crate::text_rows(&mut postgres.connect().unwrap(), "SELECT 'B' < 'a'").unwrap();
        assert_eq!(rows, [[Some("t".to_owned())]]);
        let root = postgres.root.path().to_owned();
        drop(postgres);
        assert!(!root.exists());
    }
}
