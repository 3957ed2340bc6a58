//! Portals: statements with their parameters, whose rows are read in parts and only forwards.
//!
//! As in PostgreSQL, a cursor is a portal that `DECLARE` made, and all share one set of names. A portal
//! ends with its transaction, or when a savepoint from before it is rolled back to, unless it is [held](hold).
//!
//! A query's portal reads as of when it was opened. Nearly all are run at once, so one is started early
//! only if something else is about to happen that could change its rows.

mod hold;

use std::sync::Arc;

use smallvec::SmallVec;
use weir_exec::SkippingCursor;
use weir_expr::Context;
use weir_sql::Parsed;
use weir_txn::outcome::{Outcome, Rows, Tag};
use weir_txn::statement::{Binding, LastBinding, Prepared, Source, too_many_prepared};
use weir_types::{Error, HashMap, Lease, Result, Row, SqlState, Value};

use self::hold::Hold;
use super::{Company, Input, Session};
use crate::formats::Formats;

/// How many named portals a transaction may have open.
const MAX_PORTALS: usize = 1024;
/// About what a portal takes, apart from its name, its parameters and its statement.
const PORTAL_BYTES: usize = 2 << 10;
/// Parameters of up to this size are not worth a lease, unless their portal has a name.
const FREE_PARAMETER_BYTES: usize = 16 << 10;

/// The values of a statement's parameters.
pub type Params = SmallVec<[Value; 4]>;

/// A statement with its parameters, and how far it has run.
pub struct Portal {
    /// What it runs.
    pub statement: Arc<Prepared>,
    /// With what.
    pub params: Params,
    /// How its rows are to be written.
    pub formats: Formats,
    progress: Progress,
    hold: Hold,
    /// How many savepoints it is within.
    depth: usize,
    /// The [`Portals::epoch`] in which it was opened.
    epoch: u64,
    /// A named portal has one from the start, and the unnamed one while it is left waiting.
    lease: Option<Lease>,
}

enum Progress {
    Unstarted,
    /// The rest of its rows, and the binding that they come from.
    Started(Box<Rows>, LastBinding),
    /// It locks its rows as they are fetched.
    Skipping(SkippingCursor, Arc<Binding>),
    Finished,
    /// What the next attempt to run it is told.
    Failed(Error),
}

/// A session's portals.
#[derive(Default)]
pub(super) struct Portals {
    unnamed: Option<Portal>,
    /// Whether there was an unnamed one, and no room to keep it.
    is_unnamed_forgotten: bool,
    named: HashMap<String, Portal>,
    /// Counts the ends of transactions, so that a portal which ends its own is not kept.
    epoch: u64,
    /// Whether any has been used otherwise than by being run once, in its turn.
    is_interleaved: bool,
}

impl Portals {
    fn take(&mut self, name: &str) -> Option<Portal> {
        self.is_unnamed_forgotten &= !name.is_empty();
        if name.is_empty() { self.unnamed.take() } else { self.named.remove(name) }
    }

    #[inline]
    fn close(&mut self, name: &str) {
        if !name.is_empty() || self.unnamed.is_some() || self.is_unnamed_forgotten {
            self.take(name);
        }
    }

    fn put(&mut self, name: &str, portal: Portal) {
        if portal.epoch != self.epoch && portal.hold != Hold::Held {
            return;
        }
        if name.is_empty() {
            (self.unnamed, self.is_unnamed_forgotten) = (Some(portal), false);
        } else {
            self.named.insert(name.to_owned(), portal);
        }
    }

