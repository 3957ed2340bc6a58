//! Runs stock clients against a real cluster and a real PostgreSQL, and requires that they see the same.
//!
//! Each client is a small program in `clients/` that uses its driver as an application would, with
//! default settings, and prints what it gets back. None holds an expected answer: PostgreSQL's is it.
//! Last, the drivers all write at once, beside a series of [migrations].

mod migrations;

use std::fs::{self, File};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitCode, Stdio};

use anyhow::{Context, Result, bail, ensure};
use clap::Parser;
use weir_harness::{Cluster, Options, Postgres, connect, wait_for};

const CLIENTS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/clients");

/// Each client's name, and the shell command that runs it in `clients/`.
const COMMANDS: [(&str, &str); 18] = [
    ("psql", "psql -X -a -f psql/session.sql 2>&1"),
    ("psql-describe", "psql -X -a -v ON_ERROR_STOP=1 -f psql/describe.sql"),
    ("psql-zones", "psql -X -a -f psql/zones.sql 2>&1"),
    ("psql-sequences", "psql -X -a -f psql/sequences.sql 2>&1"),
    ("psql-names", "psql -X -a -f psql/names.sql 2>&1"),
    ("pgbench", "bash pgbench/run"),
    ("psycopg", r#""$INSTALLED/python/bin/python" python/with_psycopg.py"#),
    ("asyncpg", r#""$INSTALLED/python/bin/python" python/with_asyncpg.py"#),
    ("sqlalchemy", r#""$INSTALLED/python/bin/python" python/with_sqlalchemy.py"#),
    ("example-site", r#""$INSTALLED/python/bin/python" python/with_example.py"#),
    ("pgx", r#""$INSTALLED/pgx""#),
    ("node-postgres", r#"NODE_PATH="$INSTALLED/node/node_modules" node node/main.js"#),
    ("jdbc", r#"java -cp "$INSTALLED/java/*" java/Main.java"#),
    ("alembic", "bash alembic/run"),
    ("gorm", r#""$INSTALLED/gorm""#),
    ("django", "bash django/run"),
    ("flyway", r#"java -cp "$INSTALLED/java/*:$INSTALLED/flyway/*" flyway/Main.java"#),
    ("dumps", "bash dumps/run"),
];

/// Those that take long to install, or whose version is the system's. Each gets a new database called `site`.
const APPLICATIONS: [(&str, &str); 9] = [
    ("rails", "bash rails/run"),
    ("trac", r#""$INSTALLED/applications/bin/python" applications/with_trac.py"#),
    ("machina", r#""$INSTALLED/applications/bin/python" applications/with_machina.py"#),
    ("knex", r#"NODE_PATH="$INSTALLED/orms/node_modules" node orms/knex.js"#),
    ("sequelize", r#"NODE_PATH="$INSTALLED/orms/node_modules" node orms/sequelize.js"#),
    ("typeorm", r#"NODE_PATH="$INSTALLED/orms/node_modules" node orms/typeorm.js"#),
    ("drizzle", r#"NODE_PATH="$INSTALLED/orms/node_modules" node orms/drizzle.js"#),
    ("hibernate", r#"java -cp "$INSTALLED/java/*:$INSTALLED/hibernate/*" hibernate/Main.java"#),
    ("liquibase", r#"java -cp "$INSTALLED/java/*:$INSTALLED/liquibase/*" liquibase/Main.java"#),
];

/// The name by which [`migrations`] is chosen, as if it were a client.
const MIGRATIONS: &str = "migrations";

/// Runs stock PostgreSQL clients against Weir.
#[derive(Parser)]
struct Arguments {
    /// The clients to run [default: all]
    #[arg(value_parser = [&COMMANDS.map(|(name, _)| name)[..], &APPLICATIONS.map(|(name, _)| name), &[MIGRATIONS]].concat())]
    only: Vec<String>,
    /// Choose among the whole applications and the further ORMs instead
    #[arg(long)]
    applications: bool,
    /// Where `tools/drivers/install` put the drivers
    #[arg(long, default_value = "target/drivers")]
    installed: PathBuf,
}

/// What runs a shell `command` in `clients/`, for the server at `address`.
fn client_command(command: &str, address: SocketAddr, installed: &Path) -> Command {
    let mut shell = Command::new("sh");
    shell
        .args(["-c", command])
        .current_dir(CLIENTS)
        .env("PGHOST", address.ip().to_string())
        .env("PGPORT", address.port().to_string())
        .envs([("PGUSER", "weir"), ("PGDATABASE", "weir")])
        // A zone with summer time, which some drivers pass on to the server.
        .env("TZ", "Europe/Oslo")
        .env("INSTALLED", installed)
        .stdin(Stdio::null());
    shell
}

struct Server {
    name: &'static str,
    address: SocketAddr,
    /// What each client runs first.
    schema: String,
    /// The real PostgreSQL, which dumps come from and go to.
    control: SocketAddr,
}

impl Server {
    /// What `command` prints when it runs against this server.
    fn transcript(&self, command: &str, installed: &Path) -> Result<String> {
        self.clear()?;
        let (folder, scratch) = (tempfile::tempdir()?, tempfile::tempdir()?);
        let [out, errors] = ["out", "errors"].map(|name| folder.path().join(name));
        let mut client = client_command(command, self.address, installed)
            .env("SCHEMA", &self.schema)
            .env("SCRATCH", scratch.path())
            .env("POSTGRES_HOST", self.control.ip().to_string())
            .env("POSTGRES_PORT", self.control.port().to_string())
            .stdout(File::create(&out)?)
            .stderr(File::create(&errors)?)
            .spawn()?;
        let status = wait_for("the client", || client.try_wait()?.context("it still runs"));
        let _ = client.kill();
        client.wait()?;
        let (out, errors) = (fs::read_to_string(out)?, fs::read_to_string(errors)?);
        let last = out.lines().last().unwrap_or_default();
        let succeeded = status.as_ref().is_ok_and(|status| status.success());
        ensure!(succeeded, "on {}, after {last:?}: {status:?}\n{errors}", self.name);
        Ok(out)
    }

    /// Drops whatever the last client left.
    fn clear(&self) -> Result<()> {
        let mut client = connect(self.address)?;
        for (list, name, kind) in
            [("pg_tables", "tablename", "TABLE"), ("pg_sequences", "sequencename", "SEQUENCE")]
        {
            let query =
                format!("SELECT quote_ident({name}) FROM {list} WHERE schemaname = 'public'");
            for row in client.query(&query, &[])? {
                client.batch_execute(&format!("DROP {kind} {} CASCADE", row.get::<_, &str>(0)))?;
            }
        }
        Ok(())
    }
}

fn compare(ours: &str, theirs: &str) -> Result<()> {
    ensure!(!theirs.is_empty(), "the client printed nothing");
    if ours == theirs {
        return Ok(());
    }
    let only = |who: &str, text: &str, other: &str| -> String {
        let lines = text.lines().filter(|line| !other.lines().any(|same| same == *line));
        lines.map(|line| format!("\n{who:>12}: {line}")).collect()
    };
    let place = ours.lines().zip(theirs.lines()).take_while(|(a, b)| a == b).count() + 1;
    let (ours, theirs) = (only("Weir", ours, theirs), only("PostgreSQL", theirs, ours));
    bail!("the transcripts differ from line {place}{ours}{theirs}")
}

fn main() -> Result<ExitCode> {
    let Arguments { only, applications, installed } = Arguments::parse();
    let installed = installed.canonicalize().context("run `make test-drivers`")?;
    let mut cluster =
        Cluster::start(Options::new(std::env::current_exe()?.with_file_name("weir")))?;
    let postgres = Postgres::start()?;
    let schema = fs::read_to_string(Path::new(CLIENTS).join("schema.sql"))?;
    // PostgreSQL keeps only a plain view current.
    let plain = schema.replace("MATERIALIZED ", "").replace("WITH (key = 'id') ", "");
    let control = postgres.sql();
    let weir = Server { name: "Weir", address: cluster.workers[0].sql(), schema, control };
    let oracle = Server { name: "PostgreSQL", address: control, schema: plain, control };

    let (mut passed, mut failed) = (0, 0);
    let clients: Vec<_> = match applications {
        true => APPLICATIONS
            .map(|(name, it)| {
                (name, Some(format!("dropdb --if-exists --force site && createdb site && {it}")))
            })
            .into(),
        false => COMMANDS
            .iter()
            .map(|&(name, it)| (name, Some(it.to_owned())))
            .chain([(MIGRATIONS, None)])
            .collect(),
    };
    for (name, command) in clients {
        if !only.is_empty() && !only.iter().any(|wanted| wanted == name) {
            continue;
        }
        let outcome = match &command {
            Some(command) => oracle
                .transcript(command, &installed)
                .and_then(|theirs| compare(&weir.transcript(command, &installed)?, &theirs)),
            None => migrations::run(&cluster, &weir, &installed),
        };
        match outcome {
            Ok(()) => passed += 1,
            Err(error) => {
                println!("{name} FAILED: {error:#}");
                failed += 1;
            }
        }
        cluster.check_alive().inspect_err(|_| cluster.print_logs())?;
    }
    println!("{passed} passed, {failed} failed");
    Ok(if failed == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
