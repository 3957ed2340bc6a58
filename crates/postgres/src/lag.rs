//! A batch that began with a view's old answer can catch up for a later read of a table only while it can be run again.
//!
//! So it does that before it loses the means: before its replies are sent early, and before it leaves a portal with more
//! rows. A batch whose Sync has arrived behind nothing but reads of views need not.

use futures::FutureExt;
use weir_types::Result;

use crate::connection::Connection;
use crate::extended::parameter_types;
use crate::frontend::{self, Message};

impl Connection {
    /// Whether the rest of the batch may have a statement for which it must not lag.
    pub(crate) fn may_need_freshness(&self) -> bool {
        let mut parsed = None;
        for message in frontend::arrived(&self.wire.input) {
            match message {
                Message::Sync => return false,
                Message::Parse { name: "", text, type_oids } => {
                    let types = parameter_types(&type_oids).ok();
                    parsed = Some(types.and_then(|types| self.session.cached(text, &types)));
                }
                Message::Bind(bind) => {
                    let statement = match parsed.as_ref().filter(|_| bind.statement.is_empty()) {
                        Some(statement) => statement.as_ref(),
                        None => self.session.statement(bind.statement).ok(),
                    };
                    if statement.is_none_or(|it| self.session.may_need_freshness(it)) {
                        return true;
                    }
                }
                // Any other portal may have been bound earlier.
                Message::Execute { portal: "", .. }
                | Message::Describe(_)
                | Message::Close(_)
                | Message::Flush => {}
                _ => return true,
            }
        }
        true
    }

    /// To be called before an open batch's output is sent for its size. Fails with `40001` if it must be run again first.
    pub(crate) async fn catch_up_to_send(&mut self) -> Result<()> {
        if !self.session.lags_behind_tables()
            || !self.transcript.is_unsent(&self.wire)
            || !self.may_need_freshness()
        {
            return Ok(());
        }
        self.note_unseen();
        match self.can_repeat(false) {
            true => self.session.stop_lagging().boxed().await,
            false => Ok(()),
        }
    }

    /// Sends an output that is full, between two messages. An error ends the connection.
    pub(crate) async fn send_full_output(&mut self) -> Result<()> {
        if let Err(conflict) = self.catch_up_to_send().await
            && let Err(error) = self.start_over(conflict, false).await
        {
            if self.is_fatal(&error) {
                return Err(error);
            }
            self.fail(b'E', error);
        }
        self.flush().await
    }

    /// To be called before a query is run for only some of its rows.
    pub(crate) async fn catch_up_to_suspend(&mut self) -> Result<()> {
        if !self.session.may_come_to_lag() || !self.may_need_freshness() {
            return Ok(());
        }
        self.note_unseen();
        match self.wire.meanwhile(self.session.stop_lagging()).await {
            Err(conflict) => self.start_over(conflict, false).await,
            done => done,
        }
    }
}
