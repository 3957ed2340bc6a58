//! Hands a message to whatever answers its kind, once the worker has room for the statement that it sets going.

use weir_types::{Error, Result};

use crate::connection::Connection;
use crate::frontend::Message;
use crate::whole_block::is_just;

/// One that waits for a full worker reads no further once it holds this much input. There may be thousands.
const WAITING_INPUT_BYTES: usize = 1 << 10;

/// If `message` sets a statement going, the text that must be parsed for that.
fn text_to_run<'a>(message: &Message<'a>) -> Option<&'a str> {
    match *message {
        Message::Query(text) | Message::Parse { text, .. } => Some(text),
        Message::Bind(_) | Message::Execute { .. } => Some(""),
        _ => None,
    }
}

impl Connection {
    pub(crate) async fn handle(&mut self, message: Message<'_>, frame: &[u8]) -> Result<()> {
        if let Some(text) = self.text_of(&message) {
            self.session.show_running(text);
            self.is_idle = false;
        }
        // Writes that are done already must not be refused.
        if let Some(text) = text_to_run(&message).filter(|_| self.written_ahead.is_empty())
            && !self.session.try_start_running(text)
            && !self.is_one_of(&["COMMIT", "END", "ROLLBACK", "ABORT"], &message)
        {
            Box::pin(self.await_turn(text)).await?;
        }
        // Others may be waiting for a commit, so it goes on once its wait has ended, for whatever reason.
        if self.commits_changes(&message)
            && !self.session.try_start_running("")
            && Box::pin(self.await_turn("")).await.is_err()
        {
            Box::pin(self.session.pace_late_commit()).await;
        }
        if self.session.is_unnamed_shelved() && self.needs_unnamed(&message) {
            Box::pin(self.wire.meanwhile(self.session.restore_unnamed())).await?;
            self.wire.note_trees(self.session.parsing_room());
        }
        if self.unconfirmed.is_some()
            && let Err(error) = self.confirm_bind(&message).await
        {
            if matches!(message, Message::Sync) || self.wire.is_broken() {
                return Err(error);
            }
            // It is the Bind that has failed, so even a simple query is skipped.
            self.fail(b'B', error);
            return Ok(());
        }
        if self.puts_off(&message)? {
            return Ok(());
        }
        match message {
            Message::Bind(bind) => self.bind(&bind, frame).await,
            Message::Execute { portal, max_rows } => self.execute(portal, max_rows).await,
            Message::Sync => self.sync().await,
            Message::Describe(target) => self.describe(target),
            Message::Query(text) => Box::pin(self.query(text)).await,
            Message::Parse { name, text, type_oids } => {
                Box::pin(self.parse(name, text, &type_oids)).await
            }
            Message::Close(target) => {
                self.close(target);
                Ok(())
            }
            Message::Flush => {
                self.start_portals().await?;
                // The Sync will send it all, once it is final.
                if self.session.in_batch() && self.is_sync_next() {
                    return Ok(());
                }
                self.lock_before_reply().await?;
                self.flush().await
            }
            Message::FunctionCall => Err(Error::unsupported("the function call protocol")),
            // What is left of a COPY that has failed.
            Message::CopyData(_) | Message::CopyDone | Message::CopyFail(_) => Ok(()),
            Message::Terminate => unreachable!("the loop has ended"),
        }
    }

    /// Waits until the worker has room to run `text`, or the client has left.
    async fn await_turn(&mut self, text: &str) -> Result<()> {
        let interrupt = self.session.interrupt().clone();
        let turn = self.session.start_running(text);
        let watched = self.wire.watching_within(turn, &interrupt, WAITING_INPUT_BYTES).await;
        self.after_watch(watched)
    }

    /// Whether `message` commits a transaction that has changed something, and does nothing else.
    fn commits_changes(&self, message: &Message) -> bool {
        self.session.has_changed_anything()
            && match message {
                Message::Sync => self.session.in_implicit_transaction(),
                Message::Query(_) | Message::Execute { .. } => {
                    self.is_one_of(&["COMMIT", "END"], message)
                }
                _ => false,
            }
    }

    /// The text of the statement that `message` parses, binds or runs.
    fn text_of<'a>(&'a self, message: &Message<'a>) -> Option<&'a str> {
        match message {
            Message::Bind(bind) => Some(self.session.statement(bind.statement).ok()?.text()),
            Message::Execute { portal, .. } => {
                Some(self.session.portal(portal).ok()?.statement.text())
            }
            other => text_to_run(other),
        }
    }

    /// Whether `message` is part of a statement that is just one of these `words`.
    fn is_one_of(&self, words: &[&str], message: &Message) -> bool {
        is_just(self.text_of(message).unwrap_or_default(), words)
    }
}
