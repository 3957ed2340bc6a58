//! As much of a PostgreSQL client as it takes to send any bytes as a statement.

use std::{cell::Cell, time::Duration};

use bytes::{Bytes, BytesMut};
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream};
use weir_net::Address;

use crate::network::Network;

/// A statement may rightly run for ever, so it is a hang only if it cannot be cancelled.
const PATIENCE: Duration = Duration::from_secs(1);
const CANCEL: u32 = 1234 << 16 | 5678;
/// How much of an answer is kept.
const MAX_ROWS: usize = 1000;

pub const LOGIN: &[u8] = b"\0\x03\0\0user\0weir\0\0";

/// A length that counts itself, and `body`.
pub fn packet(body: &[u8]) -> Vec<u8> {
    [&(body.len() as u32 + 4).to_be_bytes(), body].concat()
}

pub fn message(tag: u8, body: &[u8]) -> Vec<u8> {
    [vec![tag], packet(body)].concat()
}

pub fn query(text: &[u8]) -> Vec<u8> {
    message(b'Q', &[text, b"\0"].concat())
}

/// Cuts the first message from what a server has sent, if all of it is there.
pub fn take_message(input: &mut BytesMut) -> Option<(u8, Bytes)> {
    let [tag, length @ ..] = *input.first_chunk::<5>()?;
    let length = u32::from_be_bytes(length) as usize + 1;
    (input.len() >= length).then(|| (tag, input.split_to(length).freeze().slice(5..)))
}

/// Cancels the statements of one session.
pub struct Canceller {
    pub network: Network,
    pub address: Address,
    /// The body of BackendKeyData.
    pub key: Cell<[u8; 8]>,
}

impl Canceller {
    pub async fn watch<T>(&self, work: impl Future<Output = T>) -> T {
        let cancel = async {
            loop {
                tokio::time::sleep(PATIENCE).await;
                let request = packet(&[&CANCEL.to_be_bytes()[..], &self.key.get()].concat());
                let mut socket = self.network.dial(&self.address).expect("the worker listens");
                socket.write_all(&request).await.expect("the pipe has room");
            }
        };
        tokio::select! {
            biased;
            outcome = work => outcome,
            never = cancel => never,
        }
    }
}

pub struct Session {
    socket: DuplexStream,
    input: BytesMut,
    canceller: Canceller,
}

/// The columns of each row; NULL is empty.
pub type Rows = Vec<Vec<Bytes>>;

impl Session {
    pub async fn open(network: &Network, address: Address) -> Self {
        let socket = network.dial(&address).expect("the worker listens");
        let canceller = Canceller { network: network.clone(), address, key: Cell::default() };
        let mut session = Self { socket, input: BytesMut::new(), canceller };
        session.ask(&packet(LOGIN)).await;
        session
    }

    /// `None` after an error.
    pub async fn query(&mut self, text: &[u8]) -> Option<Rows> {
        self.ask(&query(text)).await
    }

    /// Sends messages that are answered by one ReadyForQuery.
    pub async fn ask(&mut self, messages: &[u8]) -> Option<Rows> {
        let Self { socket, input, canceller } = self;
        let converse = async {
            socket.write_all(messages).await.ok()?;
            let mut rows = Some(Rows::new());
            loop {
                while let Some((tag, body)) = take_message(input) {
                    match (tag, &mut rows) {
                        (b'Z', _) => return rows,
                        (b'E', _) => rows = None,
                        (b'D', Some(rows)) if rows.len() < MAX_ROWS => rows.push(columns(&body)),
                        (b'K', _) => canceller.key.set(*body.first_chunk()?),
                        (b'G', _) => socket.write_all(&message(b'c', b"")).await.ok()?,
                        _ => {}
                    }
                }
                input.reserve(4096);
                socket.read_buf(input).await.ok().filter(|&count| count > 0)?;
            }
        };
        canceller.watch(converse).await
    }
}

/// The start of each column.
fn columns(row: &[u8]) -> Vec<Bytes> {
    let mut rest = &row[2..];
    let next = || {
        let (length, tail) = rest.split_first_chunk()?;
        let (column, tail) = tail.split_at(i32::from_be_bytes(*length).max(0) as usize);
        rest = tail;
        Some(Bytes::copy_from_slice(&column[..column.len().min(256)]))
    };
    std::iter::from_fn(next).collect()
}