    fn check_room_for(&self, name: &str) -> Result<()> {
        if self.named.contains_key(name) {
            let message = format!("cursor \"{name}\" already exists");
            Err(Error::new(SqlState::DUPLICATE_CURSOR, message))
        } else if self.named.len() >= MAX_PORTALS {
            let message = format!("a transaction can have at most {MAX_PORTALS} cursors open");
            Err(Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message))
        } else {
            Ok(())
        }
    }

    /// Closes those that are within `depth` savepoints or more.
    pub(super) fn close_from(&mut self, depth: usize) {
        self.unnamed.take_if(|portal| portal.depth >= depth);
        self.named.retain(|_, portal| portal.depth < depth || portal.hold == Hold::Held);
    }

    /// Only `depth` savepoints are left, and what was within the others is kept.
    pub(super) fn release_to(&mut self, depth: usize) {
        for portal in self.unnamed.iter_mut().chain(self.named.values_mut()) {
            portal.depth = portal.depth.min(depth);
        }
    }

    pub(super) fn end_transaction(&mut self) {
        self.keep_only_held();
        (self.epoch, self.is_interleaved) = (self.epoch + 1, false);
    }
}

fn weight(params: &[Value]) -> usize {
    size_of_val(params) + params.iter().map(Value::heap_size).sum::<usize>()
}

fn no_such_portal(name: &str) -> Error {
    Error::new(SqlState::INVALID_CURSOR_NAME, format!("cursor \"{name}\" does not exist"))
}

fn cannot_run(name: &str) -> Error {
    let message = format!("portal \"{name}\" cannot be run");
    Error::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message)
}

impl Session {
    /// Opens a portal. The one with the empty name is replaced freely.
    pub fn open_portal(
        &mut self,
        name: &str,
        statement: Arc<Prepared>,
        (params, formats): (Params, Formats),
    ) -> Result<()> {
        self.check_not_failed(&statement.source)?;
        let mut lease = None;
        if !name.is_empty() {
            self.portals.check_room_for(name)?;
            // It can outlive the unnamed statement that it was made from.
            let bytes = PORTAL_BYTES + name.len() + statement.uncounted_bytes() + weight(&params);
            lease = Some(self.budget().charge(bytes)?);
        }
        let depth = self.transaction.as_ref().map_or(0, |open| open.depth());
        let (progress, epoch) = (Progress::Unstarted, self.portals.epoch);
        let portal =
            Portal { statement, params, formats, progress, hold: Hold::No, depth, epoch, lease };
        self.portals.put(name, portal);
        Ok(())
    }

    /// The portal with this name.
    pub fn portal(&self, name: &str) -> Result<&Portal> {
        let Portals { unnamed, named, .. } = &self.portals;
        let portal = if name.is_empty() { unnamed.as_ref() } else { named.get(name) };
        portal.ok_or_else(|| match name.is_empty() && self.portals.is_unnamed_forgotten {
            true => too_many_prepared(),
            false => no_such_portal(name),
        })
    }

    /// Closes the portal with this name, if there is one.
    #[inline]
    pub fn close_portal(&mut self, name: &str) {
        self.portals.close(name);
    }

    /// Takes a portal out to be run, until it is [put back](Self::put_back).
    pub fn take_portal(&mut self, name: &str) -> Result<Portal> {
        self.check_not_failed(&self.portal(name)?.statement.source)?;
        let mut portal = self.portals.take(name).expect("it has just been found");
        // A write that holds no memory can wait for its turn for as long as that takes.
        portal.lease.take_if(|_| name.is_empty());
        Ok(portal)
    }

