//! The steps of a history, and their text, which can be read back.
//!
//! ```text
//! hold                             -- backfills crawl from here on
//! a: CREATE INDEX x0 ON t0 (i1)    -- stays pending, and the next step is taken meanwhile
//! b& DELETE FROM t0                -- the next step is taken at once, to race with this one
//! c: [prepared] SELECT * FROM t0   -- is sent in that manner, and not as a simple query
//! audit on 2
//! release
//! ```

use std::fmt;
use std::str::FromStr;

use anyhow::{Context, Error, Result};

/// The name of each session in a script.
pub const SESSIONS: [char; 5] = ['a', 'b', 'c', 'd', 'g'];
/// The session whose role is `guest`. The others are superusers.
pub const GUEST: usize = 4;

/// What stands between the statements of a batch.
pub const BATCH: &str = "; ";

/// The two ways to ask for `READ COMMITTED`.
pub const BEGIN_READ_COMMITTED: &str = "BEGIN ISOLATION LEVEL READ COMMITTED";
pub const SET_READ_COMMITTED: &str = "SET default_transaction_isolation = 'read committed'";

/// How a statement is sent. That must not change its reply.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Manner {
    Simple,
    /// Parsed, bound and run in one go, with parameters. A batch is a pipeline with one Sync.
    Extended,
    /// The same, but the statement has a name, and is parsed and described only the first time.
    Prepared,
    /// Its rows are fetched a few at a time. A cursor is a named portal.
    Portal,
}

/// What stands before a statement in a script.
const MANNERS: [(Manner, &str); 4] = [
    (Manner::Extended, "[extended] "),
    (Manner::Prepared, "[prepared] "),
    (Manner::Portal, "[portal] "),
    (Manner::Simple, ""),
];

impl fmt::Display for Manner {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(MANNERS.iter().find(|(manner, _)| manner == self).expect("each has one").1)
    }
}

/// Whether `sql` is a `COPY FROM`.
pub fn is_load(sql: &str) -> bool {
    sql.starts_with("COPY") && !sql.contains(" TO STDOUT")
}

/// The clauses by which a query locks its rows.
pub const STRENGTHS: [&str; 4] = ["FOR UPDATE", "FOR NO KEY UPDATE", "FOR SHARE", "FOR KEY SHARE"];

/// Whether `sql` may lock rows.
pub fn locks_rows(sql: &str) -> bool {
    sql.split(BATCH).any(|one| Kind::of(one) == Kind::Write)
        || STRENGTHS.iter().any(|it| sql.contains(it))
}

#[derive(Clone, Debug, PartialEq)]
pub enum Step {
    /// A statement. The rows of a `COPY` follow it in a comment, as CSV with `;` between lines.
    Send { session: usize, sql: String, manner: Manner, races: bool },
    /// Slows backfills to a row a second, which keeps any migration with a new index pending.
    Hold,
    /// Lifts that limit, and waits until each running statement has ended or waits for a lock.
    Release,
    /// Cancels the oldest pending migration.
    Cancel,
    /// Sends a cancel request for what a session is running.
    Interrupt { session: usize },
    /// Reads everything through one worker.
    Audit { worker: usize },
}

/// The steps of a history, from an empty database.
#[derive(Clone, Debug, Default)]
pub struct Script {
    pub(super) steps: Vec<Step>,
}

/// What a statement does, as far as its first words tell.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    Begin,
    Commit,
    Rollback,
    Savepoint,
    RollbackTo,
    Release,
    Read,
    Write,
    Ddl,
    Other,
}

impl Kind {
    /// A batch, which is several statements in one message, counts as DDL if it has any, or else as a write.
    pub fn of(sql: &str) -> Kind {
        let has = |kind: &Kind| sql.split(BATCH).any(|one| Kind::of_one(one) == *kind);
        [Kind::Ddl, Kind::Write].into_iter().find(has).unwrap_or_else(|| Kind::of_one(sql))
    }

    fn of_one(sql: &str) -> Kind {
        match sql.split(' ').next().unwrap_or_default() {
            "BEGIN" => Kind::Begin,
            "COMMIT" => Kind::Commit,
            "ROLLBACK" if sql == "ROLLBACK" => Kind::Rollback,
            "ROLLBACK" => Kind::RollbackTo,
            "SAVEPOINT" => Kind::Savepoint,
            "RELEASE" => Kind::Release,
            "SELECT" | "DECLARE" | "FETCH" => Kind::Read,
            "COPY" if !is_load(sql) => Kind::Read,
            "INSERT" | "UPDATE" | "DELETE" | "MERGE" | "WITH" | "COPY" | "TRUNCATE" => Kind::Write,
            "CREATE" | "ALTER" | "DROP" | "GRANT" | "REVOKE" | "COMMENT" => Kind::Ddl,
            _ => Kind::Other,
        }
    }
}

impl fmt::Display for Step {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Step::Send { session, sql, manner, races } => {
                write!(f, "{}{} {manner}{sql}", SESSIONS[*session], if *races { '&' } else { ':' })
            }
            Step::Hold => write!(f, "hold"),
            Step::Release => write!(f, "release"),
            Step::Cancel => write!(f, "cancel"),
            Step::Interrupt { session } => write!(f, "interrupt {}", SESSIONS[*session]),
            Step::Audit { worker } => write!(f, "audit on {worker}"),
        }
    }
}

impl FromStr for Step {
    type Err = Error;

    fn from_str(line: &str) -> Result<Step> {
        let session = |name: &str| {
            let found = SESSIONS.iter().position(|&letter| name.starts_with(letter));
            found.filter(|_| name.len() <= 2).with_context(|| format!("not a step: {line}"))
        };
        Ok(match line.split_once(' ').unwrap_or((line, "")) {
            ("hold", "") => Step::Hold,
            ("release", "") => Step::Release,
            ("cancel", "") => Step::Cancel,
            ("interrupt", name) => Step::Interrupt { session: session(name)? },
            ("audit", on) => Step::Audit { worker: on.trim_start_matches("on ").parse()? },
            (name, sql) => {
                let mut manners = MANNERS.iter();
                let found =
                    manners.find_map(|&(manner, tag)| Some((manner, sql.strip_prefix(tag)?)));
                let ((manner, sql), races) =
                    (found.expect("the last fits all"), name.ends_with('&'));
                Step::Send { session: session(name)?, sql: sql.into(), manner, races }
            }
        })
    }
}

impl fmt::Display for Script {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.steps.iter().try_for_each(|step| writeln!(f, "{step}"))
    }
}

impl FromStr for Script {
    type Err = Error;

    /// Skips empty lines and comments, so a whole report of a failure is a script.
    fn from_str(text: &str) -> Result<Script> {
        let lines = text.lines().map(str::trim);
        let lines = lines.filter(|line| !line.is_empty() && !line.starts_with("--"));
        Ok(Script { steps: lines.map(str::parse).collect::<Result<_>>()? })
    }
}
