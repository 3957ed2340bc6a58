//! A real Redis that keeps nothing on disk, to compare speed with.

use std::net::{SocketAddr, TcpStream};
use std::process::{Child, Stdio};

use anyhow::{Context, Result};

use crate::{Ports, on_cores, wait_for};

/// A running server. Dropping it kills it.
#[derive(Debug)]
pub struct Redis {
    server: Child,
    ports: Ports,
}

impl Redis {
    /// Starts a server on `cores`, as `taskset` lists them.
    pub fn start(cores: Option<&str>) -> Result<Redis> {
        let ports = Ports::claim(1)?;
        let mut command = on_cores("redis-server".as_ref(), cores);
        command.args(["--bind", "127.0.0.1", "--save", "", "--port"]);
        let server = command.arg(ports.address(0).port().to_string()).stdout(Stdio::null()).spawn();
        let redis = Redis { server: server.context("cannot run redis-server")?, ports };
        wait_for("Redis", || Ok(TcpStream::connect(redis.address())?))?;
        Ok(redis)
    }

    /// Its process id.
    pub fn pid(&self) -> u32 {
        self.server.id()
    }

    /// Where it listens.
    pub fn address(&self) -> SocketAddr {
        self.ports.address(0)
    }
}

impl Drop for Redis {
    fn drop(&mut self) {
        let _ = self.server.kill();
        let _ = self.server.wait();
    }
}
