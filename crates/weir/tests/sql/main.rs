//! Runs the `sqllogictest` files in `tests/sql` on a real PostgreSQL and on real Weir clusters.
//!
//! Each file runs on two clusters: one holds every key that is read, so that later writes must
//! maintain it, and the other evicts every key after each read. On both, each query also runs as a
//! keyed and as a whole view (see `mirror`). `WEIR_BLESS=1` first rewrites the files' answers with
//! PostgreSQL's.

mod connection;
mod mirror;

use std::future::ready;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use sqllogictest::{Runner, default_normalizer, default_validator, strict_column_validator};
use weir_harness::{Cluster, Options, Postgres};

use crate::connection::Connection;
use crate::mirror::Mirrors;

fn check(name: &str) {
    let file = PathBuf::from(format!("{}/../../tests/sql/{name}.slt", env!("CARGO_MANIFEST_DIR")));
    if std::env::var_os("WEIR_BLESS").is_some() {
        bless(&file);
    }
    let postgres = Postgres::start().unwrap();
    run(&file, "postgres", || Connection::to_postgres(postgres.connect().unwrap()));

    for (view_memory, evicts) in [("64MiB", false), ("1B", true)] {
        let options = Options::new(env!("CARGO_BIN_EXE_weir"));
        let options = Options { voters: 1, view_memory: Some(view_memory.into()), ..options };
        let cluster = Cluster::start(options).unwrap();
        let mut workers = cluster.workers.iter().cycle().map(|worker| {
            let mut client = worker.connect().unwrap();
            client.batch_execute("SET weir.consistency = strict").unwrap();
            client
        });
        let mirrors = Arc::new(Mutex::new(Mirrors::new(workers.next().unwrap())));
        run(&file, "weir", || Connection::to_weir(workers.next().unwrap(), mirrors.clone()));
        let evictions = cluster.metrics().unwrap().get("weir_view_evictions_total").unwrap();
        assert_eq!(evictions > 0.0, evicts, "{evictions} evictions at {view_memory}");
    }
}

fn run(file: &Path, label: &str, mut connect: impl FnMut() -> Connection) {
    let mut runner = Runner::new(|| ready(Ok(connect())));
    runner.add_label(label);
    runner.with_column_validator(strict_column_validator);
    if let Err(error) = runner.run_file(file) {
        panic!("on {label}: {}", error.display(false));
    }
}

fn bless(file: &Path) {
    let postgres = Postgres::start().unwrap();
    let mut runner =
        Runner::new(|| ready(Ok(Connection::to_postgres(postgres.connect().unwrap()))));
    runner.add_label("postgres");
    let update = runner.update_test_file(
        file,
        " ",
        default_validator,
        default_normalizer,
        strict_column_validator,
    );
    futures::executor::block_on(update).unwrap();
}

macro_rules! files {
    ($($name:ident),*) => {
        $(#[test]
        fn $name() {
            check(stringify!($name));
        })*

        #[test]
        fn every_file_is_run() {
            let folder = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/sql");
            assert_eq!(std::fs::read_dir(folder).unwrap().count(), [$(stringify!($name)),*].len());
        }
    };
}

files!(
    aggregates,
    chains,
    collations,
    sequence,
    constraints,
    copy,
    composites,
    enums,
    families,
    deferred,
    domains,
    forum,
    generated,
    identity,
    idioms,
    joins,
    keyless,
    merge,
    methods,
    extensions,
    nested_writes,
    ranges,
    unique,
    order,
    planner,
    reads,
    rewrites,
    routines,
    series,
    sets,
    spellings,
    subplans,
    subqueries,
    tables,
    ties,
    dates_and_times,
    transactions,
    types,
    volatile,
    writes
);
