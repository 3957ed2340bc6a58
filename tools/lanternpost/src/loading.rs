//! Creates the site: its tables, then their rows, and then the views, which make their own indexes.
//!
//! The rows are cut into `COPY`s, about as many as there are connections, since Weir pays for each one
//! on every worker. Several machines may each send a [`Part`] of them. The first part also makes the
//! tables and, once every part has said that it is done, the views. A part that has failed while it
//! loaded rows can be started again with the same flags, and skips the `COPY`s that have taken effect.

use std::io::Write;
use std::ops::Range;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use postgres::Client;
use postgres::error::SqlState;
use weir_harness::wait_for;

use crate::event::TABLES;
use crate::part::Part;
use crate::site::Site;
use crate::tables::{DEFINITIONS, LARGE_TABLES, Table};
use crate::target::{Target, is_transient, sqlstate};
use crate::trial::join;
use crate::views::{System, View};

const MIN_CONNECTIONS: u64 = 4;
/// A table with fewer rows is not worth cutting up, or staging at the shards.
const SMALL_ROWS: u64 = 20_000;
/// About how many rows each of the [`TABLES`] has for each account.
const ROWS_PER_ACCOUNT: [f64; 7] = [0.005, 1.0, 3.0, 1.0, 5.0, 12.5, 2.5];
/// The same on the hard site, where an account follows many more.
const HARD_ROWS_PER_ACCOUNT: [f64; 7] = [0.005, 1.0, 23.0, 1.0, 5.0, 12.5, 2.5];
const WRITE_BYTES: usize = 64 << 10;
const ATTEMPTS: usize = 5;
const PARTS_PATIENCE: Duration = Duration::from_secs(3600);
const PARTS_POLL: Duration = Duration::from_millis(500);

/// How a site is created.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Loading {
    /// How many `COPY`s each server is sent at once. Each keeps one of its threads busy.
    #[arg(long, default_value_t = 1)]
    pub copies: u64,
    /// How many views are created at once. In PostgreSQL more than one can deadlock.
    #[arg(long, default_value_t = 1)]
    pub creators: usize,
    /// Creates all views in one transaction, so that Weir reads each table once for all their indexes.
    #[arg(long, conflicts_with = "creators")]
    pub one_migration: bool,
}

impl Default for Loading {
    fn default() -> Loading {
        Loading { copies: 1, creators: 1, one_migration: false }
    }
}

/// How far the creation of a site has come.
#[derive(Clone, Copy, Debug)]
pub enum Created {
    /// This many rows have been sent, of about so many that this part has.
    Rows(u64, u64),
    /// This many views are there, of so many.
    Views(u64, u64),
}

/// One `COPY`. The ids are those of accounts and stories, or of a large site's further table.
struct Batch {
    table: usize,
    ids: Range<u64>,
    rows: u64,
}

impl Target {
    /// Creates the site, or does one part's share of that. Every part must be given the same servers.
    pub fn create_site(
        &self,
        site: &Site,
        part: Part,
        progress: impl Fn(Created) + Sync,
    ) -> Result<()> {
        let look = || anyhow::Ok(self.connect()?.batch_execute("TABLE loaded_parts")?);
        if part.is_first() && look().is_err() {
            let further = if site.is_large() { DEFINITIONS } else { "" };
            let tables = [include_str!("../sql/tables.sql"), further].concat();
            self.connect()?.batch_execute(&tables).context("cannot create the tables")?;
        }
        wait_for("the tables", look)?;
        self.load_rows(site, part, &progress)?;
        let done =
            format!("INSERT INTO loaded_parts VALUES ({}) ON CONFLICT DO NOTHING", part.index);
        self.execute_all(&[done])?;
        if !part.is_first() {
            return Ok(());
        }
        self.await_parts(part.count)?;
        self.create_views(&View::of(site), &progress)?;
        if self.system == System::Postgres {
            let indexes = site.large_tables().iter().flat_map(Table::indexes);
            self.execute_all(&indexes.collect::<Vec<_>>())?;
            self.execute_all(&["VACUUM ANALYZE".to_owned(), "CHECKPOINT".to_owned()])?;
        }
        Ok(())
    }

