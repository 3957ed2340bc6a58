//! A real S3 server on loopback, which is MinIO.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result};
use tempfile::TempDir;

use crate::{Ports, http_get, wait_for};

/// Where `scripts/prerequisites s3` installs it, unless it is on the path.
const INSTALLED: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../target/minio/bin/minio");
/// The name of its one user, and the password.
const KEY: &str = "dummy-key";

/// A server with one empty bucket, named `bucket`. Dropping it kills it, and removes its files.
#[derive(Debug)]
pub struct S3 {
    server: Option<Child>,
    ports: Ports,
    folder: TempDir,
}

impl S3 {
    /// Starts one.
    pub fn start() -> Result<S3> {
        let mut s3 = S3 { server: None, ports: Ports::claim(1)?, folder: tempfile::tempdir()? };
        std::fs::create_dir_all(s3.bucket_folder())?;
        s3.restart()?;
        Ok(s3)
    }

    /// Kills it if it runs, and starts it on the same files.
    pub fn restart(&mut self) -> Result<()> {
        self.kill();
        let mut command =
            Command::new(if Path::new(INSTALLED).exists() { INSTALLED } else { "minio" });
        command.args(["server", "--quiet", "--address", &self.address().to_string()]);
        command.arg(self.folder.path().join("data")).env("HOME", self.folder.path());
        command.envs([("MINIO_ROOT_USER", KEY), ("MINIO_ROOT_PASSWORD", KEY)]);
        // So it listens nowhere else, calls nobody, and takes a folder on the root file system.
        command.envs([("MINIO_BROWSER", "off"), ("MINIO_UPDATE", "off"), ("MINIO_CI_CD", "1")]);
        let server = command.stdout(Stdio::null()).stderr(Stdio::null()).spawn();
        self.server = Some(server.context("cannot run minio: run scripts/prerequisites s3")?);
        wait_for("MinIO", || http_get(self.address(), "/minio/health/cluster")).map(drop)
    }

    /// Ends it with SIGKILL.
    pub fn kill(&mut self) {
        if let Some(mut server) = self.server.take() {
            let _ = server.kill();
            let _ = server.wait();
        }
    }

    /// Where it listens.
    pub fn address(&self) -> SocketAddr {
        self.ports.address(0)
    }

    /// The folder of the bucket, in which each object is a folder.
    pub fn bucket_folder(&self) -> PathBuf {
        self.folder.path().join("data/bucket")
    }

    /// Has `command` use this server and no other, whatever this process's environment says.
    pub fn serve<'a>(&self, command: &'a mut Command) -> &'a mut Command {
        for (name, _) in std::env::vars_os() {
            let text = name.to_string_lossy().to_uppercase();
            if text.starts_with("AWS_") || text.ends_with("_PROXY") {
                command.env_remove(name);
            }
        }
        command.envs([("AWS_ACCESS_KEY_ID", KEY), ("AWS_SECRET_ACCESS_KEY", KEY)]);
        let endpoint = format!("http://{}", self.address());
        command.env("AWS_ENDPOINT_URL", endpoint).env("AWS_ALLOW_HTTP", "true")
    }
}

impl Drop for S3 {
    fn drop(&mut self) {
        self.kill();
    }
}
