//! SQL: any text, through a worker's parser, binder, optimizer, executor, compiler and views.
//!
//! The first byte chooses the tables. Any error is a fine answer.

use std::collections::BTreeMap;

use rand::{Rng, rngs::StdRng, seq::IndexedRandom};

use crate::cluster::{Cluster, Fixture, Image};
use crate::scripts::{self, Script};
use crate::session::Session;
use crate::{MAX_BYTES_PER_INPUT, Target, tokens, within_memory};

/// With this bit in the first byte, a query is also kept as two views while its tables change.
const AS_VIEWS: u8 = 0x80;

pub struct Sql {
    scripts: Vec<Script>,
    fixtures: BTreeMap<usize, Fixture>,
}

impl Sql {
    pub fn new() -> Self {
        Self { scripts: scripts::all(), fixtures: BTreeMap::new() }
    }

    fn script_of(&self, first: u8) -> usize {
        usize::from(first & !AS_VIEWS) % self.scripts.len()
    }
}

impl Target for Sql {
    fn seeds(&mut self) -> Vec<Vec<u8>> {
        let mut seeds = Vec::new();
        for (first, script) in (0..).zip(&self.scripts) {
            for (nth, text) in script.statements.iter().enumerate() {
                let first = if nth % 5 == 0 { first | AS_VIEWS } else { first };
                seeds.push([&[first], text.as_bytes()].concat());
            }
        }
        seeds
    }

    fn feed(&mut self, input: &[u8]) {
        let Some((&first, text)) = input.split_first() else { return };
        let script = self.script_of(first);
        let setup = &self.scripts[script].setup;
        let fixture =
            self.fixtures.entry(script).or_insert_with(|| Fixture::new(Image::after(setup)));
        let work = async |cluster: &Cluster| {
            let mut session = cluster.session(0).await;
            let rows = session.query(text).await;
            if let (Some(rows), Ok(text), AS_VIEWS) = (rows, str::from_utf8(text), first & AS_VIEWS)
            {
                let key = rows.first().and_then(|row| str::from_utf8(row.first()?).ok());
                keep_as_views(&mut session, text, key.unwrap_or("1"), setup).await;
            }
        };
        within_memory(MAX_BYTES_PER_INPUT, || fixture.with(work));
    }

    fn mutate(&self, input: &[u8], random: &mut StdRng) -> Option<Vec<u8>> {
        let (&first, text) = input.split_first()?;
        let own = &self.scripts[self.script_of(first)];
        let script = if random.random_ratio(2, 3) { own } else { self.scripts.choose(random)? };
        let donor = script.statements.choose(random)?;
        let text = tokens::mutate(str::from_utf8(text).ok()?, donor, random)?;
        let first = if random.random_ratio(1, 8) { first | AS_VIEWS } else { first & !AS_VIEWS };
        Some([&[first], text.as_bytes()].concat())
    }
}

/// Reads the views as the tables that the query names are emptied, and filled again.
async fn keep_as_views(session: &mut Session, query: &str, key: &str, setup: &[String]) {
    let mut is_kept = false;
    for view in ["whole (c0)", "keyed (c0) WITH (key = 'c0')"] {
        let create = format!("CREATE MATERIALIZED VIEW {view} AS {query}");
        is_kept |= session.query(create.as_bytes()).await.is_some();
    }
    if !is_kept {
        return;
    }
    let words = tokens::split(query);
    let is_named = |table: &&str| words.contains(table);
    let inserts: Vec<_> = (setup.iter())
        .filter_map(|text| Some((text.strip_prefix("INSERT INTO ")?.split(' ').next()?, text)))
        .filter(|(table, _)| is_named(table))
        .collect();
    let deletes = inserts.iter().map(|(table, _)| format!("DELETE FROM {table}"));
    let writes = deletes.chain(inserts.iter().map(|(_, text)| text.to_string()));
    let lookup = format!("SELECT * FROM keyed WHERE c0 = '{}'", key.replace('\'', "''"));
    for write in [String::new()].into_iter().chain(writes) {
        for text in [&write, "SELECT * FROM whole", &lookup] {
            session.query(text.as_bytes()).await;
        }
    }
}

/// Seeds that fail at once, for want of a table, would leave the search nothing to start from.
#[test]
fn many_seeds_of_each_script_run() {
    for (nth, Script { setup, statements }) in scripts::all().into_iter().enumerate() {
        let mut fixture = Fixture::new(Image::after(&setup));
        let sample: Vec<_> = statements.iter().step_by(3).collect();
        let runs = |text: &str| {
            let ask = async |c: &Cluster| c.session(0).await.query(text.as_bytes()).await;
            fixture.with(ask).is_some()
        };
        let good = sample.iter().map(|text| text.as_str()).map(runs).filter(|ran| *ran).count();
        // Some scripts are mostly mistakes, on purpose.
        assert!(good * 8 > sample.len(), "script {nth}: {good} of {}", sample.len());
    }
}
