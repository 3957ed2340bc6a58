//! The steps of a history, and their text, which can be read back.
//!
//! ```text
//! hold                             -- backfills crawl from here on
//! a: CREATE INDEX x0 ON t0 (i1)    -- stays pending, and the next step is taken meanwhile
//! b& DELETE FROM t0                -- the next step is taken at once, to race with this one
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

#[derive(Clone, Debug, PartialEq)]
pub enum Step {
    /// A statement. The rows of a `COPY` follow it in a comment, as CSV with `;` between lines.
    Send { session: usize, sql: String, races: bool },
    /// Slows backfills to a row a second, which keeps any migration with a new index pending.
    Hold,
    /// Lifts that limit, and waits for the statements that are running.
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
    Read,
    Write,
    Ddl,
    Other,
}

impl Kind {
    /// A batch, which is several statements in one message, counts as DDL if it has any.
    pub fn of(sql: &str) -> Kind {
        let mut kinds = sql.split(BATCH).map(Kind::of_one);
        kinds.clone().find(|&kind| kind == Kind::Ddl).or(kinds.next()).unwrap_or(Kind::Other)
    }

    fn of_one(sql: &str) -> Kind {
        match sql.split(' ').next().unwrap_or_default() {
            "BEGIN" => Kind::Begin,
            "COMMIT" => Kind::Commit,
            "ROLLBACK" if sql == "ROLLBACK" => Kind::Rollback,
            "ROLLBACK" => Kind::RollbackTo,
            "SAVEPOINT" => Kind::Savepoint,
            "SELECT" => Kind::Read,
            "INSERT" | "UPDATE" | "DELETE" | "WITH" | "COPY" | "TRUNCATE" => Kind::Write,
            "CREATE" | "ALTER" | "DROP" | "GRANT" | "REVOKE" | "COMMENT" => Kind::Ddl,
            _ => Kind::Other,
        }
    }
}

impl fmt::Display for Step {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Step::Send { session, sql, races } => {
                write!(f, "{}{} {sql}", SESSIONS[*session], if *races { '&' } else { ':' })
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
                Step::Send { session: session(name)?, sql: sql.into(), races: name.ends_with('&') }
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
