//! Finds out which release a peer runs, and hangs up on one that is too old to share a cluster with this build.
//!
//! Such a peer can read none of our [messages](Versioned::for_peer), so nothing rests on this. It gives the operator the reason.

use serde::{Deserialize, Serialize};
use weir_format::{Version, Versioned};
use weir_types::shared::Pieces;

use crate::Request;
use crate::endpoint::method_id;
use crate::frame::{self, Addressee, Header};

/// The number of the call that opens each connection. Those of a [`Caller`](crate::caller::Caller) are greater.
pub const CALL: u64 = 0;

pub const TOO_OLD: &str = "it runs release 0.2, which cannot share a cluster with this one: \
                           stop all nodes, and start them all on this release";

/// Asks any node for the newest version of the formats that its build can read.
#[derive(Serialize, Deserialize)]
pub struct NewestFormat;

impl Request for NewestFormat {
    const METHOD: &'static str = "net.newest_format";
    /// A plain number, which an older build can read too.
    type Reply = u32;
}

/// The frame of that call, which every release can read. It is answered at once, and so before any later call is refused.
pub fn question() -> Pieces {
    let (method, to) = (method_id::<NewestFormat>(), Addressee::default());
    frame::encode(&Header::Request { call: CALL, method, to }, &Versioned::of(NewestFormat))
}

/// Whether the `reply` to it is that of too old a release.
pub fn is_too_old(reply: &[u8]) -> bool {
    postcard::from_bytes(reply)
        .is_ok_and(|newest: Versioned<u32>| Version(newest.value) < Version::OLDEST_PEER)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpListener;

    use super::*;
    use crate::frame::{Frames, GREETING};
    use crate::{CallError, Endpoint, Host};

    /// Calls a peer that reads no format after `newest`. Gives the outcome, and whether the peer could read the request.
    async fn call_peer(newest: u32) -> (Result<u32, CallError>, bool) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let peer = listener.local_addr().unwrap().to_string().into();
        let answer = async {
            let (mut socket, mut frames) = (listener.accept().await.unwrap().0, Frames::default());
            socket.read_exact(&mut [0; GREETING.len()]).await.unwrap();
            loop {
                frames.fill(&mut socket).await.unwrap();
                while let Some((header, body)) = frames.next().unwrap() {
                    let Header::Request { call, .. } = header else { continue };
                    let is_readable = u32::from(body[0]) <= newest;
                    let reply = match is_readable {
                        true => frame::encode(&Header::Reply { call }, &Versioned::of(newest)),
                        false => frame::encode(&Header::Refused { call }, &"unreadable"),
                    };
                    socket.write_all(&reply.to_vec()).await.unwrap();
                    if call != CALL {
                        return (is_readable, socket);
                    }
                }
            }
        };
        let endpoint = Endpoint::client(Host::real());
        let call = endpoint.call(&peer, NewestFormat, Duration::from_secs(60));
        let (outcome, (is_readable, _socket)) = tokio::join!(call, answer);
        (outcome, is_readable)
    }

    #[tokio::test]
    async fn the_last_release_can_read_a_request_and_the_one_before_it_is_refused_by_name() {
        let last = Version::OLDEST_PEER.0;
        assert_eq!(call_peer(last).await, (Ok(last), true));
        assert_eq!(call_peer(last - 1).await, (Err(CallError::Refused(TOO_OLD.into())), false));
    }
}
