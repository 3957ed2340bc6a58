//! What arrives from a client, frame by frame. A large frame stays in the socket until the worker has room for it.

use std::sync::Weak;
use std::time::Duration;

use bytes::{Buf, BytesMut};
use tokio::io::AsyncReadExt;
use weir_session::{Admission, AdmissionQueue};
use weir_types::{Error, Result, SqlState};

use super::{EARLY_BYTES, KEPT_BYTES, READ_BYTES, Wire};
use crate::frontend::{announced_length, frame_length, split_copy_data};

/// A longer frame waits in the socket until the worker has room for it.
const UNCOUNTED_FRAME_BYTES: usize = 64 << 10;
/// A frame is in memory as it came, as values, and in whatever is made of those.
const FRAME_COPIES: usize = 3;
/// So much of it must have come before it may ask for room, which a header alone would get too cheaply.
const EARNEST_BYTES: usize = 16 << 10;

impl Wire {
    /// Takes the next frame, if it has arrived.
    pub(crate) fn take_frame(&mut self) -> Result<Option<BytesMut>> {
        let length = frame_length(&self.input).inspect_err(|_| self.broken = true)?;
        self.admitted &= length.is_none();
        Ok(match length {
            Some(length) => Some(self.input.split_to(length)),
            // It is split as soon as it would otherwise ask for room.
            None if self.input.len() >= EARNEST_BYTES => split_copy_data(&mut self.input),
            None => None,
        })
    }

    /// Drops whole frames that have been handled where they lay.
    pub(crate) fn consume(&mut self, bytes: usize) {
        self.admitted = false;
        self.input.advance(bytes);
    }

    /// The length of the frame that is arriving, if that is a large one.
    pub(crate) fn large_frame(&self) -> Option<usize> {
        self.frame_over(UNCOUNTED_FRAME_BYTES)
    }

    /// The length of the frame that is arriving, if that is more than `bytes`.
    fn frame_over(&self, bytes: usize) -> Option<usize> {
        let length = announced_length(&self.input).ok()??;
        (length > bytes.max(self.input.len())).then_some(length)
    }

    /// Waits until there is room for the frame that is arriving. If there is none, skips the frame.
    pub(crate) async fn admit(&mut self, admission_queue: &AdmissionQueue) -> Result<()> {
        if self.admitted {
            return Ok(());
        }
        self.leave_room();
        // With no room for buffers, thousands of shorter frames would add up too.
        let frame = if self.cramped { self.frame_over(EARNEST_BYTES) } else { self.large_frame() };
        let Some(length) = frame.filter(|_| self.input.len() >= EARNEST_BYTES) else {
            return Ok(());
        };
        let missing = length - self.input.len();
        match Box::pin(admission_queue.enter(length * FRAME_COPIES)).await {
            Ok(admission) => {
                (self.room.frame, self.room.lag) = (Some(admission), Duration::ZERO);
                self.admitted = true;
                self.input.reserve(missing + READ_BYTES);
                Ok(())
            }
            Err(refusal) => Err(self.skip_frame(refusal).await),
        }
    }

    /// Gives up the room of a frame that has been handled.
    pub(crate) fn leave_room(&mut self) {
        self.room.frame.take_if(|_| !self.admitted);
    }

    /// Notes the room that the client's session has just taken to parse a text, if any.
    pub(crate) fn note_trees(&mut self, trees: Weak<Admission>) {
        (self.room.trees, self.room.lag) = (trees, Duration::ZERO);
    }

    /// Drops the large frame that is arriving, and gives the error to answer it with.
    async fn skip_frame(&mut self, refusal: Error) -> Error {
        let missing = self.frame_over(0).expect("one is arriving") - self.input.len();
        (self.input, self.input_bytes) = (BytesMut::new(), 0);
        (self.room.frame, self.admitted) = (None, false);
        let mut rest = (&mut self.socket).take(missing as u64);
        let skipped = tokio::io::copy(&mut rest, &mut tokio::io::sink()).await;
        if skipped.is_ok_and(|n| n == missing as u64) { refusal } else { self.lose() }
    }

    /// Waits for more input.
    pub(crate) async fn receive(&mut self) -> Result<()> {
        if (self.cramped || self.input_bytes > KEPT_BYTES) && self.input.is_empty() {
            (self.input, self.input_bytes) = (BytesMut::new(), 0);
        }
        self.reserve_input(READ_BYTES);
        let read = self.socket.read_buf(&mut self.input);
        let read = match self.admitted {
            true => Box::pin(self.room.pace(read)).await,
            false => Some(read.await),
        };
        match read {
            Some(Ok(1..)) => Ok(()),
            Some(Ok(0) | Err(_)) => Err(self.lose()),
            None => {
                let message =
                    "a large message came too slowly, while others were waiting for its room";
                Err(Box::pin(self.skip_frame(Error::new(SqlState::CANNOT_CONNECT_NOW, message)))
                    .await)
            }
        }
    }

    /// Waits for more input while earlier input is being handled. It waits for ever if enough is at
    /// hand or the client has closed, which [`receive`](Self::receive) finds out in its turn.
    pub(crate) async fn receive_early(&mut self) {
        if !self.cramped && self.input.len() < EARLY_BYTES {
            self.reserve_input(EARLY_BYTES);
            if let Ok(1..) = self.socket.read_buf(&mut self.input).await {
                return;
            }
        }
        std::future::pending().await
    }

    /// Makes room in the input for so many more `bytes`, and counts that.
    #[inline]
    pub(super) fn reserve_input(&mut self, bytes: usize) {
        self.input.reserve(bytes);
        self.input_bytes = self.input_bytes.max(self.input.capacity());
        self.count_buffers();
    }
}
