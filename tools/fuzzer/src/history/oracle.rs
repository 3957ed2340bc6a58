//! PostgreSQL, running recorded transactions one at a time, and the comparison of its replies with Weir's.

use std::collections::BTreeMap;

use anyhow::{Result, bail};
use itertools::Itertools;

use weir_harness::Postgres;

use super::audit::IN_POSTGRES;
use super::connection::Connection;
use super::record::{Transaction, is_refused};
use super::reply::{Reply, show};
use super::script::{BATCH, Kind, SESSIONS, is_load};
use super::session::{Exchange, Status};
use crate::pair::Row;

/// Does to deferred constraints what `COMMIT` would, and leaves the choice to roll back.
const AS_IF_COMMIT: &str = "SET CONSTRAINTS ALL IMMEDIATE";
/// Stands in for a statement that failed for a reason which PostgreSQL cannot repeat.
const FAIL: &str = "SELECT 1 / 0";
/// What the oracle gives for a statement that needs a lock which another session has.
pub const WOULD_WAIT: &str = "55P03";
/// Goes before a statement that is to wait in earnest.
const BE_PATIENT: &str = "SET LOCAL lock_timeout = 0";
/// Every history makes and drops tables, which would otherwise bloat the catalog.
const VACUUM_EVERY_RESETS: usize = 20;

pub struct Oracle {
    /// For whole transactions.
    client: Connection,
    /// For the statements of each session's transactions at `READ COMMITTED`.
    sessions: Vec<Connection>,
    /// The sessions whose statements have been [left waiting](Self::leave_waiting).
    waiting: BTreeMap<usize, Waiting>,
    resets: usize,
    _server: Postgres,
}

struct Waiting {
    pid: String,
    /// It has one once it has got its locks.
    reply: Option<Reply>,
}

/// The first statement of a transaction to which PostgreSQL replied otherwise.
#[derive(Clone)]
pub struct Mismatch {
    pub at: usize,
    pub theirs: Reply,
}

impl Oracle {
    pub fn start() -> Result<Oracle> {
        // One statement runs at a time, so a wait would never end. Autovacuum would take locks of its own.
        let settings =
            ["fsync=off", "jit=off", "autovacuum=off", "lock_timeout=5", "log_min_messages=fatal"];
        let server = Postgres::start_with(&[&settings[..], &["max_wal_size=64MB"]].concat(), None)?;
        let mut client = Connection::open(server.sql(), "weir")?;
        client.must(include_str!("oracle.sql"))?;
        let sessions =
            SESSIONS.iter().map(|_| Connection::open(server.sql(), "weir")).try_collect()?;
        Ok(Oracle { client, sessions, waiting: BTreeMap::new(), resets: 0, _server: server })
    }

    /// Rolls back the transaction of each session but `kept`, so that their locks are gone.
    pub fn roll_back_all_but(&mut self, kept: Option<usize>) -> Result<()> {
        self.settle()?;
        for (session, Waiting { pid, reply }) in std::mem::take(&mut self.waiting) {
            if reply.is_none() {
                self.client.must(&format!("SELECT pg_cancel_backend({pid})"))?;
                self.sessions[session].last_reply("")?;
            }
        }
        for (_, session) in self.sessions.iter_mut().enumerate().filter(|it| Some(it.0) != kept) {
            session.must("ROLLBACK")?;
        }
        Ok(())
    }

    pub fn reset(&mut self) -> Result<()> {
        self.roll_back_all_but(None)?;
        self.resets += 1;
        if self.resets.is_multiple_of(VACUUM_EVERY_RESETS) {
            self.client.must("VACUUM")?;
        }
        self.client.must(
            "DROP SCHEMA public CASCADE; CREATE SCHEMA public; GRANT USAGE ON SCHEMA public TO PUBLIC; \
             DROP ROLE IF EXISTS other",
        ).map(drop)
    }

    pub fn begin(&mut self) -> Result<()> {
        self.client.must("BEGIN").map(drop)
    }

    pub fn end(&mut self, commits: bool) -> Result<()> {
        self.client.must(if commits { "COMMIT" } else { "ROLLBACK" }).map(drop)
    }

    /// A text that changes with any row or definition. There is none while a session has a table to itself.
    pub fn digest(&mut self) -> Result<Option<String>> {
        self.client.must("RESET SESSION AUTHORIZATION")?;
        match self.client.simple("SELECT oracle.digest()")? {
            Reply::Done { rows, .. } => Ok(Some(show(&rows[0]))),
            failed if failed.code() == Some(WOULD_WAIT) => Ok(None),
            failed => bail!("no digest: {failed}"),
        }
    }

