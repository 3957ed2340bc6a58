//! Gives each statement to Weir and to PostgreSQL, and records where they differ.

use postgres::{Client, SimpleQueryMessage};
use weir_harness::Postgres;

use crate::database::{Database, Outcome};

pub struct Pair {
    pub weir: Database,
    client: Client,
    _server: Postgres,
    differences: Vec<String>,
    /// Whether rows must come in PostgreSQL's order even where the statement asks for none.
    pub always_ordered: bool,
}

impl Pair {
    pub fn start() -> Pair {
        let server = Postgres::start_with(&["fsync=off", "jit=off"], None).unwrap();
        let client = server.connect().unwrap();
        Pair {
            weir: Database::default(),
            client,
            _server: server,
            differences: Vec::new(),
            always_ordered: false,
        }
    }

    /// Compares the types, names and rows, or else the error's code and message. Returns the number
    /// of rows, if PostgreSQL accepted the statement.
    pub fn compare(&mut self, sql: &str) -> Option<usize> {
        let ours = self.weir.run(sql).map_err(|error| error.to_string());
        let ordered = self.always_ordered || matches!(ours, Ok((_, true)));
        let mut ours = ours.map(|(outcome, _)| outcome);
        let mut theirs = self.ask(sql).map_err(|error| {
            let error = error.as_db_error().expect("PostgreSQL is reachable");
            format!("{}: {}", error.code().code(), error.message())
        });
        for outcome in [&mut ours, &mut theirs].into_iter().flatten() {
            if !ordered {
                outcome.rows.sort();
            }
            if sql.starts_with("CREATE MATERIALIZED") {
                outcome.count = 0;
            }
        }
        if ours != theirs {
            self.differences
                .push(format!("{sql}\n  Weir:       {ours:?}\n  PostgreSQL: {theirs:?}"));
        }
        theirs.ok().map(|outcome| outcome.rows.len())
    }

    /// What PostgreSQL alone makes of a statement.
    pub fn ask(&mut self, sql: &str) -> Result<Outcome, postgres::Error> {
        let statement = self.client.prepare(sql)?;
        let mut outcome = Outcome {
            params: statement.params().iter().map(|ty| ty.oid()).collect(),
            columns: statement
                .columns()
                .iter()
                .map(|c| (c.name().into(), c.type_().oid()))
                .collect(),
            ..Outcome::default()
        };
        if !outcome.params.is_empty() {
            return Ok(outcome);
        }
        for message in self.client.simple_query(sql)? {
            match message {
                SimpleQueryMessage::Row(row) => {
                    outcome.rows.push((0..row.len()).map(|i| row.get(i).map(Into::into)).collect());
                }
                SimpleQueryMessage::CommandComplete(count) => outcome.count = count,
                _ => {}
            }
        }
        Ok(outcome)
    }

    pub fn assert_agreement(self) {
        let count = self.differences.len();
        assert!(count == 0, "{count} differences:\n\n{}", self.differences.join("\n\n"));
    }
}
