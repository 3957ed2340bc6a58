//! Everyday migrations, while every driver writes and nobody tries anything twice.
//!
//! Each writer repeats `clients/migrations/writes.sql`, in which a paragraph of one line is a lone
//! statement and a longer one a block. It has rows of its own, so only a migration could fail it. It
//! prints the number of each round that it has finished, and exits at its first error.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Child;

use anyhow::{Context, Result, bail, ensure};
use weir_harness::{Cluster, connect, text_rows, wait_for};

use crate::{Server, client_command};

const SCHEMA: &str = include_str!("../clients/migrations/schema.sql");
const WRITES: &str = include_str!("../clients/migrations/writes.sql");
const MIGRATIONS: &str = include_str!("../clients/migrations/migrations.sql");
/// By then every driver that prepares the statements which it repeats has done so.
const FIRST_ROUNDS: usize = 8;
/// So that one whole round follows each migration.
const ROUNDS_BETWEEN: usize = 2;

/// Where a driver survives a change of what `*` stands for. Elsewhere it has the statement prepared,
/// and gets `0A000` from PostgreSQL too, so there it names a column.
#[derive(Clone, Copy)]
enum Stars {
    Nowhere,
    /// It prepares a lone statement again by itself.
    Alone,
    Everywhere,
}

const WRITERS: [(&str, Stars, &str); 5] = [
    ("psycopg", Stars::Nowhere, r#""$INSTALLED/python/bin/python" python/writer.py psycopg"#),
    ("asyncpg", Stars::Alone, r#""$INSTALLED/python/bin/python" python/writer.py asyncpg"#),
    ("pgx", Stars::Nowhere, r#""$INSTALLED/pgx" write"#),
    (
        "node-postgres",
        Stars::Everywhere,
        r#"env NODE_PATH="$INSTALLED/node/node_modules" node node/writer.js"#,
    ),
    ("jdbc", Stars::Alone, r#"java -cp "$INSTALLED/java/*" java/Writer.java"#),
];

struct Writer {
    name: &'static str,
    process: Child,
    out: PathBuf,
    errors: PathBuf,
}

impl Writer {
    fn start(number: usize, cluster: &Cluster, installed: &Path, folder: &Path) -> Result<Writer> {
        let (name, stars, command) = WRITERS[number];
        let writes = WRITES.trim().split("\n\n").map(|group| match stars {
            Stars::Everywhere => group.to_owned(),
            Stars::Alone if !group.contains('\n') => group.to_owned(),
            Stars::Alone | Stars::Nowhere => group.replace('*', "id"),
        });
        let [out, errors] = ["out", "errors"].map(|kind| folder.join(format!("{name}.{kind}")));
        let worker = &cluster.workers[number % cluster.workers.len()];
        let process = client_command(&format!("exec {command}"), worker.sql(), installed)
            .env("WRITER", (number + 1).to_string())
            .env("WRITES", Vec::from_iter(writes).join("\n\n"))
            .stdout(File::create(&out)?)
            .stderr(File::create(&errors)?)
            .spawn()?;
        Ok(Writer { name, process, out, errors })
    }

    fn rounds(&self) -> Result<usize> {
        Ok(fs::read_to_string(&self.out)?.lines().count())
    }

    /// Fails unless it gets to the end of this round.
    fn reach(&mut self, round: usize) -> Result<()> {
        let has_exited = wait_for(self.name, || {
            let has_exited = self.process.try_wait()?.is_some();
            ensure!(has_exited || self.rounds()? >= round, "it is not yet past round {round}");
            Ok(has_exited)
        })?;
        if has_exited {
            bail!("{} has failed:\n{}", self.name, fs::read_to_string(&self.errors)?);
        }
        Ok(())
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        let _ = self.process.kill();
        let _ = self.process.wait();
    }
}

fn go_on(writers: &mut [Writer], rounds: usize) -> Result<()> {
    let done: Vec<usize> = writers.iter().map(Writer::rounds).collect::<Result<_>>()?;
    writers.iter_mut().zip(done).try_for_each(|(writer, done)| writer.reach(done + rounds))
}

/// Runs all the migrations as lone statements, and then on new tables each in a block.
pub fn run(cluster: &Cluster, weir: &Server, installed: &Path) -> Result<()> {
    for in_blocks in [false, true] {
        weir.clear()?;
        let (mut client, folder) = (connect(weir.address)?, tempfile::tempdir()?);
        client.batch_execute(SCHEMA)?;
        let start = |number| Writer::start(number, cluster, installed, folder.path());
        let mut writers: Vec<Writer> = (0..WRITERS.len()).map(start).collect::<Result<_>>()?;
        go_on(&mut writers, FIRST_ROUNDS)?;
        for (version, migration) in MIGRATIONS.trim().split("\n\n").enumerate() {
            let record = format!("INSERT INTO schema_migrations VALUES ('{version}')");
            let mut statements = Vec::from_iter(migration.lines().chain([&*record]));
            if in_blocks {
                statements = [&["BEGIN"], &statements[..], &["COMMIT"]].concat();
            }
            let migrated = statements.iter().try_for_each(|sql| client.batch_execute(sql));
            let survived =
                migrated.map_err(Into::into).and_then(|()| go_on(&mut writers, ROUNDS_BETWEEN));
            survived.with_context(|| statements.join("\n"))?;
        }
        client.batch_execute("SET weir.consistency = 'strict'")?;
        for (id, writer) in (1..).zip(&writers) {
            let rounds = writer.rounds()?;
            let whole = format!(
                "SELECT count(*) FROM posts p JOIN post_comments c USING (id)
                 WHERE author_id = {id} AND id <= {rounds} * 100 + {id} AND score = 2 AND comments = 1"
            );
            let found = text_rows(&mut client, &whole)?.concat();
            let name = writer.name;
            ensure!(
                found == [Some(rounds.to_string())],
                "{found:?} of {name}'s {rounds} rounds are there"
            );
        }
    }
    Ok(())
}