    /// The rest of a portal's rows, of which `count` will now be read, unless its statement is still to be run. Each
    /// part of them is timed, and must be allowed, as a statement is.
    pub async fn resume_portal(
        &mut self,
        name: &str,
        portal: &mut Portal,
        count: usize,
    ) -> Result<Option<Rows>> {
        self.portals.is_interleaved |= !matches!(portal.progress, Progress::Unstarted);
        match std::mem::replace(&mut portal.progress, Progress::Finished) {
            Progress::Unstarted => Ok(None),
            Progress::Started(mut rows, binding) => {
                self.start_clock();
                Box::pin(self.confirm_allowed(binding.clone())).await?;
                Box::pin(self.confirm_undone_load()).await?;
                if rows.depend_on_writes() && self.executor().is_some() {
                    // The changes of a staged write are not at hand.
                    Box::pin(self.check_can_go_on()).await?;
                    rows.skip_changed(count, self.executor().expect("it has a snapshot"))?;
                }
                portal.progress = Progress::Started(Box::new(Rows::selected([])), binding);
                Ok(Some(*rows))
            }
            Progress::Skipping(cursor, binding) => {
                self.start_clock();
                Box::pin(self.confirm_allowed(binding.clone())).await?;
                let fetch = self.fetch_skipping((binding.clone(), &portal.params), cursor, count);
                let (rows, rest) = Box::pin(fetch).await?;
                portal.progress =
                    rest.map_or(Progress::Finished, |it| Progress::Skipping(it, binding));
                Ok(Some(rows))
            }
            Progress::Finished if portal.statement.columns().is_some() => {
                let tag = self.binding_that_ran(portal)?.tag_of_no_rows();
                Ok(Some(Rows::selected([]).tagged(tag)))
            }
            Progress::Finished if portal.statement.is_empty() => Ok(None),
            Progress::Finished => Err(cannot_run(name)),
            Progress::Failed(error) => Err(error),
        }
    }

    /// Keeps a portal that has been run, with the `rest` of its rows. One that has failed cannot go on.
    pub fn put_back(
        &mut self,
        name: &str,
        mut portal: Portal,
        rest: Result<Option<Rows>>,
    ) -> Result<()> {
        let (progress, result) = match rest.and_then(|rest| self.progress_with(&portal, rest)) {
            Ok(progress) => (progress, Ok(())),
            Err(error) => (Progress::Failed(cannot_run(name)), Err(error)),
        };
        portal.progress = progress;
        self.portals.put(name, portal);
        result
    }

    fn progress_with(&self, portal: &Portal, rest: Option<Rows>) -> Result<Progress> {
        if let Progress::Skipping(cursor, binding) = &portal.progress {
            return Ok(Progress::Skipping(cursor.clone(), binding.clone()));
        }
        let Some(mut rows) = rest else { return Ok(Progress::Finished) };
        if portal.statement.executes().is_some() {
            rows.ignore_writes();
        }
        // Its plan has the parameters written in, and the transaction's later writes must leave it the earlier.
        let writes = self.executor().map_or(0, weir_exec::Transaction::bytes_copied_on_write);
        rows.charge(self.budget(), weight(&portal.params) + writes)?;
        let binding = rows.cursor().map_or_else(|| self.binding_that_ran(portal), Ok)?;
        Ok(Progress::Started(Box::new(rows), binding))
    }

    fn binding_that_ran(&self, portal: &Portal) -> Result<LastBinding> {
        Ok(match (&portal.progress, portal.statement.executes()) {
            (Progress::Started(_, binding), _) => binding.clone(),
            (_, Some(name)) => self.statement(&name)?.last_binding(),
            (_, None) => portal.statement.last_binding(),
        })
    }

    /// Starts the open transaction's queries that have been bound and not yet run. An error of one of
    /// them is kept for its turn, unless PostgreSQL would have given it to the Bind.
    pub async fn start_portals(&mut self) -> Result<()> {
        self.start_portals_if(Prepared::is_query).await
    }

    /// Likewise, before `next` is run. Those that lock rows start out of their turn only if it may write.
    pub(super) async fn start_portals_before(&mut self, next: &Prepared) -> Result<()> {
        let may_write = next.last_binding().statement.writes() || next.executes().is_some();
        self.start_portals_if(if may_write { Prepared::is_any_query } else { Prepared::is_query })
            .await
    }

