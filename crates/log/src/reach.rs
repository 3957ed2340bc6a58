//! Finds the links to voters that are broken but idle.
//!
//! While there is a leader, nobody needs a follower. An operator who stops the leader then finds out, so `weir status` tries them first.

use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use weir_net::{Address, Endpoint, Request};

use crate::LogStatus;
use crate::voter::standing::Inquire;

const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// Each of them connects to every voter, which all of a large cluster must not. The others can go through their peers.
const MAX_WORKERS_ASKED: usize = 32;

pub(crate) const MEND_LINKS: &str =
    "Check the network between the nodes that are named, and restart no voter until it is mended.";

/// Asks a voter or a worker which voters do not answer it.
#[derive(Serialize, Deserialize)]
pub(crate) struct Unreached;

impl Request for Unreached {
    const METHOD: &'static str = "log.unreached";
    const ANY_NODE: bool = true;
    type Reply = Vec<Address>;
}

/// Those of the `voters` that do not answer this node.
pub(crate) async fn unreached(endpoint: &Endpoint, voters: &[Address]) -> Vec<Address> {
    let others = voters.iter().filter(|voter| *voter != endpoint.address());
    let probes = others.map(async |voter| {
        endpoint.call(voter, Inquire, PROBE_TIMEOUT).await.is_err().then(|| voter.clone())
    });
    join_all(Vec::from_iter(probes)).await.into_iter().flatten().collect()
}

/// A problem for each such link. A node that cannot be asked from here adds none.
pub(crate) async fn broken_links(endpoint: &Endpoint, status: &LogStatus) -> Vec<String> {
    let workers = status.cluster.as_ref().map_or(&[][..], |cluster| &cluster.workers);
    let sample = workers.iter().step_by(workers.len().div_ceil(MAX_WORKERS_ASKED).max(1));
    let mut nodes = Vec::from_iter(status.voters.iter().map(|it| ("voter", it.address.clone())));
    nodes.extend(sample.map(|it| ("worker", it.address.clone())));
    let ask = async |(kind, node): (&'static str, Address)| {
        let voters =
            endpoint.call(&node, Unreached, PROBE_TIMEOUT * 3 / 2).await.unwrap_or_default();
        Vec::from_iter(
            voters.iter().map(|voter| format!("{kind} {node} cannot reach voter {voter}")),
        )
    };
    join_all(nodes.into_iter().map(ask)).await.concat()
}