    /// Starts the views in order, each once those that it uses are there.
    fn create_views(&self, views: &[View], progress: &(impl Fn(Created) + Sync)) -> Result<()> {
        if self.loading.one_migration && self.system == System::Weir {
            progress(Created::Views(0, views.len() as u64));
            let statements = Vec::from_iter(views.iter().flat_map(|view| view.create(self.system)));
            return Ok(self.connect()?.batch_execute(&statements.join(";\n"))?);
        }
        let ended: Vec<OnceLock<()>> = views.iter().map(|_| OnceLock::new()).collect();
        let queue = Mutex::new(views.iter().enumerate());
        let create = || {
            std::iter::from_fn(|| queue.lock().next()).try_for_each(|(nth, view)| {
                let used = (0..nth).filter(|&earlier| view.uses(&views[earlier]));
                used.for_each(|earlier| *ended[earlier].wait());
                progress(Created::Views(nth as u64, views.len() as u64));
                let outcome = self.create_view(view);
                ended[nth].get_or_init(|| ());
                outcome.inspect_err(|_| queue.lock().by_ref().for_each(drop))
            })
        };
        std::thread::scope(|scope| {
            let creators: Vec<_> =
                (0..self.loading.creators.max(1)).map(|_| scope.spawn(create)).collect();
            creators.into_iter().try_for_each(join)
        })
    }

    fn load_rows(
        &self,
        site: &Site,
        part: Part,
        progress: &(impl Fn(Created) + Sync),
    ) -> Result<()> {
        let connections =
            (self.sql.len() as u64 * self.loading.copies).div_ceil(part.count).max(MIN_CONNECTIONS);
        let all = batches(site, connections * part.count).into_iter();
        let own: Vec<_> = all.skip(part.index as usize).step_by(part.count as usize).collect();
        let (sent, expected) = (AtomicU64::new(0), own.iter().map(|batch| batch.rows).sum());
        let note = |rows| {
            progress(Created::Rows(sent.fetch_add(rows, Ordering::Relaxed) + rows, expected))
        };
        let queue = Mutex::new(own.into_iter());
        let load = |nth: u64| {
            let server = (nth * part.count + part.index) as usize;
            let mut batches = std::iter::from_fn(|| queue.lock().next());
            let outcome = batches.try_for_each(|batch| {
                let name = site.tables().nth(batch.table).expect("a batch has a table");
                if batch.is_loaded(&mut self.connect_from(server)?, site, name)? {
                    return Ok(());
                }
                self.insist(server, name, batch.rows, |client| {
                    batch.copy(client, site, name, &note)
                })
            });
            outcome.inspect_err(|_| queue.lock().by_ref().for_each(drop))
        };
        std::thread::scope(|scope| {
            let loaders: Vec<_> = (0..connections).map(|n| scope.spawn(move || load(n))).collect();
            loaders.into_iter().try_for_each(join)
        })
    }

    /// Sends a `COPY` of about so many rows to one server, and if that is in trouble to the next.
    /// It is atomic, so a duplicate means that an earlier attempt took effect.
    pub(crate) fn insist(
        &self,
        server: usize,
        name: &str,
        rows: u64,
        copy: impl Fn(&mut Client) -> Result<()>,
    ) -> Result<()> {
        let mut outcome = Ok(());
        for attempt in 0..ATTEMPTS {
            let mut client = self.connect_from(server + attempt)?;
            if self.system == System::Weir && rows >= SMALL_ROWS {
                match client.batch_execute("SET weir.copy = 'staged'") {
                    // The baseline version has only one way to copy.
                    Err(error) if error.code() == Some(&SqlState::UNDEFINED_OBJECT) => {}
                    set => set?,
                }
            }
            outcome = copy(&mut client);
            match &outcome {
                Err(error)
                    if attempt > 0 && sqlstate(error) == Some(&SqlState::UNIQUE_VIOLATION) =>
                {
                    return Ok(());
                }
                Err(error) if error.downcast_ref().is_none_or(is_transient) => {
                    eprintln!("a COPY into {name} will be sent again: {error:#}");
                }
                _ => break,
            }
        }
        outcome.with_context(|| format!("cannot load {name}"))
    }

    fn await_parts(&self, count: u64) -> Result<()> {
        let deadline = Instant::now() + PARTS_PATIENCE;
        loop {
            let count_parts = || Ok(self.connect()?.query("TABLE loaded_parts", &[])?.len());
            if wait_for("the list of parts", count_parts)? as u64 == count {
                return Ok(());
            }
            ensure!(Instant::now() < deadline, "another part has not loaded its rows");
            std::thread::sleep(PARTS_POLL);
        }
    }
}