    async fn start_portals_if(&mut self, is_wanted: fn(&Prepared) -> bool) -> Result<()> {
        if self.transaction.as_ref().is_none_or(|open| open.failed) {
            return Ok(());
        }
        let unnamed = self.portals.unnamed.iter().map(|portal| ("", portal));
        let all = unnamed.chain(self.portals.named.iter().map(|(name, portal)| (&**name, portal)));
        let waiting = all.filter(|(_, portal)| {
            matches!(portal.progress, Progress::Unstarted) && is_wanted(&portal.statement)
        });
        for name in Vec::from_iter(waiting.map(|(name, _)| name.to_owned())) {
            let mut portal = self.portals.take(&name).expect("it has just been found");
            self.start_clock();
            let rows = Box::pin(self.start_query(&portal.statement, &portal.params)).await;
            let progress = rows.and_then(|rows| self.progress_with(&portal, Some(rows)));
            // A request to cancel is for whatever the client is waiting for. And if a migration has just taken away a
            // name or a grant (class 42), or changed the columns, the client must not be told that the portal is open.
            let is_due = |e: &&Error| {
                e.code == SqlState::QUERY_CANCELED
                    || e.code.as_str().starts_with("42")
                    || **e == Prepared::outdated()
            };
            let stop = progress.as_ref().err().filter(is_due).cloned();
            portal.progress = progress.unwrap_or_else(Progress::Failed);
            self.portals.put(&name, portal);
            self.portals.is_interleaved = true;
            stop.map_or(Ok(()), Err)?;
        }
        Ok(())
    }

    /// Whether each reply of the batch came from one run of one statement, so that they can be made again.
    pub(crate) fn has_run_in_order(&self) -> bool {
        !self.portals.is_interleaved
    }

    /// Runs an earlier statement of the batch again. The portals that are open were bound after it.
    pub async fn repeat(&mut self, statement: &Arc<Prepared>, input: &Input) -> Result<Outcome> {
        let later = (std::mem::take(&mut self.portals), self.first_part.take());
        let result = self.execute(statement, input, Company::Batch).await;
        (self.portals, self.first_part) = later;
        result
    }

    /// Charges for the unnamed portal's parameters and statement, before a wait for the client. Until then they are
    /// covered by the room that their messages were given. Without room it is forgotten.
    pub(super) fn count_unnamed_portal(&mut self) {
        let Some(portal @ Portal { lease: None, .. }) = &self.portals.unnamed else { return };
        let (statement, params) = (self.bytes_to_keep(&portal.statement), weight(&portal.params));
        if statement == 0 && params <= FREE_PARAMETER_BYTES {
            return;
        }
        // Hardly any client comes back to one that has ended, so that must not crowd out running statements.
        let is_wanted = statement == 0 || !matches!(portal.progress, Progress::Finished);
        match is_wanted.then(|| self.budget().charge(statement + params).ok()).flatten() {
            Some(lease) => self.portals.unnamed.as_mut().expect("it is open").lease = Some(lease),
            None => (self.portals.unnamed, self.portals.is_unnamed_forgotten) = (None, true),
        }
    }

    async fn start_query(&mut self, query: &Prepared, params: &[Value]) -> Result<Rows> {
        let first_part = self.first_part.replace(1);
        let rows = self.query(query, params, query.is_locking(), Company::Alone).await;
        self.first_part = first_part;
        rows
    }

    /// Binds a query that is part of `statement`, and has the same parameters.
    pub(super) async fn bind_part(
        &mut self,
        query: &Parsed,
        statement: &Prepared,
    ) -> Result<Arc<Prepared>> {
        let zone = statement.zone_other_than(self.zone()).cloned();
        self.bind(&Source::in_zone(query.clone(), statement.params().to_vec(), zone)).await
    }

    /// The next row of `rows`, waiting for it if need be.
    pub(super) async fn next_row(&mut self, rows: &mut Rows, width: usize) -> Result<Option<Row>> {
        while !rows.is_finished() {
            if let Some(row) = rows.next_row() {
                return Ok(Some(row[..width].into()));
            }
            self.fetch(rows).await?;
        }
        Ok(None)
    }

