//! Which nodes a local cluster has, and on which ports.
//!
//! A voter is known by its address, so the layout is kept in the cluster's folder, and a cluster that is
//! resumed has the same one, or the same with more workers.

use std::io::ErrorKind;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use clap::value_parser;
use serde::{Deserialize, Serialize};
use weir_net::Address;

use crate::folder::Folder;

const LAYOUT_FILE: &str = "layout.json";
const PORTS_PER_NODE: u16 = 3;

/// The layout that was asked for.
#[derive(clap::Args)]
pub struct Shape {
    /// How many workers [default: 3, or as before]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..=1000))]
    workers: Option<u16>,
    /// How many voters [default: 3, or as before]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..=9))]
    log_nodes: Option<u16>,
    /// The first worker's SQL port. Each node takes three ports from here up [default: 5455, or as before]
    #[arg(long, value_parser = value_parser!(u16).range(1..))]
    port: Option<u16>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Layout {
    pub workers: u16,
    pub log_nodes: u16,
    port: u16,
}

/// One node's place in a layout.
pub struct Member {
    pub name: String,
    pub is_worker: bool,
    pub sql: SocketAddr,
    pub listen: SocketAddr,
    pub http: SocketAddr,
}

impl Layout {
    /// The layout of the cluster in `dir`, if there is one.
    pub fn saved(dir: &Path) -> Result<Option<Layout>> {
        let path = dir.join(LAYOUT_FILE);
        match std::fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            text => serde_json::from_slice(&text?).with_context(|| path.display().to_string()),
        }
    }

    /// Settles the layout between the flags and the folder, and records it there.
    pub fn resolve(shape: &Shape, folder: &Folder) -> Result<Layout> {
        let saved = Layout::saved(&folder.join(""))?;
        let base = saved.unwrap_or(Layout { workers: 3, log_nodes: 3, port: 5455 });
        let layout = Layout {
            workers: shape.workers.unwrap_or(base.workers),
            log_nodes: shape.log_nodes.unwrap_or(base.log_nodes),
            port: shape.port.unwrap_or(base.port),
        };
        if let Some(Layout { workers, log_nodes, port }) = saved {
            ensure!(
                (layout.port, layout.log_nodes) == (port, log_nodes) && layout.workers >= workers,
                "this folder holds a cluster made with --workers {workers} --log-nodes {log_nodes} \
                 --port {port}. It can be resumed like that or with more workers; for a new \
                 cluster, use another --dir"
            );
        }
        let ports = PORTS_PER_NODE * (layout.workers + layout.log_nodes);
        ensure!(layout.port.checked_add(ports).is_some(), "--port needs {ports} ports above it");
        // Before anything is recorded, so that another --port can still be chosen.
        for port in layout.port..layout.port + ports {
            std::net::TcpListener::bind((Ipv4Addr::LOCALHOST, port)).with_context(|| {
                format!("cannot use port {port}, one of {ports} from --port {}", layout.port)
            })?;
        }
        folder.write(LAYOUT_FILE, &serde_json::to_vec(&layout)?)?;
        Ok(layout)
    }

    /// The voters, then the workers.
    pub fn members(&self) -> impl Iterator<Item = Member> {
        let member = |name, is_worker, slot| {
            let at = |offset| (Ipv4Addr::LOCALHOST, self.port + PORTS_PER_NODE * slot + offset);
            Member { name, is_worker, sql: at(0).into(), listen: at(1).into(), http: at(2).into() }
        };
        // The first worker has the first ports, and the others the last, so that more can follow.
        let slot = |worker| if worker == 0 { 0 } else { self.log_nodes + worker };
        let voters = (0..self.log_nodes).map(move |n| member(format!("log-{n}"), false, n + 1));
        voters.chain((0..self.workers).map(move |n| member(format!("worker-{n}"), true, slot(n))))
    }

    pub fn voters(&self) -> Vec<Address> {
        let voters = self.members().filter(|member| !member.is_worker);
        voters.map(|voter| voter.listen.to_string().into()).collect()
    }
}
