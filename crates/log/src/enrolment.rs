//! How a worker with an empty folder gets its id.
//!
//! It takes the place of the member at its location, and only the leader knows for sure who that is: a voter that is recovering may
//! have an old log, or none. So it waits for a leader before it does anything else. Recovering voters may be waiting for that
//! very member, so meanwhile it tells them that an empty folder is at its location.
//!
//! It needs no leader if there is no sign of a cluster, or if a voter is of release 0.3. No worker has moved then.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::{join_all, select_all};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;
use weir_cluster::{Progress, Stamp};
use weir_net::{Address, CallError, Endpoint, Request};

use crate::protocol::CompareHead;
use crate::voter::standing::Inquire;

/// Well under the time for which a recovering voter remembers that a worker has spoken.
const CALL_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_PAUSE: Duration = Duration::from_millis(20);
const COMPLAINT_INTERVAL: Duration = Duration::from_secs(10);

/// Asks which address an empty folder takes at this location. A voter passes it on to the leader, and waits a little for one.
#[derive(Serialize, Deserialize)]
pub(crate) struct Enrol(pub Address);

#[derive(Serialize, Deserialize)]
pub(crate) enum Enrolment {
    /// The leader's answer.
    At(Address),
    /// The voter has no log, and has listened in vain for a worker that has a cluster.
    NoCluster,
    NoLeader,
}

impl Request for Enrol {
    const METHOD: &'static str = "log.enrol";
    const ANY_NODE: bool = true;
    const CONTROL: bool = true;
    type Reply = Enrolment;
}

/// The address of a worker with an empty folder, at the location of `endpoint`. It waits without limit.
pub async fn enrol(endpoint: &Endpoint, voters: &[Address]) -> Address {
    let without_cluster = Mutex::new(BTreeSet::new());
    let keep_asking = async |voter| loop {
        match ask(endpoint, voter, voters).await {
            Ok(Enrolment::At(address)) => return address,
            Ok(Enrolment::NoCluster) => _ = without_cluster.lock().insert(voter),
            Ok(Enrolment::NoLeader) | Err(_) => _ = without_cluster.lock().remove(voter),
        }
        if without_cluster.lock().len() * 2 > voters.len() {
            return endpoint.address().clone();
        }
        sleep(RETRY_PAUSE).await;
    };
    let complain = async {
        loop {
            sleep(COMPLAINT_INTERVAL).await;
            tracing::warn!("this worker's folder is empty, so it waits for the log's leader");
        }
    };
    tokio::select! {
        biased;
        (address, ..) = select_all(voters.iter().map(|it| Box::pin(keep_asking(it)))) => address,
        never = complain => never,
    }
}

/// Asks one of the `listed` voters. If that has no leader, it is told of the empty folder, and so are the unlisted voters that it knows.
async fn ask(
    endpoint: &Endpoint,
    voter: &Address,
    listed: &[Address],
) -> Result<Enrolment, CallError> {
    let location = endpoint.address();
    let standing = endpoint.call(voter, Inquire, CALL_TIMEOUT).await?;
    let enrolment = match endpoint.call(voter, Enrol(location.clone()), CALL_TIMEOUT).await {
        // It has started, so it is of release 0.3.
        Err(CallError::Refused(_)) => Enrolment::At(location.clone()),
        reply => reply?,
    };
    if !matches!(enrolment, Enrolment::At(_)) {
        let word = CompareHead {
            // The location itself may be the id of a member that has moved away.
            address: location.with_id(&format!("empty {location}")),
            head: Stamp::default(),
            progress: Progress::default(),
            members: 0,
            shards: 0,
            has_diverged: false,
            extents: Vec::new(),
        };
        let unlisted = standing.voters.seats().iter().filter(|it| !listed.contains(it));
        let tell = |voter| endpoint.call(voter, word.clone(), CALL_TIMEOUT);
        join_all(unlisted.chain([voter]).map(tell)).await;
    }
    Ok(enrolment)
}