    pub(super) async fn declare(
        &mut self,
        (name, hold): (&str, bool),
        query: &Parsed,
        statement: &Prepared,
        params: &[Value],
    ) -> Result<Outcome> {
        if !hold && !self.is_in_script {
            self.block("DECLARE CURSOR")?;
        }
        self.portals.check_room_for(name)?;
        // The cursor's columns are those of the snapshot that it reads, so that comes first.
        if self.transaction.is_some() && statement.last_binding().needs.names_a_relation() {
            self.ensure_snapshot_to_read().await?;
        }
        let query = self.bind_part(query, statement).await?;
        // A held cursor is run to its end by the commit.
        if !hold {
            let (binding, context) =
                (self.whole_binding(&query).await?, Context::new(params, self.now()));
            binding.statement.check_read_in_parts(1, &context, &binding.catalog)?;
        }
        let query = if hold { query } else { self.stoppable(&query).await?.unwrap_or(query) };
        let (mut rows, skipping) = match self.in_block() && !hold {
            true => Box::pin(self.start_cursor(&query, params)).await?,
            false => (self.query(&query, params, false, Company::Alone).await?, None),
        };
        if hold && !self.in_block() {
            rows = self.compute_first_rows(rows, &query).await?;
        }
        let progress = match skipping {
            Some(cursor) => Progress::Skipping(cursor, self.whole_binding(&query).await?),
            None => Progress::Unstarted,
        };
        // It is never bound again, so its syntax tree need not be kept.
        let (source, columns) = (Source::new(Parsed::default(), Vec::new()), query.columns());
        let query = Prepared::new(source, query.last_binding(), columns.map(<[_]>::to_vec));
        self.open_portal(name, query, (params.into(), Formats::TEXT))?;
        let portal = Portal {
            progress,
            hold: if hold { Hold::Asked } else { Hold::No },
            ..self.take_portal(name)?
        };
        self.portals.is_interleaved |= hold || !self.in_block();
        self.put_back(name, portal, Ok(Some(rows)))?;
        Ok(Outcome::done("DECLARE CURSOR"))
    }

    /// `FETCH`, or `MOVE` if the statement has no columns.
    pub(super) async fn advance(
        &mut self,
        name: &str,
        count: u64,
        statement: &Prepared,
    ) -> Result<Outcome> {
        let Portal { statement: source, progress, .. } = self.portal(name)?;
        if matches!(progress, Progress::Unstarted) && !source.is_any_query() {
            return Err(Error::unsupported("FETCH or MOVE in a portal that is not a query's"));
        } else if statement.columns().is_some_and(|columns| Some(columns) != source.columns()) {
            return Err(Prepared::outdated());
        }
        self.portals.is_interleaved = true;
        let mut portal = self.take_portal(name)?;
        let (mut lease, mut fetched, mut passed) = (self.lease(), Vec::new(), 0);
        let width = portal.statement.columns().map_or(0, <[_]>::len);
        let rest = async {
            let mut rows = match self.resume_portal(name, &mut portal, count as usize).await? {
                Some(rows) => rows,
                None => self.start_query(&portal.statement, &portal.params).await?,
            };
            while passed < count
                && let Some(row) = self.next_row(&mut rows, width).await?
            {
                passed += 1;
                if statement.columns().is_some() {
                    lease.hold(std::slice::from_ref(&row))?;
                    fetched.push(row);
                }
            }
            Ok(Some(rows))
        };
        let rest = rest.await;
        let cursor = self.binding_that_ran(&portal);
        self.put_back(name, portal, rest)?;
        Ok(match statement.columns() {
            Some(_) => {
                let rows = Rows::selected(fetched).fetched_from(cursor?);
                Outcome::Rows(rows.tagged(Tag::counted("FETCH", passed)))
            }
            None => Outcome::Done(Tag::counted("MOVE", passed)),
        })
    }

    /// `CLOSE` of one cursor, or of all.
    pub(super) fn close_cursor(&mut self, name: Option<&str>) -> Result<()> {
        // `CLOSE ALL` cannot fail, so it may as well be run again.
        self.portals.is_interleaved |= name.is_some();
        match name {
            Some(name) => drop(self.portals.take(name).ok_or_else(|| no_such_portal(name))?),
            None => self.portals.close_all(),
        }
        Ok(())
    }
}
