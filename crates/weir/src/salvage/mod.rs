//! `weir salvage`: the rows of a table in the folders of stopped workers, as `COPY` reads them.
//!
//! It succeeds only if it has printed every row. It exits with [`DAMAGED`] if it has printed all that any replica has.
//! It writes nothing in a folder.

mod last_stop;

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::ops::ControlFlow;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, bail, ensure};
use weir_plan::{Catalog, Table};
use weir_store::salvage::{Disk, Doubt, LaterWrites, Salvage, Sources};
use weir_store_rocks::{checkpoint_in, checkpoints_in, open_to_read};
use weir_types::{Position, ShardId, Type, Value};

pub use self::last_stop::LastStop;
use crate::folder::Folder;
use crate::node::{LOG_COPY_FOLDER, STORE_FOLDER};
use crate::output::err;

/// The exit status if a part of a write is lost, and no folder of any worker could add to what has been printed.
const DAMAGED: u8 = 3;

#[derive(clap::Args)]
pub struct Arguments {
    /// The table, with its schema and its database if need be, and with no quotes.
    #[arg(value_name = "[[DATABASE.]SCHEMA.]TABLE")]
    table: String,
    /// A worker's folder, or a copy of it. Repeat it for each worker.
    #[arg(long, required = true)]
    dir: Vec<PathBuf>,
    /// Prints only these shards.
    #[arg(long, value_name = "N,...", value_delimiter = ',')]
    shards: Vec<u16>,
    /// Prints the rows as they were just before this position, from store/checkpoint-POSITION.
    #[arg(long, value_name = "POSITION")]
    checkpoint: Option<u64>,
    /// Applies what the checkpoint has of the staged UPDATE or DELETE. Any row that this leaves as it was may be out of date.
    #[arg(long, requires = "checkpoint")]
    edited: bool,
    /// Reads a store that may lack its last writes, as after a crash.
    #[arg(long, conflicts_with = "checkpoint")]
    crashed: bool,
}

/// What is known of the rows that are printed.
#[derive(Default)]
struct Findings {
    /// Every store has all the writes that were acknowledged before this time.
    proved_until: Option<i64>,
    damaged: Vec<u16>,
    /// Why the folders, or others, may have more or better rows.
    objections: Vec<String>,
}

impl Arguments {
    pub fn run(self) -> Result<ExitCode> {
        let (mut salvage, mut findings, mut locks) =
            (Salvage::default(), Findings::default(), Vec::new());
        for dir in &self.dir {
            let lock = self.open(dir, &mut salvage, &mut findings);
            locks.push(lock.with_context(|| format!("cannot use {}", dir.display()))?);
        }
        if let Some(position) = self.checkpoint {
            ensure!(!salvage.checkpoints.is_empty(), "no folder has a checkpoint of {position}");
            findings
                .objections
                .push(format!("these are old rows, which lack the writes since {position}"));
        }
        let clusters = BTreeSet::from_iter(salvage.stores.iter().filter_map(|it| it.state().id));
        ensure!(clusters.len() <= 1, "these folders are of different clusters");
        let state = salvage.state().expect("a disk has been opened");
        let (table, count) = (find(&state.catalog, &self.table)?, state.placement.shard_count());
        if let Some(absent) = self.shards.iter().find(|&&shard| shard >= count) {
            bail!("there is no shard {absent}: they go from 0 to {}", count - 1);
        }
        let shards = (0..count).filter(|it| self.shards.is_empty() || self.shards.contains(it));
        self.print(&salvage, table, shards.map(ShardId), &mut findings)?;
        findings.conclude()
    }

    /// Adds the disks in `dir`. No worker can start there until the result is dropped.
    fn open(
        &self,
        dir: &Path,
        salvage: &mut Salvage,
        findings: &mut Findings,
    ) -> Result<Option<File>> {
        let (lock, root) = (Folder::lock_to_read(dir)?, dir.join(STORE_FOLDER));
        let store = read_disk(&root).and_then(|it| it.context("it has no worker's store"));
        if self.checkpoint.is_some() {
            match store {
                Ok(store) => salvage.stores.push(store),
                Err(error) => err!("warning: the table may have other columns by now: {error:#}"),
            }
        } else {
            let store = store?;
            match LastStop::prove(dir, store.position()) {
                Ok(time) => {
                    findings.proved_until =
                        Some(findings.proved_until.map_or(time, |it| it.min(time)))
                }
                Err(why) if self.crashed => {
                    findings
                        .objections
                        .push(format!("{} may lack its last writes: {why}", dir.display()));
                }
                Err(why) => bail!(
                    "{why}, so its store may lack its last writes. Start it, let it catch up, and stop it with \
                     SIGTERM while the voters run. If that cannot be done, add --crashed"
                ),
            }
            salvage.stores.push(store);
        }
        for name in checkpoints_in(&root)? {
            // A folder with no store is of a checkpoint that was never finished, so nothing was given up for it.
            if self.checkpoint.is_none_or(|wanted| wanted == name)
                && let Some(checkpoint) = read_disk(&checkpoint_in(&root, name))?
            {
                salvage.checkpoints.entry(Position(name)).or_default().push(checkpoint);
            }
        }
        Ok(lock)
    }