    /// Takes the role `guest` for the rest of the transaction.
    pub fn become_guest(&mut self) -> Result<()> {
        self.client.must("SET LOCAL SESSION AUTHORIZATION guest").map(drop)
    }

    pub fn ask(&mut self, sql: &str) -> Result<Reply> {
        translated(&mut self.client, sql)
    }

    /// Starts the statement `at` of a transaction at `READ COMMITTED` if it has to wait for a lock here, and says whether
    /// it has. It reads its rows now, and goes on when the holder ends. A later [`step`](Self::step) takes its reply.
    pub fn leave_waiting(&mut self, transaction: &Transaction, at: usize) -> Result<bool> {
        let session = &mut self.sessions[transaction.session];
        let sql = translate(&transaction.statements[at].sql);
        let (begin, undo) = match transaction.is_block() {
            true => ("SAVEPOINT trial", "ROLLBACK TO trial; RELEASE trial"),
            false => ("BEGIN", "ROLLBACK"),
        };
        if session.simple(begin)?.code().is_some() {
            return Ok(false);
        }
        let would_wait = session.simple(&sql)?.code() == Some(WOULD_WAIT);
        session.must(undo)?;
        if would_wait {
            let pid = show(&session.must("SELECT pg_backend_pid()")?.rows()[0]);
            session.send(&format!("{BE_PATIENT}; {sql}"))?;
            self.waiting.insert(transaction.session, Waiting { pid, reply: None });
        }
        Ok(would_wait)
    }

    /// Whether a statement of `session` has been left waiting, and its reply has not been taken.
    pub fn has_left_waiting(&self, session: usize) -> bool {
        self.waiting.contains_key(&session)
    }

    /// Returns once each statement that was left waiting has its reply, or waits still.
    pub fn settle(&mut self) -> Result<()> {
        let mut is_settled = false;
        while !std::mem::replace(&mut is_settled, true) {
            for (&session, Waiting { pid, reply }) in &mut self.waiting {
                if reply.is_some() {
                    continue;
                }
                let mut is = |condition: &str| {
                    let query =
                        format!("SELECT 1 FROM pg_stat_activity WHERE pid = {pid} AND {condition}");
                    self.client.must(&query).map(|it| !it.rows().is_empty())
                };
                if is(&format!("state <> 'active' AND query LIKE '{BE_PATIENT}%'"))? {
                    // If it has failed, it has freed locks.
                    (*reply, is_settled) = (Some(self.sessions[session].last_reply("")?), false);
                } else {
                    is_settled &= is("pg_blocking_pids(pid) <> '{}'")?;
                }
            }
        }
        Ok(())
    }

    /// Runs the statement `at` of a transaction at `READ COMMITTED`, and undoes it if its reply differs.
    pub fn step(&mut self, transaction: &Transaction, at: usize) -> Result<Option<Mismatch>> {
        let (session, ours) =
            (&mut self.sessions[transaction.session], &transaction.statements[at]);
        if let Some(Waiting { reply, .. }) = self.waiting.get(&transaction.session) {
            let waits = || Reply::Failed { code: WOULD_WAIT.into(), message: "it waits".into() };
            let theirs = reply.clone().unwrap_or_else(waits);
            if !agree(ours, &theirs) {
                return Ok(Some(Mismatch { at, theirs }));
            }
            self.waiting.remove(&transaction.session);
            return session.must("RESET lock_timeout").map(|_| None);
        }
        let has_failed = ours.reply.code().is_some();
        let trial = match ours.kind() {
            _ if is_refused(ours) || ours.reply.code() == Some("25P02") => None,
            Kind::Commit => (transaction.is_committed || has_failed).then_some(AS_IF_COMMIT),
            Kind::Begin | Kind::Rollback | Kind::Savepoint | Kind::RollbackTo | Kind::Release => {
                let theirs = session.simple(&ours.sql)?;
                return Ok((!agree(ours, &theirs)).then_some(Mismatch { at, theirs }));
            }
            _ => Some(ours.sql.as_str()),
        };
        if let Some(sql) = trial {
            let theirs = session.simple("SAVEPOINT trial")?;
            if theirs.code().is_some() {
                return Ok((!agree(ours, &theirs)).then_some(Mismatch { at, theirs }));
            }
            let theirs = translated(session, sql)?;
            if has_failed || !agree(ours, &theirs) {
                session.must("ROLLBACK TO trial")?;
            }
            session.must("RELEASE trial")?;
            if !agree(ours, &theirs) {
                return Ok(Some(Mismatch { at, theirs }));
            }
        }
        self.end_step(transaction, at).map(|()| None)
    }

