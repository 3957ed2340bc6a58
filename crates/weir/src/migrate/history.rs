//! What `weir migrate` has run, kept in a table of the cluster.
//!
//! Each transaction that changes something adds a row, which commits or fails with it. A change that cannot share a
//! transaction gets its row first, as not yet done. So no change takes effect without its row, and the table's key
//! refuses a second run of it. A lock makes runs of one name take turns, but nothing depends on that.
//!
//! Files of one name are told apart by what they hold. Their rows are under `up.sql`, `up.sql/2` and so on.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use postgres_protocol::escape::escape_literal;
use tokio_postgres::error::SqlState;
use tokio_postgres::{Client, Error};
use weir_sql::script::{Entry, Kind};

use super::checksums::{Checksums, MAX_FINGERPRINTED, number_of};
use super::{POLL, trial};
use crate::client::{Gateway, explain};
use crate::output::out;

const TABLE: &str = "public.weir_migrate_history";
const FIRST_COLUMNS: &str = "file text, statement bigint, checksum text NOT NULL, \
                       run_at timestamptz NOT NULL DEFAULT now(), PRIMARY KEY (file, statement)";
/// What a table that release 0.2 made lacks.
const LATER_COLUMNS: [&str; 3] =
    ["effect text", "fingerprints bigint[]", "is_done boolean NOT NULL DEFAULT true"];

const EDITED: &str = "the statements from here on have been edited since they were run. Put the change in a new \
                      file, or at the end of this one";

/// The history of one file.
pub struct History<'a> {
    /// Its name without its folder, and what its rows have for `file`.
    name: String,
    key: String,
    statements: &'a [Entry<'a>],
    checksums: Checksums<'a>,
    /// Whether its user has said that it is no edited copy.
    is_new: bool,
    /// Names the file and the line of a statement.
    pub place: &'a dyn Fn(&Entry) -> String,
    gateway: &'a Gateway<'a>,
    /// How many statements had been run when the last row was written.
    recorded: usize,
    /// Whether an earlier run went on to changes that the file now lacks.
    has_later_rows: bool,
    /// Whether an earlier run has noted that it ran all the statements after those.
    has_ended: bool,
    /// Added to a statement's number in its row, so that rows stay in order when a read before them is deleted.
    shift: i64,
}

/// A row of the table.
struct Row {
    statement: i64,
    checksum: String,
    /// Missing, as the fingerprints are, if release 0.2 wrote it.
    effect: Option<String>,
    fingerprints: Vec<i64>,
    is_done: bool,
}

/// The SQL for the row of one change.
pub struct Record {
    values: String,
    condition: String,
}

impl Record {
    pub fn insert(&self, is_done: bool) -> String {
        let columns = "file, statement, checksum, effect, fingerprints, is_done";
        format!("INSERT INTO {TABLE} ({columns}) VALUES ({}, {is_done})", self.values)
    }

    /// Settles a row that was inserted as not done.
    pub fn settle(&self, took_effect: bool) -> String {
        settle(&self.condition, took_effect)
    }
}

/// The statements that lie between one of `ends` and the next.
fn parts_of(ends: &[usize]) -> impl Iterator<Item = Range<usize>> {
    [0].iter().chain(ends).zip(ends).map(|(&start, &end)| start..end)
}

fn condition(key: &str, statement: i64) -> String {
    format!("file = {} AND statement = {statement}", escape_literal(key))
}

fn settle(condition: &str, took_effect: bool) -> String {
    match took_effect {
        true => format!("UPDATE {TABLE} SET is_done = true WHERE {condition}"),
        false => format!("DELETE FROM {TABLE} WHERE {condition}"),
    }
}