    /// What the folders' copies of the log have of `table`.
    fn later_writes(&self, salvage: &Salvage, table: &Table) -> LaterWrites {
        let mut later = LaterWrites::default();
        let is_needed = self.checkpoint.is_none() && !salvage.checkpoints.is_empty();
        for copy in self.dir.iter().filter(|_| is_needed).map(|it| it.join(LOG_COPY_FOLDER)) {
            let add = |stamp, entry| later.add((salvage, table), stamp, &entry);
            if let Err(error) = weir_log::read_stopped_copy(&copy, add) {
                err!("warning: cannot read all of {}: {error}", copy.display());
            }
        }
        later
    }

    fn print(
        &self,
        salvage: &Salvage,
        table: &Table,
        shards: impl Iterator<Item = ShardId>,
        findings: &mut Findings,
    ) -> Result<()> {
        let (mut unread, mut checkpoints) = (BTreeMap::<_, Vec<u16>>::new(), BTreeSet::new());
        let later = self.later_writes(salvage, table);
        for shard in shards {
            let sources = match self.checkpoint {
                Some(position) => {
                    salvage.before((table, shard), Position(position), self.edited)?
                }
                None => salvage.present((table, shard), &later)?,
            };
            print_shard(table, shard, &sources)
                .with_context(|| format!("cannot print shard {}", shard.0))?;
            findings.damaged.extend((!sources.is_whole).then_some(shard.0));
            for replica in sources.unread {
                unread.entry(replica.to_string()).or_default().push(shard.0);
            }
            checkpoints.extend(sources.checkpoints);
        }
        for (worker, shards) in unread {
            let more = format!(
                "worker {worker} may have more rows of shards {shards:?}: add its folder with --dir"
            );
            findings.objections.push(more);
        }
        for position in checkpoints.into_iter().filter(|_| self.checkpoint.is_none()) {
            let Some(doubt) = salvage.doubt(table, position, &later)? else { continue };
            let why = match doubt {
                Doubt::MovesRows => "changed primary keys, so rows may be missing or there twice",
                Doubt::SeveralEdits => {
                    "cannot be told from another large write, so it has not been applied"
                }
                Doubt::LacksLog => {
                    "may have been followed by deletions that are in no folder's log, so rows may be back"
                }
                Doubt::LaterEdit => {
                    "was followed by another large write, so rows which that removed may be back"
                }
            };
            let at = position.0;
            findings.objections.push(format!(
                "the damaged write {why}. --checkpoint {at} prints the rows before it"
            ));
        }
        Ok(())
    }
}

impl Findings {
    fn conclude(self) -> Result<ExitCode> {
        let Self { proved_until, damaged, objections } = self;
        if !objections.is_empty() {
            bail!(
                "this is not the whole table, so do not replace the table by it:\n  {}",
                objections.join("\n  ")
            );
        }
        let time = Value::Timestamp(proved_until.expect("every store has been proved"))
            .to_text(&Type::TimestampTz);
        if damaged.is_empty() {
            err!("these shards are complete, with every write before {time}");
            return Ok(ExitCode::SUCCESS);
        }
        err!(
            "shards {damaged:?} have lost part of a write. This is all that their replicas had at {time}"
        );
        Ok(ExitCode::from(DAMAGED))
    }
}

fn read_disk(root: &Path) -> Result<Option<Disk>> {
    let disk = open_to_read(root).and_then(|rows| rows.map(Disk::open).transpose());
    disk.with_context(|| format!("cannot read {}", root.display()))
}

fn print_shard(table: &Table, shard: ShardId, sources: &Sources) -> Result<()> {
    let mut out = BufWriter::new(io::stdout().lock());
    let (mut rows, mut old_rows, mut written) = (0u64, 0, Ok(()));
    sources.read(|row, is_old| {
        (rows, old_rows) = (rows + 1, old_rows + u64::from(is_old));
        written = writeln!(out, "{}", line(table, &row));
        if written.is_ok() { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    })?;
    written.and_then(|()| out.flush()).context("cannot write to standard output")?;
    let caveat = match old_rows {
        _ if sources.is_whole => String::new(),
        0 => ", and others may be missing".to_owned(),
        _ => format!(", of which {old_rows} may have been changed or deleted since"),
    };
    err!("shard {}: {rows} rows{caveat}", shard.0);
    Ok(())
}

fn find<'a>(catalog: &'a Catalog, name: &str) -> Result<&'a Table> {
    let is_named = |table: &Table| {
        let schema = catalog.namespaces().get(table.belongs.schema)?;
        let database = catalog.namespaces().get(schema.database?)?;
        let names = [&*database.name, &schema.name, &table.name];
        Some((0..names.len()).any(|first| names[first..].join(".") == name))
    };
    match Vec::from_iter(catalog.tables().filter(|it| is_named(it) == Some(true)))[..] {
        [table] => Ok(table),
        [] => bail!("there is no table {name}"),
        _ => bail!("several tables are called {name}: give its schema and its database"),
    }
}

/// `COPY` takes no generated column.
fn line(table: &Table, row: &[Value]) -> String {
    let columns = table.visible_columns().filter(|(_, column)| column.generated.is_none());
    let field = |(number, column): (usize, &weir_plan::Column)| match &row[number] {
        Value::Null => "\\N".to_owned(),
        value => {
            let escapes = [('\\', "\\\\"), ('\t', "\\t"), ('\n', "\\n"), ('\r', "\\r")];
            escapes.iter().fold(value.to_text(&column.ty), |text, (it, by)| text.replace(*it, by))
        }
    };
    Vec::from_iter(columns.map(field)).join("\t")
}