    /// Leaves the session as that statement has left Weir's: it may have failed its block, or ended it.
    pub fn end_step(&mut self, transaction: &Transaction, at: usize) -> Result<()> {
        let (session, ours) =
            (&mut self.sessions[transaction.session], &transaction.statements[at]);
        if ours.reply.code().is_some() {
            session.simple(FAIL)?;
        }
        if ours.kind() == Kind::Commit {
            session.must("COMMIT")?;
        }
        Ok(())
    }

    /// Runs the first `length` statements of `transaction`, until `accepts` rejects a reply. Those
    /// that `is_skipped` just fail. The caller begins and ends PostgreSQL's transaction.
    pub fn run(
        &mut self,
        transaction: &Transaction,
        length: usize,
        is_skipped: impl Fn(usize) -> bool,
        accepts: impl Fn(&Exchange, &Reply) -> bool,
    ) -> Result<Option<Mismatch>> {
        let (mut status, mut resume_at) = (Status::Idle, 0);
        for (at, ours) in transaction.statements[..length].iter().enumerate() {
            let was = status;
            status = status.after(ours);
            // A staged `COPY` is the last statement of its block, and checks deferred keys itself.
            let is_failed_copy =
                is_load(&ours.sql) && matches!(ours.reply.code(), Some("23503" | "23505"));
            let theirs = match (was, ours.kind()) {
                _ if at < resume_at => continue,
                _ if is_skipped(at) => {
                    self.client.simple(FAIL)?;
                    continue;
                }
                (_, Kind::Begin | Kind::Rollback) | (Status::Failed, Kind::Commit) => continue,
                (_, Kind::Commit) => self.client.simple(AS_IF_COMMIT)?,
                // Outside a block these can only fail, and a shortened script may have them there.
                (
                    Status::Idle,
                    Kind::Savepoint | Kind::RollbackTo | Kind::Release | Kind::Other,
                ) => continue,
                (_, Kind::Write | Kind::Ddl) if was == Status::Idle || is_failed_copy => {
                    let reply = self.ask(&ours.sql)?;
                    let commit = self.client.simple(AS_IF_COMMIT)?;
                    if reply.code().is_none() && commit.code().is_some() { commit } else { reply }
                }
                _ => self.ask(&ours.sql)?,
            };
            if is_left_to_commit(ours, &theirs)
                && let Some(undone) = transaction.undoing(at).filter(|&undone| undone < length)
            {
                // PostgreSQL has failed, so nothing can be compared until the constraint is gone again.
                resume_at = undone;
            } else if !accepts(ours, &theirs) {
                return Ok(Some(Mismatch { at, theirs }));
            }
        }
        Ok(None)
    }
}

fn translated(client: &mut Connection, sql: &str) -> Result<Reply> {
    let mut replies = Vec::new();
    for statement in sql.split(BATCH) {
        let reply = client.simple(&translate(statement))?;
        if reply.code().is_some() || !sql.contains(BATCH) {
            return Ok(reply);
        }
        replies.push(reply);
    }
    Ok(Reply::of_batch(sql, replies))
}

/// Whether `sql` makes a change that PostgreSQL would refuse if a view were above it.
pub fn changes_beneath_views(sql: &str) -> bool {
    sql.starts_with("CREATE OR REPLACE")
        || (sql.starts_with("ALTER TABLE") && sql.contains(" TYPE "))
}