/// The `COPY`s of the whole site, the largest first.
fn batches(site: &Site, connections: u64) -> Vec<Batch> {
    let basic = if site.is_hard { HARD_ROWS_PER_ACCOUNT } else { ROWS_PER_ACCOUNT };
    let basic = basic.map(|each| (site.accounts, (each * site.accounts as f64) as u64));
    let further = site.large_tables().iter().map(|table| table.initial_rows(site));
    let sizes: Vec<(u64, u64)> = basic.into_iter().chain(further.map(|n| (n, n))).collect();
    let most = (sizes.iter().map(|(_, rows)| rows).sum::<u64>() / connections).max(SMALL_ROWS);
    let mut batches = Vec::new();
    for (table, (ids, rows)) in sizes.into_iter().enumerate() {
        let cuts = rows.div_ceil(most).max(1);
        let start = |nth| 1 + nth * ids / cuts;
        let batch = |nth| Batch { table, ids: start(nth)..start(nth + 1), rows: rows / cuts };
        batches.extend((0..cuts).map(batch));
    }
    batches.sort_by_key(|batch| std::cmp::Reverse(batch.rows));
    batches
}

fn push_line(fields: &[Option<String>], text: &mut String) {
    for field in fields {
        text.extend([field.as_deref().unwrap_or("\\N"), "\t"]);
    }
    text.pop();
    text.push('\n');
}

impl Batch {
    /// Whether its first row would be a duplicate.
    fn is_loaded(&self, client: &mut Client, site: &Site, name: &str) -> Result<bool> {
        let (mut line, mut ids) = (String::new(), self.ids.clone());
        while let Some(id) = ids.next().filter(|_| line.is_empty()) {
            self.rows_of(site, id, |fields| {
                if line.is_empty() {
                    push_line(fields, &mut line);
                }
            });
        }
        let mut undone = client.transaction()?;
        let mut writer = undone.copy_in(&format!("COPY {name} FROM STDIN"))?;
        writer.write_all(line.as_bytes())?;
        Ok(writer.finish().is_err_and(|error| error.code() == Some(&SqlState::UNIQUE_VIOLATION)))
    }

    fn copy(
        &self,
        client: &mut Client,
        site: &Site,
        name: &str,
        note: &impl Fn(u64),
    ) -> Result<()> {
        let mut writer = client.copy_in(&format!("COPY {name} FROM STDIN"))?;
        let (mut text, mut rows) = (String::new(), 0);
        for id in self.ids.clone() {
            self.rows_of(site, id, |fields| {
                push_line(fields, &mut text);
                rows += 1;
            });
            if text.len() >= WRITE_BYTES || id + 1 == self.ids.end {
                // Each write is one message, and the hot story alone may have millions of rows.
                text.as_bytes().chunks(2 * WRITE_BYTES).try_for_each(|it| writer.write_all(it))?;
                text.clear();
                note(std::mem::take(&mut rows));
            }
        }
        writer.finish()?;
        Ok(())
    }

    fn rows_of(&self, site: &Site, id: u64, mut emit: impl FnMut(&[Option<String>])) {
        if let Some(further) = self.table.checked_sub(TABLES.len()) {
            return emit(&LARGE_TABLES[further].row(site, id, None));
        }
        site.initial_rows_in(self.table, id, |event| {
            event.steps(site).iter().for_each(|insert| emit(&insert.fields));
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_batches_of_each_table_cover_its_ids_once() {
        let site = Site::new(1, 30.0).unwrap().with_views(Site::LARGE).unwrap();
        let batches = batches(&site, 50);
        assert!(batches.len() > 50);
        for table in 0..site.tables().count() {
            let of_table = batches.iter().filter(|batch| batch.table == table);
            let mut ids: Vec<u64> = of_table.flat_map(|batch| batch.ids.clone()).collect();
            ids.sort_unstable();
            let further = table.checked_sub(TABLES.len());
            let last = further.map_or(site.accounts, |n| LARGE_TABLES[n].initial_rows(&site));
            assert!(ids.into_iter().eq(1..=last), "table {table}");
        }
    }
}
