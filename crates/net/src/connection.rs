//! Carries one connection, at either end: it writes the outbox, hands replies to the [caller](crate::caller) and
//! requests to [be answered](crate::answering).
//!
//! A peer with too many requests in progress is not read from until that changes. Nor is one that has dialled, while it
//! has too many replies unread, or while its large request must wait for those of others to arrive. The end that has dialled
//! waits for neither, so the two ends of a [shared](crate::links) connection never wait for each other.

use std::sync::{Arc, Once};
use std::{io, time::Duration};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::io::AsyncRead;
use tokio::time::{Instant, timeout};

use crate::answering::{Answering, Arrived};
use crate::frame::{self, Frames, Header};
use crate::server::{PONG_INTERVAL, Server};
use crate::{Address, CallError, Host, Socket, caller::Caller, release};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
/// A handshake takes two more round trips, and work of a peer that may be busy.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(3);
/// A peer that holds room and sends nothing for this long is hung up on, since others may be waiting.
/// So is one that reads nothing of a large reply.
const MAX_STALL: Duration = Duration::from_secs(3);

pub struct Connection<'a> {
    pub caller: &'a Arc<Caller>,
    pub server: &'a Arc<Server>,
    /// Whether the peer may send requests.
    pub is_serving: bool,
}

impl Connection<'_> {
    /// Connects to `peer`, and then [carries](Self::carry) the connection.
    pub async fn dial(&self, host: &Host, peer: &Address) {
        let connected = tokio::select! {
            biased;
            connected = connect(host, peer) => connected,
            never = self.caller.time_out_calls() => never,
        };
        let error = match connected {
            Ok(socket) => self.carry(socket).await,
            Err(error) if error.kind() == io::ErrorKind::ConnectionRefused => {
                self.caller.close(CallError::NotListening)
            }
            Err(error) => self.caller.close(CallError::Unsent(error.to_string())),
        };
        if error.is_of_old_release() {
            static REPORTED: Once = Once::new();
            REPORTED.call_once(|| tracing::error!("node {peer} is refused: {}", release::TOO_OLD));
        }
        tracing::debug!(%peer, %error, "connection ended");
    }

    /// Carries calls until the connection fails, and then fails those that are still waiting.
    pub async fn carry(&self, socket: Box<dyn Socket>) -> CallError {
        let ((reader, writer), caller) = (tokio::io::split(socket), self.caller);
        let max_stall = self.is_serving.then_some(MAX_STALL);
        // In a set of their own, the timers are not looked at for every frame.
        let mut watch = FuturesUnordered::from_iter([async {
            tokio::select! {
                biased;
                never = caller.time_out_calls() => never,
                () = caller.silence() => "the peer fell silent",
                () = caller.retirement() => "the connection was replaced",
            }
        }]);
        caller.close(tokio::select! {
            biased;
            ended = self.receive(reader) => match ended {
                Ok(reason) => CallError::Refused(reason),
                Err(error) => CallError::Lost(error.to_string()),
            },
            error = caller.outbox.drain(writer, &self.server.traffic, max_stall) => CallError::Lost(error.to_string()),
            Some(reason) = watch.next() => CallError::Lost(reason.into()),
        })
    }

    /// Acts on each frame. Returns the peer's reason if it turns us away.
    async fn receive(&self, mut socket: impl AsyncRead + Unpin) -> io::Result<String> {
        let Self { caller, server, is_serving } = *self;
        let (outbox, may_wait) = (&caller.outbox, !caller.has_dialled());
        let reason = |body: &[u8]| postcard::from_bytes::<String>(body).unwrap_or_default();
        let mut answering = Answering::new(server, outbox);
        let (mut frames, mut room) = (Frames::default(), None);
        let (mut last_pong, mut untold_transit) = (Instant::now(), Duration::ZERO);
        loop {
            if may_wait && room.is_none() {
                room = server.room_for(&frames, outbox).await;
            }
            match room {
                Some(_) => timeout(MAX_STALL, frames.fill(&mut socket)).await??,
                None => frames.fill(&mut socket).await?,
            }
            let (transit, now) = (frames.take_transit(), Instant::now());
            caller.note_heard(transit);
            untold_transit += transit;
            while let Some((header, body)) = frames.next()? {
                // From here on it is for the handler to count what it keeps.
                room = None;
                if may_wait {
                    outbox.room().await;
                }
                match header {
                    Header::Request { call, method, to } if is_serving => {
                        answering.take(Arrived { call, method, to, body }, outbox).await
                    }
                    Header::Request { .. } => {
                        return Err(frame::damaged("a server sent a request"));
                    }
                    Header::Reply { call: release::CALL } if release::is_too_old(&body) => {
                        return Ok(release::TOO_OLD.into());
                    }
                    Header::Reply { call } => caller.answer(call, Ok(body), now),
                    Header::Refused { call } => {
                        caller.answer(call, Err(CallError::Refused(reason(&body))), now)
                    }
                    Header::Part { call } => caller.give_part(call, body),
                    Header::Unwelcome => return Ok(reason(&body)),
                    Header::Ping => outbox.push_urgently(frame::encode(&Header::Pong, &())),
                    Header::Pong => {
                        caller.note_pong(postcard::from_bytes(&body).unwrap_or_default(), now)
                    }
                    Header::Seeking { node } if node == server.address().checksum() => {
                        server.consider_offer(&body, caller)
                    }
                    Header::Seeking { .. } => outbox.push(frame::encode(&Header::Elsewhere, &())),
                    Header::Elsewhere => caller.retire(),
                }
            }
            answering.finish(outbox, may_wait).await;
            caller.note_bulk(frames.awaits_bulk());
            if is_serving && frames.is_mid_frame() && last_pong.elapsed() > PONG_INTERVAL {
                outbox.push(frame::encode(&Header::Pong, &std::mem::take(&mut untold_transit)));
                last_pong = Instant::now();
            }
        }
    }
}

async fn connect(host: &Host, peer: &Address) -> io::Result<Box<dyn Socket>> {
    let timed_out = |_| io::Error::other("connecting timed out");
    let socket = timeout(CONNECT_TIMEOUT, host.connect(peer)).await.map_err(timed_out)??;
    let Some(tls) = host.tls() else { return Ok(socket) };
    timeout(HANDSHAKE_TIMEOUT, tls.join(socket, peer)).await.map_err(timed_out)?
}
