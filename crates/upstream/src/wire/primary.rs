//! Which server a connection has reached.
//!
//! A host's name may come to stand for another server at any time, and two hosts may both be primaries. So one running
//! server is chosen, and each later connection must prove that it has reached that one.

use std::sync::Arc;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use itertools::Itertools;
use tokio::sync::OnceCell;
use tokio::time::timeout;
use weir_net::Address;
use weir_txn::Gateway;
use weir_types::{Error, Result};

use super::server::{FAILED, Mode, Server, failed};
use super::{Connection, lost, number};
use crate::limits::LOGIN_TIMEOUT;

/// A primary keeps its identifier and its timeline for as long as it runs. The search path may be the application's.
const STARTED: &str = "SELECT extract(epoch FROM pg_catalog.pg_postmaster_start_time())";

/// A server's system identifier and timeline.
pub type History = (u64, u32);

/// The server that some connections all go to. The first of them chooses it.
pub type Choice = Arc<OnceCell<Primary>>;

/// A running server that is no standby.
#[derive(Clone)]
pub struct Primary {
    host: (String, Address),
    pub history: History,
    /// When it started, as it prints that.
    pub started: String,
}

impl Primary {
    pub fn address(&self) -> &Address {
        &self.host.1
    }

    async fn is_reached_by(&self, connection: &mut Connection, mode: Mode<'_>) -> Result<bool> {
        let ask = async {
            Ok(match mode.takes_sql() {
                true => connection.values(STARTED).await? == [&*self.started],
                false => history_of(connection).await? == self.history,
            })
        };
        timeout(LOGIN_TIMEOUT, ask).await.map_err(lost)?
    }
}

async fn history_of(replication: &mut Connection) -> Result<History> {
    let [system, timeline, _, _] = replication.values("IDENTIFY_SYSTEM").await?;
    Ok((number(&system)?, number(&timeline)?))
}

fn replaced(address: &Address) -> Error {
    failed(format!("{address} is not the server that has been followed"))
}

impl Server {
    /// A connection to the chosen server.
    pub(super) async fn open(&self, gateway: &Gateway, mode: Mode<'_>) -> Result<Connection> {
        let choose = || async {
            let primary = self.best_primary(gateway).await?;
            let is_followed = self.followed.is_none_or(|it| it == primary.history);
            if is_followed { Ok(primary) } else { Err(replaced(primary.address())) }
        };
        let primary = self.choice.get_or_try_init(choose).await?;
        let mut connection = self.open_at(&primary.host, gateway, mode).await?;
        let is_same = primary.is_reached_by(&mut connection, mode).await?;
        if is_same { Ok(connection) } else { Err(replaced(primary.address())) }
    }

    /// Fails if the chosen host now leads to another server. One that cannot be reached proves nothing.
    pub(crate) async fn check_not_replaced(&self, gateway: &Gateway) -> Result<()> {
        if let Some(primary) = self.choice.get()
            && let Ok(mut connection) = self.open_at(&primary.host, gateway, Mode::QUERIES).await
            && let Ok(false) = primary.is_reached_by(&mut connection, Mode::QUERIES).await
        {
            return Err(replaced(primary.address()));
        }
        Ok(())
    }

    /// The primary that has the followed history, or else the latest timeline of that system, or else the first.
    pub(crate) async fn best_primary(&self, gateway: &Gateway) -> Result<Primary> {
        let mut outcomes = Vec::from_iter(self.hosts.iter().map(|_| None));
        let ask = |nth| async move { (nth, self.primary_at(&self.hosts[nth], gateway).await) };
        let mut asked = FuturesUnordered::from_iter((0..self.hosts.len()).map(ask));
        while let Some((nth, outcome)) = asked.next().await {
            match outcome {
                Ok(primary) if Some(primary.history) == self.followed => return Ok(primary),
                Err(error) if !self.has_several_hosts() => return Err(error),
                outcome => outcomes[nth] = Some(outcome),
            }
            if self.followed.is_none()
                && let Some(Some(Ok(first))) =
                    outcomes.iter().find(|it| !matches!(it, Some(Err(_))))
            {
                return Ok(first.clone());
            }
        }
        let (primaries, failures): (Vec<_>, Vec<_>) =
            outcomes.into_iter().flatten().partition_result();
        let timeline = |Primary { history: (system, timeline), .. }: &Primary| {
            self.followed.filter(|it| it.0 == *system).map(|_| *timeline)
        };
        primaries.into_iter().rev().max_by_key(timeline).ok_or_else(|| {
            let reasons = failures.iter().map(|it| it.message.trim_start_matches(FAILED));
            failed(
                self.hosts
                    .iter()
                    .zip(reasons)
                    .map(|(host, it)| format!("{}: {it}", host.1))
                    .join("; "),
            )
        })
    }

    /// A host that has been promoted since the followed server was, and is a primary beside it.
    pub(crate) async fn rival(&self, gateway: &Gateway) -> Option<Primary> {
        let (system, timeline) = self.followed?;
        let chosen = self.choice.get().map(Primary::address);
        let others = self.hosts.iter().filter(|it| Some(&it.1) != chosen);
        let all = futures::future::join_all(others.map(|it| self.primary_at(it, gateway))).await;
        all.into_iter().flatten().find(|it| it.history.0 == system && it.history.1 > timeline)
    }

    async fn primary_at(&self, host: &(String, Address), gateway: &Gateway) -> Result<Primary> {
        let mut replication = self.open_at(host, gateway, Mode::LOGICAL).await?;
        let ask = async {
            let sql = format!("{STARTED}, pg_is_in_recovery()");
            let [started, is_standby] = replication.values(&sql).await?;
            if is_standby == "t" && self.has_several_hosts() {
                return Err(failed("it is a standby"));
            } else if is_standby == "t" {
                let refusal = Error::unsupported("following a standby");
                return Err(refusal.with_hint("Connect to the primary."));
            }
            Ok(Primary {
                host: host.clone(),
                history: history_of(&mut replication).await?,
                started,
            })
        };
        timeout(LOGIN_TIMEOUT, ask).await.map_err(|_| failed("it does not answer"))?
    }
}