impl<'a> History<'a> {
    pub fn of(
        file: &Path,
        statements: &'a [Entry<'a>],
        is_new: bool,
        place: &'a dyn Fn(&Entry) -> String,
        gateway: &'a Gateway<'a>,
    ) -> Result<History<'a>> {
        let name_of =
            |path: &Path| path.file_name().unwrap_or_default().to_string_lossy().into_owned();
        let folder = std::path::absolute(file)?.parent().map(name_of).unwrap_or_default();
        let (name, checksums) = (name_of(file), Checksums::of(statements, folder));
        Ok(History {
            key: name.clone(),
            name,
            statements,
            checksums,
            is_new,
            place,
            gateway,
            recorded: 0,
            has_later_rows: false,
            has_ended: false,
            shift: 0,
        })
    }

    /// Waits for any other run of a file of this name to end.
    pub async fn take_turn(&self, client: &Client) -> Result<()> {
        let lock = format!(
            "SELECT pg_catalog.pg_try_advisory_lock('{}'::int8)",
            number_of(&[TABLE, &self.name])
        );
        let mut is_announced = false;
        // A wait at the worker would be subject to the role's timeouts.
        while !client.query_typed(&lock, &[]).await.map_err(explain)?.iter().any(|row| row.get(0)) {
            if !std::mem::replace(&mut is_announced, true) {
                out!("Waiting for another run of {}", self.name)?;
            }
            tokio::time::sleep(POLL).await;
        }
        Ok(())
    }

    /// How many of the statements have been run. Fails if that is in doubt, unless the file is new by its user's word.
    pub async fn resume(&mut self, client: &Client) -> Result<usize> {
        let (is_new, place) = (self.is_new, self.place);
        let unusable = || format!("cannot use {TABLE}. With --no-history it is not needed");
        let files = self.files(client).await.map_err(explain).with_context(unusable)?;
        let mut matches = Vec::new();
        for (key, rows) in &files {
            matches.push((key, rows, self.without_added_changes(rows, self.ends_of(rows)).await?));
        }
        let done_by = |ends: &[usize]| ends.last().copied().unwrap_or(0);
        let next_change =
            |done: usize| self.statements[done..].iter().find(|it| it.kind == Kind::Change);
        // An older, shorter version of a file has nothing left to do.
        let fitting = matches.iter().filter(|(_, rows, ends)| {
            ends.len() == rows.len() || !ends.is_empty() && next_change(done_by(ends)).is_none()
        });
        let fitting = fitting.max_by_key(|(.., ends)| done_by(ends));
        let furthest = matches.iter().map(|(.., ends)| done_by(ends)).max().unwrap_or(0);
        if let Some((key, rows, ends)) =
            fitting.filter(|(.., ends)| is_new || done_by(ends) == furthest)
        {
            if let Some((row, end)) = rows.iter().zip(ends).find(|(row, _)| !row.is_done) {
                let condition = condition(key, row.statement);
                bail!(
                    "{}: an earlier run began this change, and never learned how it ended. Once it is in neither \
                     pg_stat_activity nor weir_migrations, see whether it took effect.\nIf so:  {};\nIf not: {};",
                    place(&self.statements[end - 1]),
                    settle(&condition, true),
                    settle(&condition, false),
                );
            }
            (self.key, self.shift) =
                ((*key).clone(), rows[ends.len() - 1].statement - done_by(ends) as i64);
            (self.recorded, self.has_later_rows) = (done_by(ends), ends.len() < rows.len());
            let ending = self.checksums.ending(self.recorded);
            self.has_ended = rows[ends.len() - 1].fingerprints.contains(&ending);
            self.complete(client, rows, ends).await.map_err(explain).with_context(unusable)?;
            self.accept_added(client, rows, ends).await.map_err(explain).with_context(unusable)?;
            return Ok(done_by(ends));
        }
        if !is_new {
            let place = place(next_change(furthest).unwrap_or(&self.statements[0]));
            ensure!(furthest == 0, "{place}: {EDITED}");
            self.check_is_new(files.values().flatten()).context(place)?;
        }
        let keys = std::iter::once(self.name.clone())
            .chain((2..).map(|nth| format!("{}/{nth}", self.name)));
        self.key = { keys }.find(|key| !files.contains_key(key)).expect("there is no end of them");
        Ok(0)
    }

    /// How many statements had been run when the last row was written.
    pub fn recorded(&self) -> usize {
        self.recorded
    }

    /// Whether an earlier run has [noted](Self::note_end) the end of this very file.
    pub fn has_ended(&self) -> bool {
        self.has_ended
    }

    /// Adds to the last row that the statements after it, which have no rows of their own, have run too.
    pub async fn note_end(&self, client: &Client) -> Result<(), Error> {
        let ending = self.checksums.ending(self.recorded);
        let condition = condition(&self.key, self.recorded as i64 + self.shift);
        let update = format!(
            "UPDATE {TABLE} SET fingerprints = pg_catalog.array_append(fingerprints, '{ending}'::int8) WHERE {condition}"
        );
        client.batch_execute(&update).await
    }

    /// Fails if a hidden change after those that have been run would take the place of another.
    pub fn check_is_at_end(&self) -> Result<()> {
        ensure!(!self.has_later_rows, EDITED);
        Ok(())
    }

    /// Fails if the file may be an edited copy of one that left these `rows`.
    fn check_is_new<'r>(&self, rows: impl Iterator<Item = &'r Row>) -> Result<()> {
        let own = self.checksums.fingerprints(0..self.statements.len(), false);
        for row in rows {
            let doubt = match row.effect {
                None => {
                    "by release 0.2, which recorded too little to tell whether this is an edited copy"
                }
                Some(_) if row.fingerprints.iter().any(|it| own.contains(it)) => {
                    "and this looks like an edited copy"
                }
                Some(_) => continue,
            };
            bail!(
                "another {} has been run, {doubt}. If it is, undo the edit. If all of it is to be run, rename it or say --new",
                self.name
            );
        }
        Ok(())
    }

    /// For each of the first `rows` that are of this file, how many statements had been run when it was written.
    fn ends_of(&self, rows: &[Row]) -> Vec<usize> {
        let mut end = 0;
        let find = |row: &Row| {
            end = (end + 1..=self.statements.len()).find(|&end| match &row.effect {
                Some(effect) => self.checksums.effect[end] == *effect,
                None => self.checksums.exact[end] == row.checksum,
            })?;
            Some(end)
        };
        rows.iter().map_while(find).collect()
    }

    /// The queries in the `part` of `row` that its run did not have, with their fingerprints.
    fn added_queries(&self, row: &Row, part: Range<usize>) -> impl Iterator<Item = (usize, i64)> {
        let is_edited = row.checksum != self.checksums.exact[part.end];
        self.checksums
            .queries(part)
            .filter(move |(_, it)| is_edited && !row.fingerprints.contains(it))
    }

    /// Notes the queries that have passed their trial. The rest of the file may drop what they read.
    async fn accept_added(
        &self,
        client: &Client,
        rows: &[Row],
        ends: &[usize],
    ) -> Result<(), Error> {
        for (row, part) in rows.iter().zip(parts_of(ends)) {
            let added = Vec::from_iter(self.added_queries(row, part).map(|(_, it)| it));
            if !added.is_empty() {
                let all = Vec::from_iter(row.fingerprints.iter().chain(&added).map(i64::to_string))
                    .join(",");
                let condition = condition(&self.key, row.statement);
                let update =
                    format!("UPDATE {TABLE} SET fingerprints = '{{{all}}}' WHERE {condition}");
                client.batch_execute(&update).await?;
            }
        }
        Ok(())
    }

    /// Those of the `ends` of `rows` that come before any hidden change which their run did not have.
    async fn without_added_changes(
        &self,
        rows: &[Row],
        mut ends: Vec<usize>,
    ) -> Result<Vec<usize>> {
        let mut added = Vec::new();
        for (row, part) in rows.iter().zip(parts_of(&ends)) {
            added.extend(self.added_queries(row, part).map(|(at, _)| at));
        }
        let change = trial::first_change(self.gateway, self.statements, &added, self.place).await?;
        ends.retain(|&end| change.is_none_or(|at| end <= at));
        Ok(ends)
    }

    /// Gives the rows of release 0.2 what they lack, now that their file is known.
    async fn complete(&self, client: &Client, rows: &[Row], ends: &[usize]) -> Result<(), Error> {
        for (row, part) in rows.iter().zip(parts_of(ends)).filter(|(row, _)| row.effect.is_none()) {
            let (values, condition) =
                (self.later_values(part.start, part), condition(&self.key, row.statement));
            client
                .batch_execute(&format!(
                    "UPDATE {TABLE} SET (effect, fingerprints) = ({values}) WHERE {condition}"
                ))
                .await?;
        }
        Ok(())
    }

    /// The rows of each file of this name, in order.
    async fn files(&self, client: &Client) -> Result<BTreeMap<String, Vec<Row>>, Error> {
        // A locking read sees every write that has been acknowledged, on any worker.
        let query = format!(
            "SELECT file, statement, checksum, effect, fingerprints, is_done FROM {TABLE}
             WHERE pg_catalog.split_part(file, '/', 1) = {} ORDER BY statement FOR SHARE",
            escape_literal(&self.name)
        );
        let mut outcome = client.query_typed(&query, &[]).await;
        let create = format!(
            "CREATE TABLE IF NOT EXISTS {TABLE} ({FIRST_COLUMNS}, {})",
            LATER_COLUMNS.join(", ")
        );
        let extend = format!(
            "ALTER TABLE {TABLE} {}",
            LATER_COLUMNS.map(|it| format!("ADD IF NOT EXISTS {it}")).join(", ")
        );
        for (code, remedy) in
            [(SqlState::UNDEFINED_TABLE, create), (SqlState::UNDEFINED_COLUMN, extend)]
        {
            if outcome.as_ref().is_err_and(|error| error.code() == Some(&code)) {
                client.batch_execute(&remedy).await?;
                outcome = client.query_typed(&query, &[]).await;
            }
        }
        let mut files = BTreeMap::<_, Vec<_>>::new();
        for row in outcome? {
            files.entry(row.try_get("file")?).or_default().push(Row {
                statement: row.try_get("statement")?,
                checksum: row.try_get("checksum")?,
                effect: row.try_get("effect")?,
                fingerprints: row.try_get::<_, Option<_>>("fingerprints")?.unwrap_or_default(),
                is_done: row.try_get("is_done")?,
            });
        }
        Ok(files)
    }

    /// The queries from the index `since` on have run too, and have no row.
    fn later_values(&self, since: usize, part: Range<usize>) -> String {
        let effect = &self.checksums.effect[part.end];
        let queries = self.checksums.queries(since..part.end).take(MAX_FINGERPRINTED);
        let all = self.checksums.fingerprints(part, true).into_iter().chain(queries.map(|it| it.1));
        let fingerprints = Vec::from_iter(all.map(|it| it.to_string()));
        format!("'{effect}', '{{{}}}'", fingerprints.join(","))
    }

    /// The row of the transaction that has this `part` of the statements.
    pub fn record(&mut self, part: Range<usize>) -> Record {
        let since = std::mem::replace(&mut self.recorded, part.end);
        let (statement, checksum) = (part.end as i64 + self.shift, &self.checksums.exact[part.end]);
        let values = format!(
            "{}, {statement}, '{checksum}', {}",
            escape_literal(&self.key),
            self.later_values(since, part)
        );
        Record { values, condition: condition(&self.key, statement) }
    }
}