/// The statement that has the same effect in PostgreSQL, where every view is a plain one.
fn translate(sql: &str) -> String {
    let words = sql.split(' ').collect_vec();
    let query = || sql.split_once(" AS ").expect("a view has a query").1;
    // A plain view has no key, so the key's columns are looked for in the view once it is made.
    let key = sql.split_once("(key = '").and_then(|(_, rest)| rest.split_once('\''));
    let find_key = |name| key.map(|(key, _)| format!("; SELECT {key} FROM {name} LIMIT 0"));
    match words[..] {
        _ if let Some((_, instead)) = sql.split_once(IN_POSTGRES) => instead.to_owned(),
        _ if let Some((all, _)) = any_rows_of(sql) => all.to_owned(),
        ["CREATE", "MATERIALIZED", "VIEW", name, ..] => {
            format!("CREATE VIEW {name} AS {}{}", query(), find_key(name).unwrap_or_default())
        }
        ["CREATE", "OR", "REPLACE", "MATERIALIZED", "VIEW", name, ..] => {
            let find_key = find_key(name).unwrap_or_default();
            format!("SELECT oracle.beneath_views($${}$$, '{name}'){find_key}", query())
        }
        ["ALTER", "TABLE", ..] if changes_beneath_views(sql) => {
            format!("SELECT oracle.beneath_views($${sql}$$, NULL)")
        }
        ["CREATE", "INDEX", "IF", "NOT", "EXISTS", _, "ON", view, column]
            if view.starts_with('m') =>
        {
            format!("SELECT {column} FROM {view} LIMIT 0")
        }
        // In Weir a role's grants go with it.
        ["DROP", "ROLE", role] => format!("DROP OWNED BY {role}; {sql}"),
        _ => sql.replace("MATERIALIZED VIEW", "VIEW"),
    }
}

/// For a `LIMIT` without an order, which any rows satisfy: the query without it, and the limit.
fn any_rows_of(sql: &str) -> Option<(&str, usize)> {
    let (all, limit) = sql.rsplit_once(" LIMIT ")?;
    (Kind::of(sql) == Kind::Read && !all.contains("ORDER BY")).then_some((all, limit.parse().ok()?))
}

/// Whether PostgreSQL's reply is as good as Weir's.
pub fn agree(ours: &Exchange, theirs: &Reply) -> bool {
    match (&ours.reply, theirs) {
        (Reply::Failed { code, .. }, Reply::Failed { code: other, .. }) => {
            same_error(&ours.sql, code, other)
        }
        (Reply::Done { .. }, Reply::Done { .. })
            if ours.kind() == Kind::Ddl && !ours.sql.contains(BATCH) =>
        {
            true
        }
        (Reply::Done { columns, count, .. }, Reply::Done { columns: names, count: all, .. }) => {
            let limit = any_rows_of(&ours.sql).map_or(u64::MAX, |(_, limit)| limit as u64);
            columns == names
                && *count == limit.min(*all)
                && extra_rows(&ours.reply, theirs).is_empty()
        }
        _ => false,
    }
}

/// Whether Weir accepted a constraint that the rows break. It may do so if it then refuses to commit.
pub fn is_left_to_commit(ours: &Exchange, theirs: &Reply) -> bool {
    let breaks_rows = theirs.code().is_some_and(|code| same_error("", "23000", code));
    ours.kind() == Kind::Ddl && ours.reply.code().is_none() && breaks_rows
}

/// Only an `INSERT` of one row is sure to meet its errors in one order.
pub fn same_error(sql: &str, ours: &str, theirs: &str) -> bool {
    let is_about_rows = |code: &str| matches!(&code[..2], "21" | "22" | "23");
    let is_one_row = sql.starts_with("INSERT")
        && sql.contains(" VALUES ")
        && !sql.contains("), (")
        && !sql.contains(BATCH);
    // PostgreSQL converts constants before it looks at privileges or for the index of `ON CONFLICT`.
    let has_two_faults = matches!(ours, "42501" | "42P10") && theirs.starts_with("22");
    // Either may be the first to notice that the name of a faulty definition is taken.
    let has_two_faults = has_two_faults
        || matches!(
            (ours, theirs),
            ("42P07" | "42710", "42703" | "42P01") | ("42703", "42P07" | "42710")
        );
    // Weir makes all the changes of one statement before it looks at rows.
    let has_several = |sql: &str| sql.starts_with("ALTER") && sql.contains(", A");
    let has_two_faults = has_two_faults
        || (has_several(sql) && ours.starts_with("42"))
        || (sql.split(BATCH).any(has_several) && (ours, theirs) == ("42710", "23505"));
    ours == theirs
        || has_two_faults
        || (!is_one_row && is_about_rows(ours) && is_about_rows(theirs))
}

/// The rows that `reply` has more often than `other`, as text.
pub fn extra_rows(reply: &Reply, other: &Reply) -> Vec<String> {
    let others = other.comparable_rows();
    let mut others = others.iter().peekable();
    let is_extra = |row: &&Row| {
        while others.next_if(|other| other < row).is_some() {}
        others.next_if(|other| other == row).is_none()
    };
    reply.comparable_rows().iter().filter(is_extra).map(show).collect()
}
