//! Runs the [transcript](crate::implicit) of a batch again, and revises the replies that have not been sent.
//!
//! Nothing that the client will see changes until a run has come to its end, or to a statement's error. So its
//! replies are always those of one run, and its descriptions are those of the statements that its session has.

use std::ops::Range;
use std::sync::{Arc, Weak};

use bytes::BytesMut;
use weir_session::{Input, Outcome, Prepared, Session};
use weir_types::{HashMap, Result, SqlState};

use crate::backend::Output;
use crate::connection::Connection;
use crate::implicit::{Mention, Step, Told};
use crate::reply::{Destination, Digest, Replacements, Reply};
use crate::statement::Request;

/// How a run differs from the one before.
#[derive(Default)]
struct Revision {
    /// The statements that a migration has outdated, by their addresses, and what takes their places.
    successors: HashMap<usize, Arc<Prepared>>,
    /// The steps whose replies differ.
    digests: Vec<(usize, Digest)>,
    /// Places in the connection's output, each with that of its replacement.
    splices: Vec<(Range<usize>, Range<usize>)>,
    replacements: Option<Box<Replacements>>,
}

impl Revision {
    fn successor(&self, statement: *const Prepared) -> Option<&Arc<Prepared>> {
        self.successors.get(&statement.addr())
    }
}

fn is_kept_as(name: &str, statement: &Weak<Prepared>, session: &Session) -> bool {
    session.statement(name).is_ok_and(|kept| Arc::as_ptr(kept) == statement.as_ptr())
}

impl Connection {
    /// Runs the transcript again, and says whether the client's view of it could be kept true.
    /// Only if the batch `has_ended` may a portal be left with rows that were not asked for.
    pub(crate) async fn repeat(&mut self, has_ended: bool) -> Result<bool> {
        let mut revision = Revision::default();
        // Those of the statement that has conflicted.
        self.session.take_notices();
        for index in 0..self.transcript.steps.len() {
            let is_sent = self.transcript.steps[index].start < self.wire.sent();
            let result = self.rerun(index, (is_sent, has_ended), &mut revision).await;
            // Any that are left are those of a step that has failed.
            self.session.take_notices();
            match result {
                Ok(true) => {}
                Ok(false) => return Ok(false),
                Err(error) if self.is_conflict(&error) => return Err(error),
                Err(error) if !is_sent && index >= self.transcript.lasting_after => {
                    self.revise(revision).await;
                    self.fail_at(self.transcript.steps[index].start).await;
                    return Err(error);
                }
                Err(error) if error.code == SqlState::QUERY_CANCELED => return Err(error),
                Err(_) => return Ok(false),
            }
        }
        self.revise(revision).await;
        Ok(true)
    }

    /// Runs one step again. Says whether its reply is the same, or can be replaced.
    async fn rerun(
        &mut self,
        index: usize,
        (is_sent, has_ended): (bool, bool),
        revision: &mut Revision,
    ) -> Result<bool> {
        let (statement, outcome) = self.run_step(index, revision).await?;
        let Step { ref formats, describes, max_rows, start, reply: old, .. } =
            self.transcript.steps[index];
        let request =
            Request { statement: &statement, params: &[], formats: &formats.clone(), describes };
        let (mut reply, mut from) = (Reply::new(&self.wire), 0);
        reply.destination = Destination::Nowhere;
        if !is_sent {
            let kept = revision.replacements.take().unwrap_or_else(|| self.no_replacements());
            from = kept.bytes.len();
            reply.destination = Destination::Replacements(kept);
        }
        let rest = self.write_reply(request, outcome, max_rows, &mut reply).await;
        let (new, diverted) = (reply.digest(&self.wire), self.divert(&mut reply));
        if let Destination::Replacements(mut kept) = reply.destination {
            if new == old || rest.is_err() {
                kept.bytes.truncate(from);
            } else {
                revision.splices.push((start..start + old.length, from..kept.bytes.len()));
                revision.digests.push((index, new));
            }
            revision.replacements = Some(kept);
        }
        let is_whole = rest?.is_none();
        diverted.map(|()| (is_whole || has_ended) && (new == old || !is_sent))
    }

    fn no_replacements(&self) -> Box<Replacements> {
        Box::new(Replacements { bytes: Vec::new(), lease: self.session.lease() })
    }

