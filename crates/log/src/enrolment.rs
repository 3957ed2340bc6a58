//! How a worker with an empty folder gets its id.
//!
//! It takes the place of the member at its location, and only the log knows who that is. So it asks the voters before it does
//! anything else. An answer that is out of date loses nothing: the folder is then a new member, or is kept out as a copy.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;
use weir_cluster::Placement;
use weir_net::{Address, CallError, Endpoint, Request};

use crate::voter::standing::Inquire;

const ASK_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_PAUSE: Duration = Duration::from_millis(20);

/// Asks a voter which address an empty folder takes at this location. There is no answer if it cannot read its log.
#[derive(Serialize, Deserialize)]
pub(crate) struct Enrol(pub Address);

#[derive(Serialize, Deserialize)]
pub(crate) struct Enrolment {
    address: Address,
    /// The version of the placement that it goes by.
    version: u64,
}

impl Request for Enrol {
    const METHOD: &'static str = "log.enrol";
    const ANY_NODE: bool = true;
    const CONTROL: bool = true;
    type Reply = Option<Enrolment>;
}

impl Enrol {
    pub fn answer(self, placement: Arc<Placement>, random: u64) -> Enrolment {
        let address = placement.address_for_empty_folder(&self.0, random);
        Enrolment { address, version: placement.version }
    }
}

/// What one voter has said.
struct Answer {
    enrolment: Enrolment,
    has_log: bool,
    follows_leader: bool,
}

/// The address of a worker with an empty folder, at the location of `endpoint`. It waits, without limit, for a voter
/// that has a log, or for most of the `voters` if they have none.
pub async fn enrol(endpoint: &Endpoint, voters: &[Address]) -> Address {
    for attempt in 0u64.. {
        let mut replies = FuturesUnordered::from_iter(voters.iter().map(|it| ask(endpoint, it)));
        let (mut answers, mut failure) = (Vec::new(), None);
        while let Some(reply) = replies.next().await {
            match reply {
                Ok(answer) if answer.follows_leader => return answer.enrolment.address,
                Ok(answer) => answers.push(answer),
                Err(error) => failure = Some(error),
            }
        }
        if answers.iter().any(|it| it.has_log) || answers.len() * 2 > voters.len() {
            let newest = answers.into_iter().map(|it| it.enrolment).max_by_key(|it| it.version);
            return newest.expect("a voter has answered").address;
        }
        if let Some(failure) = failure.filter(|_| attempt >= 16 && attempt.is_power_of_two()) {
            tracing::warn!("this worker's folder is empty, so it waits for a voter: {failure}");
        }
        sleep(RETRY_PAUSE).await;
    }
    unreachable!("the attempts have no end")
}

async fn ask(endpoint: &Endpoint, voter: &Address) -> Result<Answer, String> {
    let explain = |error: CallError| format!("{voter}: {error}");
    let location = endpoint.address().clone();
    let standing = endpoint.call(voter, Inquire, ASK_TIMEOUT).await.map_err(explain)?;
    let enrolment = match endpoint.call(voter, Enrol(location.clone()), ASK_TIMEOUT).await {
        Ok(enrolment) => enrolment.ok_or_else(|| format!("{voter} cannot read its log"))?,
        // It has started, so it is of release 0.3, and no worker has moved.
        Err(CallError::Refused(_)) => Enrolment { address: location, version: 0 },
        Err(error) => return Err(explain(error)),
    };
    let follows_leader = standing.applied.is_some() && standing.follows.is_some();
    Ok(Answer { enrolment, has_log: standing.cluster.is_some(), follows_leader })
}
