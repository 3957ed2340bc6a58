//! The rule of upkeep, on generated views: following a key never costs more, between two reads, than computing it again.
//!
//! The tests count work, and none looks at a clock.

#[path = "upkeep/heavy.rs"]
mod heavy;

use anyhow::{Result, ensure};
use postgres::Client;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use weir_harness::{Cluster, Options, text_rows};

const REGIONS: u32 = 6;
const FARMS: u32 = 12;
const HIVES: u32 = 72;
const JARS: u32 = 1440;
const VIEWS: usize = 24;

/// What a view may read from. Each has a region, a farm, a hive, a weight and a time.
const SOURCES: [&str; 5] = [
    "jars JOIN hives USING (hive) JOIN farms USING (farm)",
    "hives JOIN farms USING (farm) LEFT JOIN jars USING (hive)",
    "hives JOIN farms USING (farm) LEFT JOIN (SELECT hive, sum(grams) AS grams, max(due) AS due FROM jars GROUP BY hive) y USING (hive)",
    "hives JOIN farms USING (farm) JOIN (SELECT hive, min(grams) AS grams, min(due) AS due FROM jars GROUP BY hive) y USING (hive)",
    "(SELECT hive, grams, due, hive % 12 AS farm, hive % 6 AS region, hive % 5 AS queen FROM jars) j",
];
const FILTERS: [&str; 4] = ["true", "queen > 1", "grams > 20", "region <> queen"];
const AGGREGATES: [&str; 6] = [
    "count(*)",
    "sum(grams)",
    "min(grams)",
    "max(grams)",
    "count(DISTINCT hive)",
    "count(*) FILTER (WHERE due > now())",
];
const KEYS: [(&str, u32); 3] = [("region", REGIONS), ("farm", FARMS), ("hive", 40)];

/// A view's query, the column of its key, how many keys are read, and the end of a read.
struct View {
    query: String,
    key: &'static str,
    keys: u32,
    order: &'static str,
}

impl View {
    fn random(rng: &mut StdRng) -> View {
        let [source, filter, aggregate] =
            [&SOURCES[..], &FILTERS, &AGGREGATES].map(|it| it.choose(rng).unwrap());
        let &(key, keys) = KEYS.choose(rng).unwrap();
        let (group, order) = match key != "hive" && rng.random_bool(0.4) {
            true => (", hive", "ORDER BY total DESC, hive LIMIT 3"),
            false => ("", ""),
        };
        let query = format!(
            "SELECT {key}{group}, {aggregate} AS total FROM {source} WHERE {filter} GROUP BY {key}{group}"
        );
        View { query, key, keys, order }
    }

    fn read(&self, from: &str, key: u32) -> String {
        format!("SELECT * FROM {from} WHERE {} = {key} {}", self.key, self.order)
    }
}

struct Site {
    cluster: Cluster,
    client: Client,
    views: Vec<View>,
    rng: StdRng,
}

impl Site {
    fn start(seed: u64, workers: usize) -> Result<Site> {
        let cluster = Cluster::start(Options {
            voters: 1,
            workers,
            ..Options::new(env!("CARGO_BIN_EXE_weir"))
        })?;
        let (mut client, mut rng) = (cluster.workers[0].connect()?, StdRng::seed_from_u64(seed));
        client.batch_execute(&format!(
            "CREATE TABLE farms (farm int PRIMARY KEY, region int NOT NULL);
             CREATE TABLE hives (hive int PRIMARY KEY, farm int NOT NULL, queen int NOT NULL);
             CREATE TABLE jars (jar int PRIMARY KEY, hive int NOT NULL, grams int NOT NULL, due timestamptz DEFAULT '2100-01-01');
             INSERT INTO farms SELECT n, n % {REGIONS} FROM generate_series(0, {FARMS} - 1) n;
             INSERT INTO hives SELECT n, n % {FARMS}, n % 5 FROM generate_series(0, {HIVES} - 1) n;
             INSERT INTO jars SELECT n, n % {HIVES}, n * 37 % 101 FROM generate_series(0, {JARS} - 1) n"
        ))?;
        let views = Vec::from_iter((0..VIEWS).map(|_| View::random(&mut rng)));
        for (nth, View { query, key, order, .. }) in views.iter().enumerate() {
            client.batch_execute(&format!(
                "CREATE MATERIALIZED VIEW v{nth} WITH (key = '{key}') AS {query}"
            ))?;
            if !order.is_empty() {
                client
                    .batch_execute(&format!("CREATE INDEX ON v{nth} ({key}, total DESC, hive)"))?;
            }
        }
        Ok(Site { cluster, client, views, rng })
    }

