//! `weir migrate`: runs a file of SQL a statement at a time, and shows how its migrations are doing.
//!
//! It is an ordinary client. It stops at the first error, and an interrupt cancels the statement.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use indicatif::{HumanCount, HumanDuration, MultiProgress, ProgressBar, ProgressStyle};
use tokio_postgres::error::SqlState;
use tokio_postgres::{Client, NoTls};

use crate::client::{Gateway, LOCAL_URL, explain};
use crate::output::out;

const POLL: Duration = Duration::from_millis(250);
const PROGRESS: &str = "SELECT id, objects, phase, rows_done, rows_expected, rows_per_second, \
                        seconds_left FROM pg_catalog.weir_migrations";
const HEADLINE_CHARS: usize = 70;

#[derive(clap::Args)]
pub struct Migrate {
    /// The statements. Those between BEGIN and COMMIT take effect together.
    #[arg(value_name = "FILE.sql")]
    file: PathBuf,
    /// Any worker.
    #[arg(long, default_value = LOCAL_URL)]
    url: String,
    /// An operator's folder from `weir certs`, for a cluster that demands certificates.
    #[arg(long, value_name = "DIR")]
    certs: Option<PathBuf>,
}

impl Migrate {
    pub async fn run(self) -> Result<()> {
        let file = self.file.display();
        let text =
            std::fs::read_to_string(&self.file).with_context(|| format!("cannot read {file}"))?;
        let statements =
            weir_sql::parse(&text).with_context(|| format!("nothing in {file} was run"))?;
        let gateway = Gateway::new(&self.url, self.certs.as_deref())?;
        let (client, watcher) = (gateway.connect().await?, gateway.connect().await?);
        let mut stop = std::pin::pin!(crate::stop_requested()?);
        for (number, statement) in (1..).zip(&statements) {
            let name = format!("[{number}/{}] {}", statements.len(), headline(statement.text()));
            let (began, mut interrupted) = (Instant::now(), false);
            let mut work = std::pin::pin!(client.batch_execute(statement.text()));
            let outcome = tokio::select! {
                outcome = &mut work => outcome,
                () = show_progress(&watcher) => work.await,
                () = &mut stop => {
                    interrupted = true;
                    client.cancel_token().cancel_query_raw(gateway.socket().await?, NoTls).await?;
                    work.await
                }
            };
            outcome.map_err(explain).context(name.clone())?;
            out!("{name} ({:.1?})", began.elapsed())?;
            ensure!(!interrupted, "interrupted");
        }
        // Only a transaction can have a savepoint.
        match client.batch_execute("SAVEPOINT unfinished").await {
            Ok(()) => bail!("{file} ends in a transaction, which has been rolled back"),
            Err(error) if error.code() == Some(&SqlState::NO_ACTIVE_SQL_TRANSACTION) => Ok(()),
            Err(error) => Err(explain(error))
                .with_context(|| format!("cannot tell whether {file} ended in a transaction")),
        }
    }
}

/// Draws a bar for each running migration, for as long as the worker answers.
pub async fn show_progress(watcher: &Client) {
    let (screen, mut bars) = (MultiProgress::new(), BTreeMap::<i64, ProgressBar>::new());
    let style =
        ProgressStyle::with_template("{prefix:.bold} {bar:30} {wide_msg}").expect("it is valid");
    loop {
        tokio::time::sleep(POLL).await;
        let Ok(rows) = watcher.query_typed(PROGRESS, &[]).await else { return };
        bars.retain(|id, _| rows.iter().any(|row| row.get::<_, i64>("id") == *id));
        for row in rows {
            let new = || screen.add(ProgressBar::new(1).with_style(style.clone()));
            let bar = bars.entry(row.get("id")).or_insert_with(new);
            let count = |name| row.get::<_, Option<i64>>(name).map(|n| n as u64);
            if let (Some(done), Some(expected)) = (count("rows_done"), count("rows_expected")) {
                bar.set_length(expected);
                bar.set_position(done);
            }
            let facts = [
                Some(row.get("phase")),
                count("rows_done").map(|rows| format!("{} rows", HumanCount(rows))),
                count("rows_per_second").map(|rate| format!("{}/s", HumanCount(rate))),
                count("seconds_left")
                    .map(|s| format!("{} left", HumanDuration(Duration::from_secs(s)))),
            ];
            bar.set_prefix(row.get::<_, String>("objects"));
            bar.set_message(facts.into_iter().flatten().collect::<Vec<_>>().join(", "));
        }
    }
}

/// The start of a statement, on one line, and short of any password.
fn headline(sql: &str) -> String {
    let code = sql.lines().filter(|line| !line.trim_start().starts_with("--"));
    let words = code.flat_map(str::split_whitespace);
    let words: Vec<&str> = words.take_while(|w| !w.to_lowercase().contains("password")).collect();
    words.join(" ").chars().take(HEADLINE_CHARS).collect()
}
