//! `weir migrate`: runs a file of SQL a statement at a time, and shows how its migrations are doing.
//!
//! It is an ordinary client. It stops at the first error, and an interrupt cancels the statement.
//! It keeps a [`history`], so a file that is run again goes on from where it stopped.

mod checksums;
mod history;
mod runner;
mod session;
mod transaction;
mod trial;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use indicatif::{HumanCount, HumanDuration, MultiProgress, ProgressBar, ProgressStyle};
use tokio_postgres::error::{ErrorPosition, SqlState};
use tokio_postgres::{Client, NoTls};
use weir_sql::script::{self, Entry};
use weir_types::Charset;

use self::history::History;
use self::runner::Runner;
use self::transaction::has_change;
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
    /// The encoding of the file, by PostgreSQL's name for it.
    #[arg(long, default_value = "UTF8")]
    encoding: String,
    /// Run every statement, and neither read nor write the table weir_migrate_history.
    #[arg(long)]
    no_history: bool,
    /// The file is not an edited copy of another of its name, however much it looks like one.
    #[arg(long, conflicts_with = "no_history")]
    new: bool,
}

impl Migrate {
    pub async fn run(self) -> Result<()> {
        let file = self.file.display();
        let charset = Charset::named(&self.encoding)?;
        let text = self.read(charset)?;
        let place = |offset| format!("{file}:{}", line_at(&text, offset));
        let statements = script::read(&text, charset).map_err(|(error, offset)| {
            anyhow::Error::from(error).context(place(offset)).context("nothing was run")
        })?;
        for statement in &statements {
            let data = statement.data_charset.encode(statement.data.unwrap_or_default());
            data.with_context(|| place(start_of(statement))).context("nothing was run")?;
        }
        let gateway = Gateway::new(&self.url, self.certs.as_deref())?;
        let (client, watcher) = (gateway.connect().await?, gateway.connect().await?);
        let place_of = |statement: &Entry| place(start_of(statement));
        let history = History::of(&self.file, &statements, self.new, &place_of, &gateway)?;
        let mut runner =
            Runner::new((&client, &watcher), &statements, (!self.no_history).then_some(history));
        let done = if has_change(&statements) { runner.done_before().await? } else { 0 };
        if done > 0 {
            out!("{done} of the {} statements of {file} have been run before", statements.len())?;
            if done == statements.len() {
                return Ok(());
            }
            for statement in runner.to_repeat()? {
                let failed = || {
                    format!(
                        "{}: cannot be run again, as the rest of the file needs",
                        place_of(statement)
                    )
                };
                runner.repeat(statement).await.map_err(explained).with_context(failed)?;
            }
        }
        let mut stop = std::pin::pin!(crate::stop_requested()?);
        for (number, statement) in (1..).zip(&statements).skip(done) {
            let name = format!("[{number}/{}] {}", statements.len(), headline(statement.text));
            let (began, mut interrupted) = (Instant::now(), false);
            let mut work = std::pin::pin!(runner.run(number - 1));
            let outcome = tokio::select! {
                outcome = &mut work => outcome,
                () = show_progress(&watcher) => work.await,
                () = &mut stop => {
                    interrupted = true;
                    client.cancel_token().cancel_query_raw(gateway.socket().await?, NoTls).await?;
                    work.await
                }
            };
            if let Err(error) = outcome {
                let offset = error.downcast_ref().map(|it| offset_of(it, statement, &text));
                let place = offset.map_or_else(|| place_of(statement), place);
                return Err(explained(error).context(name).context(place));
            }
            out!("{name} ({:.1?})", began.elapsed())?;
            ensure!(!interrupted, "interrupted");
        }
        // Only a transaction can have a savepoint.
        match client.batch_execute("SAVEPOINT unfinished").await {
            Ok(()) => bail!("{file} ends in a transaction, which has been rolled back"),
            Err(error) if error.code() == Some(&SqlState::NO_ACTIVE_SQL_TRANSACTION) => {
                runner.finish().await
            }
            Err(error) => Err(explain(error))
                .with_context(|| format!("cannot tell whether {file} ended in a transaction")),
        }
    }

    /// The text of the file. Like `psql`, this passes over a byte order mark.
    fn read(&self, charset: Charset) -> Result<String> {
        let file = self.file.display();
        let bytes = std::fs::read(&self.file).with_context(|| format!("cannot read {file}"))?;
        let (text, outcome) = charset.transcoder().convert(&bytes, true);
        outcome.and_then(|()| weir_types::utf8(text.as_bytes())).with_context(|| {
            let line = line_at(&text, text.find('\0').unwrap_or(text.len()));
            format!(
                "{file}:{line}: not {}. Save the file as UTF-8, or give its --encoding",
                self.encoding
            )
        })?;
        Ok(text.strip_prefix('\u{feff}').map(str::to_owned).unwrap_or(text))
    }
}

/// The server's own words, if the error is the driver's.
fn explained(error: anyhow::Error) -> anyhow::Error {
    error.downcast().map_or_else(|other| other, explain)
}

/// The line of `text` that `offset` is in, counted from one.
fn line_at(text: &str, offset: usize) -> usize {
    text[..offset].matches(if text.contains('\n') { '\n' } else { '\r' }).count() + 1
}

/// Where a statement starts, after its comments.
fn start_of(statement: &Entry) -> usize {
    statement.tokens().next().map_or(statement.offset, |(offset, _)| offset)
}

/// Where in `file` the cause of an error in `statement` is.
fn offset_of(error: &tokio_postgres::Error, statement: &Entry, file: &str) -> usize {
    let exact = error.as_db_error().and_then(|error| match (error.position(), statement.data) {
        (Some(ErrorPosition::Original(position)), _) => {
            Some(statement.offset + script::offset_of(statement.text, *position))
        }
        (_, Some(data)) => {
            let line: usize =
                error.where_()?.split_once(", line ")?.1.split([',', ':']).next()?.parse().ok()?;
            Some(data.split('\n').nth(line.checked_sub(1)?)?.as_ptr().addr() - file.as_ptr().addr())
        }
        _ => None,
    });
    exact.unwrap_or_else(|| start_of(statement))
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
    let code =
        weir_sql::before_secrets(sql).lines().filter(|line| !line.trim_start().starts_with("--"));
    let words = code.flat_map(str::split_whitespace);
    let words: Vec<&str> = words.take_while(|w| !w.to_lowercase().contains("password")).collect();
    words.join(" ").chars().take(HEADLINE_CHARS).collect()
}