    async fn run_step(
        &mut self,
        index: usize,
        revision: &mut Revision,
    ) -> Result<(Arc<Prepared>, Outcome)> {
        let step = &self.transcript.steps[index];
        let Step { statement: first, params, lines, formats, .. } = step;
        let input = &lines.clone().unwrap_or_else(|| Input::Params(params.as_slice().into()));
        let mut statement = revision.successor(Arc::as_ptr(first)).unwrap_or(first).clone();
        let mut result = self.session.repeat(&statement, input).await;
        // The transaction has a snapshot by now, so the columns can change only once. A client that knows the old
        // ones gets the error that it would have had if the migration had come first.
        if result.as_ref().err() == Some(&Prepared::outdated())
            && self.transcript.is_untold(step, self.wire.sent())
        {
            statement = self.session.bind_again(&statement).await?;
            revision.successors.insert(Arc::as_ptr(first).addr(), statement.clone());
            result = self.session.repeat(&statement, input).await;
        }
        // A client that gave a format for each column has counted them.
        let columns = statement.columns().map(<[_]>::len);
        if formats.count.zip(columns).is_some_and(|(count, columns)| count != columns) {
            return Err(Prepared::outdated());
        }
        Ok((statement, result?))
    }

    /// Makes the transcript, the session's statements and the output those of a later run.
    async fn revise(&mut self, mut revision: Revision) {
        let mut kept = revision.replacements.take().unwrap_or_else(|| self.no_replacements());
        let (mut splices, sent) = (std::mem::take(&mut revision.splices), self.wire.sent());
        for Mention { statement, start, told } in &mut self.transcript.mentions {
            let successor = revision.successor(statement.as_ptr()).filter(|_| *start >= sent);
            let Some(successor) = successor else { continue };
            match told {
                Told::Parsed(name) => {
                    if is_kept_as(name, statement, &self.session)
                        && self.session.keep_as(name, successor.clone()).await.is_err()
                    {
                        self.session.close_statement(name);
                    }
                }
                Told::Described { formats, length } => {
                    let (mut description, from) = (Output::default(), kept.bytes.len());
                    description.describe_rows(successor.columns(), formats);
                    kept.bytes.extend_from_slice(&description.0);
                    splices.push((*start..*start + *length, from..kept.bytes.len()));
                    *length = description.0.len();
                }
                Told::Closed(_, closed) => *closed = successor.clone(),
            }
            *statement = Arc::downgrade(successor);
        }
        for step in &mut self.transcript.steps {
            if let Some(successor) = revision.successor(Arc::as_ptr(&step.statement)) {
                step.statement = successor.clone();
            }
        }
        for (index, digest) in revision.digests {
            self.transcript.steps[index].reply = digest;
        }
        if !splices.is_empty() {
            splices.sort_unstable_by_key(|(old, _)| old.start);
            self.splice(&splices, &kept.bytes);
        }
    }

    /// Replaces parts of the output, which are in order, in one pass.
    fn splice(&mut self, splices: &[(Range<usize>, Range<usize>)], replacements: &[u8]) {
        let (sent, before) = (self.wire.sent(), &self.wire.output.0);
        let (mut after, mut copied) = (BytesMut::with_capacity(before.len()), 0);
        // Where each of them ends, before and after.
        let mut ends = Vec::with_capacity(splices.len());
        for (old, new) in splices {
            after.extend_from_slice(&before[copied..old.start - sent]);
            after.extend_from_slice(&replacements[new.clone()]);
            copied = old.end - sent;
            ends.push((old.end, sent + after.len()));
        }
        after.extend_from_slice(&before[copied..]);
        let growth = after.len().saturating_sub(before.len());
        self.wire.output = Output(after);
        let moved = |place: usize| match ends[..ends.partition_point(|it| it.0 <= place)].last() {
            Some((old, new)) => place - old + new,
            None => place,
        };
        self.transcript.shift(moved, growth, &self.session);
    }

    /// Takes back all that the client would be told from the place `start` on, since a statement has failed there.
    async fn fail_at(&mut self, start: usize) {
        self.wire.take_back(start);
        self.session.fail_earlier();
        // The client takes it that its later messages were skipped. A name may have been used more than once.
        for Mention { statement, told, .. } in
            self.transcript.mentions.iter().rev().filter(|it| it.start >= start)
        {
            match told {
                Told::Parsed(name) if is_kept_as(name, statement, &self.session) => {
                    self.session.close_statement(name);
                }
                // It is still charged for, so there is room.
                Told::Closed(name, closed) => _ = self.session.keep_as(name, closed.clone()).await,
                Told::Parsed(_) | Told::Described { .. } => {}
            }
        }
        // To the client the unnamed statement is still an earlier one, which is gone.
        if self.transcript.unnamed_from.is_some_and(|from| from >= start) {
            self.session.close_statement("");
        }
    }
}
