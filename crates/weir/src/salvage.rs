//! `weir salvage`: the rows of a table in the folder of a stopped worker, as `COPY` reads them.

use std::io::{self, BufWriter, Write};
use std::ops::ControlFlow;
use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use weir_log::FolderMark;
use weir_plan::{Catalog, Table};
use weir_store::Salvage;
use weir_store_rocks::{RocksEngine, checkpoint_in, has_store};
use weir_types::Value;

use crate::folder::Folder;
use crate::node::STORE_FOLDER;
use crate::output::err;

const MEMORY_BYTES: u64 = 128 << 20;

#[derive(clap::Args)]
pub struct Arguments {
    /// The table, with its schema and its database if need be, and with no quotes.
    #[arg(value_name = "[[DATABASE.]SCHEMA.]TABLE")]
    table: String,
    /// The worker's folder.
    #[arg(long)]
    dir: PathBuf,
    /// Prints only these shards.
    #[arg(long, value_name = "N,...", value_delimiter = ',')]
    shards: Vec<u16>,
    /// Reads store/checkpoint-POSITION, which has the rows as they were just before that position.
    #[arg(long, value_name = "POSITION")]
    checkpoint: Option<u64>,
    /// Applies what the checkpoint has of the staged UPDATE or DELETE. Any row that this leaves as it was may be out of date.
    #[arg(long, requires = "checkpoint")]
    edited: bool,
    /// Reads the store of a worker that did not stop cleanly, although that may lack its last writes.
    #[arg(long, conflicts_with = "checkpoint")]
    crashed: bool,
}

impl Arguments {
    pub fn run(self) -> Result<()> {
        let store = self.dir.join(STORE_FOLDER);
        let root = self.checkpoint.map_or(store.clone(), |name| checkpoint_in(&store, name));
        ensure!(has_store(&root)?, "there is no store in {}", root.display());
        let _folder = Folder::lock(&self.dir)?;
        ensure!(
            self.checkpoint.is_some()
                || self.crashed
                || FolderMark::has_stopped_cleanly(&self.dir)?,
            "this worker did not stop cleanly, so its store may lack its last writes. Start it, let it catch up, \
             and stop it with SIGTERM. If it cannot run, add --crashed"
        );
        let engine = RocksEngine::open(root, MEMORY_BYTES)?;
        let salvage = Salvage::open(&engine)?;
        let table = find(&salvage.state().catalog, &self.table)?;
        let mut shards = Vec::from_iter(salvage.shards(table));
        if let Some(absent) = self.shards.iter().find(|&&n| shards.iter().all(|it| it.0.0 != n)) {
            bail!("this store does not have shard {absent}");
        }
        shards.retain(|(shard, _)| self.shards.is_empty() || self.shards.contains(&shard.0));
        let mut out = BufWriter::new(io::stdout().lock());
        for (shard, is_whole) in shards {
            let (mut rows, mut written) = (0u64, Ok(()));
            salvage.read((table, shard), self.edited, |row| {
                (rows, written) = (rows + 1, writeln!(out, "{}", line(table, &row)));
                if written.is_ok() { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
            })?;
            written.and_then(|()| out.flush()).context("cannot write to standard output")?;
            let caveat = if is_whole { "" } else { ", and others may be missing" };
            err!("shard {}: {rows} rows{caveat}", shard.0);
        }
        Ok(())
    }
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
        [] => bail!("this store has no table {name}"),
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
