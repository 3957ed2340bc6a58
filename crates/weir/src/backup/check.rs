//! Rehearses a restore with no cluster.
//!
//! It gives the restore's own statements to a worker's own binder, on an empty catalog, and each row to the decoder
//! of `COPY`. Rows are not compared with each other, so keys are not checked.

use anyhow::{Context as _, Result, bail, ensure};
use indicatif::ProgressBar;
use weir_expr::{Context, Expr};
use weir_plan::{Catalog, NamespaceId, SearchPath};
use weir_postgres::CopyReader;
use weir_sql::{Environment, Statement};
use weir_types::{Budget, Row};

use super::archive::{Archive, Manifest, Part};
use super::progress::{BAR, bar};
use super::restore::{begin_call, copy_of, finish_call};

/// The longest number that a run can have.
const RUN: i64 = i64::MAX;

/// A session of `weir restore`, in which plain names are of this database.
struct Session(NamespaceId);

impl Environment for Session {
    fn setting(&self, _: &str) -> Option<String> {
        None
    }

    fn path(&self) -> SearchPath {
        SearchPath { database: self.0, crosses_databases: true, ..SearchPath::default() }
    }
}

fn bind(sql: &str, catalog: &Catalog) -> Result<Statement> {
    bind_in(NamespaceId::WEIR, sql, catalog)
}

pub fn bind_in(database: NamespaceId, sql: &str, catalog: &Catalog) -> Result<Statement> {
    let [parsed] = &weir_sql::parse(sql)?[..] else { bail!("it is not one statement") };
    Ok(weir_sql::bind(parsed, catalog, &[], &Session(database))?.statement)
}

fn apply(call: &str, catalog: &Catalog) -> Result<Catalog> {
    let Statement::Ddl(ddl) = bind(call, catalog)? else { bail!("it changes no schema") };
    Ok(ddl.apply(catalog, 0, weir_exec::advise)?.catalog)
}

/// Fails unless the schema can be restored. Gives the catalog that the rows are loaded into.
pub fn schema(manifest: &Manifest) -> Result<Catalog> {
    let rehearse = || {
        let catalog = apply(&begin_call(manifest, RUN - 1, 0), &Catalog::default())?;
        let catalog = apply(&begin_call(manifest, RUN, RUN - 1), &catalog)?;
        for statement in &manifest.statements {
            bind(statement, &catalog).context(statement.clone())?;
        }
        apply(&finish_call(manifest, RUN), &catalog).map(|_| catalog)
    };
    rehearse().context("the schema cannot be restored")
}

/// Fails unless every file is as it was written, and all its rows can be read into the tables of `catalog`.
pub async fn rows(archive: &Archive, manifest: &Manifest, catalog: &Catalog) -> Result<()> {
    let bar = bar("Checking", Some(manifest.bytes()), BAR);
    for part in &manifest.parts {
        rows_of(part, archive, catalog, &bar).await?;
    }
    bar.finish_and_clear();
    Ok(())
}

async fn rows_of(
    part: &Part,
    archive: &Archive,
    catalog: &Catalog,
    bar: &ProgressBar,
) -> Result<()> {
    let failed = || format!("{}, of {}, cannot be restored", part.file, part.table);
    let Statement::CopyIn(copy) = bind(&copy_of(part), catalog).with_context(failed)? else {
        bail!(failed())
    };
    let computed = Vec::from_iter(
        copy.row.iter().filter(|it| !matches!(it, Expr::Column(_)) && !it.is_volatile()),
    );
    let mut lease = Budget::new(usize::MAX >> 8).lease();
    let (mut reader, context) = (CopyReader::new(&copy, &mut lease), Context::new(&[], 0));
    let (mut rows, mut outcome) = (0, Ok(()));
    let decode = async |chunk: bytes::Bytes| {
        let take = |fields: &Row| {
            rows += 1;
            computed.iter().try_for_each(|expr| expr.eval(fields, &context).map(drop))
        };
        if outcome.is_ok() {
            outcome = reader.push(&chunk, take);
        }
        bar.inc(chunk.len() as u64);
        // An interrupt is noticed here.
        tokio::task::yield_now().await;
        Ok(())
    };
    // Damage is the better explanation, and is known only at the end.
    archive.read(part, decode).await?;
    outcome.with_context(failed)?;
    ensure!(rows == part.rows, "{}: it has {rows} rows, of {}", failed(), part.rows);
    Ok(())
}
