//! Sends what has come of a statement: its tag or its rows, as fast as the client takes them.

use futures::future::BoxFuture;
use weir_session::{Company, Outcome, Rows};
use weir_types::{Error, Result, blocking};

use crate::backend::Signal;
use crate::connection::Connection;
use crate::interval;
use crate::reply::Reply;
use crate::statement::Request;
use crate::wire::Delivery;

impl Connection {
    /// Sends an outcome. If that takes more than `max_rows`, returns the rest of them.
    pub(crate) async fn reply(
        &mut self,
        request: Request<'_>,
        outcome: Outcome,
        max_rows: Option<usize>,
    ) -> Result<Option<Rows>> {
        let mut reply = Reply::new(&self.wire);
        let rest = match self.write_reply(request, outcome, max_rows, &mut reply).await {
            Err(conflict) if reply.is_outdated => {
                self.wire.take_back(reply.start);
                return self.reply_after_rerun(conflict, request, max_rows).await;
            }
            rest => rest?,
        };
        self.record(request, &mut reply, (rest.is_some(), max_rows));
        Ok(rest)
    }

    /// Runs the batch again for a `conflict` that came in the middle of a reply, and then that statement.
    fn reply_after_rerun<'a>(
        &'a mut self,
        conflict: Error,
        request: Request<'a>,
        max_rows: Option<usize>,
    ) -> BoxFuture<'a, Result<Option<Rows>>> {
        Box::pin(async move {
            self.start_over(conflict, false).await?;
            let outcome = self.run(request, Company::Batch).await?.or_outdated()?;
            self.reply(request, outcome, max_rows).await
        })
    }

    /// Notes a reply that has been written, in case its batch is run again. Its `extent` is whether it has left rows
    /// unsent, and the most that it might send.
    pub(crate) fn record(
        &mut self,
        request: Request,
        reply: &mut Reply,
        extent: (bool, Option<usize>),
    ) {
        if self.session.in_batch() {
            let reply = (reply.start, reply.digest(&self.wire));
            self.transcript.record(request, &self.session, reply, extent);
        } else {
            self.transcript.clear();
        }
    }

    /// Likewise, but makes no record of it.
    pub(crate) async fn write_reply(
        &mut self,
        request: Request<'_>,
        outcome: Outcome,
        max_rows: Option<usize>,
        reply: &mut Reply,
    ) -> Result<Option<Rows>> {
        // They are part of the reply, since another run may have others.
        self.send_notices();
        if request.describes && matches!(outcome, Outcome::Rows(_)) {
            self.wire.output.describe_rows(request.statement.columns(), request.formats);
        }
        let mut rest = None;
        match outcome {
            Outcome::Empty => self.wire.output.signal(Signal::EmptyQuery),
            Outcome::Done(tag) => self.wire.output.complete(tag),
            Outcome::Rows(mut rows) => {
                let is_finished = self.send_rows(request, &mut rows, max_rows, reply).await?;
                rest = (!is_finished).then_some(rows);
            }
            Outcome::CopyOut(copy) => Box::pin(self.copy_out(*copy, reply)).await?,
        }
        Ok(rest)
    }

    /// Gets the next batch of a query, which ends if its client leaves.
    pub(crate) async fn fetch(&mut self, rows: &mut Rows) -> Result<()> {
        let interrupt = self.session.interrupt().clone();
        let watched = self.wire.watching(self.session.fetch(rows), &interrupt).await;
        self.after_watch(watched)
    }

    pub(crate) fn after_watch<T>(&mut self, (result, has_input): (Result<T>, bool)) -> Result<T> {
        if has_input {
            self.session.input_arrived_early();
        }
        result
    }

    /// Says whether `max_rows` was enough for all.
    pub(crate) async fn send_rows(
        &mut self,
        request: Request<'_>,
        rows: &mut Rows,
        max_rows: Option<usize>,
        reply: &mut Reply,
    ) -> Result<bool> {
        let columns = request.statement.columns().expect("it has returned rows");
        let (mut count, mut delivery) = (0, Delivery::of(rows, self.session.budget()));
        // The description of very many columns must not pass for a row that has been admitted.
        if self.wire.is_full() && self.must_send(reply).await? {
            Box::pin(self.flush()).await?;
        }
        let is_iso = interval::is_restyled(&self.session, columns);
        while Some(count) != max_rows {
            let (output, formats, zone) =
                (&mut self.wire.output, request.formats, self.session.zone());
            if !is_iso
                && rows.offer_packed(|row| output.short_packed_row(row, columns, formats, zone))
            {
                count += 1;
            } else if let Some(row) = rows.next_row() {
                let as_text = |column| formats.get(column) == weir_session::Format::Text;
                let restyled =
                    is_iso.then(|| interval::with_iso_intervals(&row[..columns.len()], as_text));
                let row = restyled.as_deref().unwrap_or(row);
                let fuel = delivery.admit(row, columns, &mut self.session).await?;
                let zone = self.session.zone();
                blocking::if_over(fuel, || output.row(row, columns, formats, zone)).await;
                count += 1;
            } else if rows.is_finished() {
                output.complete(rows.tag(count as u64));
                return Ok(true);
            } else {
                delivery.leave_room();
                Box::pin(self.fetch(rows)).await?;
                continue;
            }
            if self.wire.is_full() && self.must_send(reply).await? {
                let budget = self.session.budget().clone();
                let part = self.wire.flush_part(rows, &mut delivery, &budget);
                Box::pin(self.session.await_client(part)).await?;
            }
        }
        self.wire.output.signal(Signal::PortalSuspended);
        Ok(false)
    }
}
