//! Looks names up apart from connecting, and remembers the answers.
//!
//! A lookup can take many seconds, as when the first nameserver is down. So a connection waits for one only
//! if nothing is known, and otherwise goes by the last answer. That may be out of date, which costs only time:
//! a request says whom it is for, and a connection to the wrong node is soon retired.

use std::{collections::BTreeMap, io, net::SocketAddr, time::Duration};

use parking_lot::Mutex;
use tokio::{sync::watch, time::timeout};

use crate::Address;

/// How long a new answer is waited for when there is an old one.
const REFRESH_WAIT: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Names(Mutex<BTreeMap<Address, watch::Sender<Name>>>);

#[derive(Default)]
struct Name {
    last_answer: Vec<SocketAddr>,
    last_error: String,
    is_being_looked_up: bool,
}

impl Names {
    /// Where `address` is. `lookup` is run to its end, unless one is under way, even if this is dropped.
    pub async fn resolve(
        &self,
        address: &Address,
        lookup: impl Future<Output = io::Result<Vec<SocketAddr>>> + Send + 'static,
    ) -> io::Result<Vec<SocketAddr>> {
        let name = self.0.lock().entry(address.clone()).or_default().clone();
        let mut watched = name.subscribe();
        if name.send_if_modified(|name| !std::mem::replace(&mut name.is_being_looked_up, true)) {
            tokio::spawn(async move {
                let found = lookup.await;
                name.send_modify(|name| {
                    name.is_being_looked_up = false;
                    match found {
                        Ok(answer) => name.last_answer = answer,
                        Err(error) => name.last_error = error.to_string(),
                    }
                });
            });
        }
        let _ =
            timeout(REFRESH_WAIT, watched.wait_for(|name| !name.is_being_looked_up)).await.is_ok();
        let name =
            watched.wait_for(|name| !name.is_being_looked_up || !name.last_answer.is_empty()).await;
        let name = name.expect("the map holds the sender");
        match name.last_answer.is_empty() {
            true => Err(io::Error::other(name.last_error.clone())),
            false => Ok(name.last_answer.clone()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_slow_lookup_outlasts_its_caller_and_then_holds_nobody_up() {
        let (names, address) = (Names::default(), "voter:1".into());
        let at = |last: u8| vec![SocketAddr::from(([10, 0, 0, last], 1))];
        let within_a_second = async |found: io::Result<Vec<SocketAddr>>| {
            let lookup = async {
                tokio::time::sleep(Duration::from_secs(5)).await;
                found
            };
            let answer = timeout(Duration::from_secs(1), names.resolve(&address, lookup)).await;
            tokio::time::sleep(Duration::from_secs(10)).await;
            answer.ok()?.ok()
        };
        assert_eq!(within_a_second(Ok(at(1))).await, None);
        assert_eq!(within_a_second(Err(io::ErrorKind::TimedOut.into())).await, Some(at(1)));
        assert_eq!(within_a_second(Ok(at(2))).await, Some(at(1)));
        assert_eq!(within_a_second(Ok(at(2))).await, Some(at(2)));
    }
}