    /// The work of all workers during `work`: their operators' cost, and what their stores read, with 16 for a lookup.
    fn cost(&mut self, work: impl FnOnce(&mut Site) -> Result<()>) -> Result<[u64; 2]> {
        let sample = |cluster: &Cluster| -> Result<[u64; 2]> {
            for worker in &cluster.workers {
                let mut client = worker.connect()?;
                client.batch_execute("SET weir.consistency = strict")?;
                client.batch_execute("SELECT 1 FROM farms WHERE farm = -1")?;
            }
            let metrics = cluster.metrics()?;
            let get = |name| anyhow::Ok(metrics.get(&format!("weir_{name}_total"))? as u64);
            Ok([
                get("operator_cost")?,
                get("store_rows_scanned")? + 16 * get("store_lookups_served")?,
            ])
        };
        let before = sample(&self.cluster)?;
        work(self)?;
        let after = sample(&self.cluster)?;
        Ok([after[0] - before[0], after[1] - before[1]])
    }

    fn read_each_key(&mut self) -> Result<()> {
        for (nth, view) in self.views.iter().enumerate() {
            (0..view.keys).try_for_each(|key| {
                self.client.batch_execute(&view.read(&format!("v{nth}"), key))
            })?;
        }
        Ok(())
    }

    fn write(&mut self, count: u64) -> Result<()> {
        for _ in 0..count {
            let mut below = |end| self.rng.random_range(0..end);
            let sql = match below(20) {
                0 => format!(
                    "UPDATE farms SET region = {} WHERE farm = {}",
                    below(REGIONS),
                    below(FARMS)
                ),
                1..=2 => format!(
                    "UPDATE hives SET farm = {}, queen = {} WHERE hive = {}",
                    below(FARMS),
                    below(5),
                    below(HIVES)
                ),
                3..=6 => {
                    format!("UPDATE jars SET hive = {} WHERE jar = {}", below(HIVES), below(JARS))
                }
                _ => format!("UPDATE jars SET grams = {} WHERE jar = {}", below(101), below(JARS)),
            };
            self.client.batch_execute(&sql)?;
        }
        Ok(())
    }

    /// Compares some keys of each view with its query.
    fn check(&mut self) -> Result<()> {
        for (nth, view) in self.views.iter().enumerate() {
            for key in 0..3 {
                // A volatile call keeps the query from being taken for the view.
                let query = format!(
                    "({}) q",
                    view.query
                        .replace(" GROUP BY", " AND random() < 2 GROUP BY")
                        .replace("jars AND", "jars WHERE")
                );
                let [kept, computed] = [format!("v{nth}"), query]
                    .map(|from| text_rows(&mut self.client, &view.read(&from, key)));
                let (kept, computed) = (kept?, computed?);
                ensure!(
                    kept == computed,
                    "{kept:?} for {computed:?}, at key {key} of {}",
                    view.query
                );
            }
        }
        Ok(())
    }
}

#[test]
fn keys_that_were_read_once_soon_cost_a_write_nearly_nothing() -> Result<()> {
    const WRITES: u64 = 500;
    for (seed, workers) in [(1, 1), (2, 1), (3, 5)] {
        let mut site = Site::start(seed, workers)?;
        let [_, computing] = site.cost(Site::read_each_key)?;
        let mut rounds = vec![site.cost(|site| site.write(WRITES))?];
        ensure!(rounds[0][0] > 20 * WRITES, "no key was followed: {rounds:?}");
        // A write reads the row that it changes.
        while rounds
            .last()
            .is_some_and(|&[following, read]| following > 2 * WRITES || read > 20 * WRITES)
        {
            ensure!(rounds.len() < 14, "seed {seed}: rounds of {WRITES} writes cost {rounds:?}");
            rounds.push(site.cost(|site| site.write(WRITES))?);
        }
        println!("seed {seed}: the keys cost {computing}, and rounds of writes {rounds:?}");
        site.check()?;
    }
    Ok(())
}

#[test]
fn keys_that_keep_being_read_stay_followed() -> Result<()> {
    let mut site = Site::start(4, 1)?;
    let [_, computing] = site.cost(Site::read_each_key)?;
    let mut round = || {
        site.cost(|site| {
            (0..10).try_for_each(|_| site.write(2).and_then(|()| site.read_each_key()))
        })
    };
    let [_, read] = [round()?, round()?][1];
    ensure!(read <= computing, "ten more reads of each key cost {read}, and the first {computing}");
    site.check()
}
