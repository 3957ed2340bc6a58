//! A read costs about the rows that it needs, on a real store. Each test counts the rows that the store reads,
//! once with all rows in files, and once as a worker keeps them by default.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use postgres::Client;
use weir_harness::{Cluster, Options, text_rows};

const ROWS: u64 = 60_000;

struct Depot {
    cluster: Cluster,
    client: Client,
}

impl Depot {
    fn each(test: impl Fn(Depot) -> Result<()>) -> Result<()> {
        ["filed", "usual"].into_iter().try_for_each(|way| test(Depot::start(way)?).context(way))
    }

    fn start(way: &str) -> Result<Depot> {
        let (options, keeping) = (Options::new(env!("CARGO_BIN_EXE_weir")), Some(way.into()));
        let cluster = Cluster::start(Options { voters: 1, workers: 1, keeping, ..options })?;
        let mut client = cluster.workers[0].connect()?;
        client.batch_execute(&format!(
            "SET weir.consistency = 'strict';
             CREATE TABLE parcels (id int PRIMARY KEY, depot int NOT NULL, code text NOT NULL, sent int NOT NULL, notes jsonb);
             CREATE INDEX ON parcels (depot, code);
             CREATE INDEX ON parcels (code);
             CREATE INDEX ON parcels (sent);
             INSERT INTO parcels SELECT i, i % 3, 'c' || i, {ROWS} - i, jsonb_build_object('lost', i % 30000 = 1)
               FROM generate_series(1, {ROWS}) i"
        ))?;
        Ok(Depot { cluster, client })
    }

    /// Checks that `sql` gives `rows`, and says by how much it raised each of the `metrics`.
    fn cost<const N: usize>(
        &mut self,
        metrics: [&str; N],
        sql: &str,
        rows: &[&str],
    ) -> Result<[u64; N]> {
        let before = self.cluster.metrics()?;
        let line = |row: Vec<Option<String>>| Vec::from_iter(row.into_iter().flatten()).join("|");
        let given = Vec::from_iter(text_rows(&mut self.client, sql)?.into_iter().map(line));
        ensure!(given == rows, "{sql} gave {given:?}");
        let after = self.cluster.metrics()?;
        Ok(metrics.map(|name| (after.get(name).unwrap() - before.get(name).unwrap()) as u64))
    }

    /// Reads after each `write`, until Weir has learned to do that cheaply.
    fn learns(&mut self, write: &str, read: &str, rows: &[&str]) -> Result<()> {
        let mut costs = Vec::new();
        while costs.len() < 2 || costs[costs.len() - 1] > ROWS / 20 {
            ensure!(costs.len() < 200, "{read} read {costs:?}");
            self.client.batch_execute(write)?;
            costs.push(self.cost([ROWS_READ], read, rows)?[0]);
            std::thread::sleep(Duration::from_millis(100));
        }
        Ok(())
    }
}

const ROWS_READ: &str = "weir_store_rows_scanned_total";
const FUEL: &str = "weir_view_fill_fuel_total";
const SERVED: &str = "weir_store_lookups_served_total";
const RESIDENT: &str = "weir_store_lookups_resident_total";

#[test]
fn a_narrow_range_beats_a_walk_in_the_order_of_the_limit() -> Result<()> {
    Depot::each(|mut depot| {
        depot.client.batch_execute(
        "PREPARE search (text) AS SELECT id FROM parcels WHERE code LIKE $1 ORDER BY id LIMIT 5",
    )?;
        for (sql, rows, most) in [
            (
                "SELECT id FROM parcels WHERE sent < 2 ORDER BY id LIMIT 5",
                &["59999", "60000"][..],
                ROWS / 3,
            ),
            ("SELECT id FROM parcels WHERE sent BETWEEN 3 AND 4 LIMIT 5", &["59996", "59997"], 100),
            (
                "SELECT id FROM parcels WHERE sent BETWEEN 0 AND 99999 ORDER BY id LIMIT 2",
                &["1", "2"],
                ROWS / 3,
            ),
            ("EXECUTE search('c59999%')", &["59999"], 100),
        ] {
            let [read] = depot.cost([ROWS_READ], sql, rows)?;
            ensure!(read < most, "{sql} read {read} rows");
        }
        Ok(())
    })
}

/// The rows that the store scans for a long head vary with how much of it has just been flushed. The fuel does not.
#[test]
fn a_narrow_range_beats_a_walk_of_one_key() -> Result<()> {
    Depot::each(|mut depot| {
        let mut cost = |test| {
            let sql =
                format!("SELECT id FROM parcels WHERE depot = 0 AND {test} ORDER BY code LIMIT 5");
            depot.cost([FUEL, ROWS_READ], &sql, &["59997", "60000"])
        };
        let ([raced, read], [walked, _]) = (cost("sent < 4")?, cost("abs(sent) < 4")?);
        ensure!(2 * raced < walked && read < ROWS / 3, "{raced} against {walked}, and {read} rows");
        Ok(())
    })
}

#[test]
fn rows_that_fail_a_test_get_no_partners() -> Result<()> {
    Depot::each(|mut depot| {
        depot.client.batch_execute(
        "CREATE TABLE bins (id int PRIMARY KEY, parcel int NOT NULL, lane int NOT NULL, age int NOT NULL);
         CREATE TABLE scans (id int PRIMARY KEY, bin int NOT NULL, weight int NOT NULL);
         INSERT INTO bins SELECT i, i, i % 100, i FROM generate_series(1, 30000) i;
         INSERT INTO scans SELECT i, i, 2 FROM generate_series(1, 30000) i;
         CREATE VIEW weights AS SELECT bin AS id, sum(weight) AS weight FROM scans GROUP BY bin;
         CREATE MATERIALIZED VIEW of_root WITH (key = 'lane') AS SELECT lane, avg(weight)::int
           FROM bins LEFT JOIN weights USING (id) WHERE age <= 500 GROUP BY lane;
         CREATE MATERIALIZED VIEW of_partner WITH (key = 'lane') AS SELECT lane, depot, avg(weight)::int
           FROM bins b JOIN parcels p ON p.id = parcel LEFT JOIN weights w ON w.id = b.id
           WHERE sent >= 59900 GROUP BY lane, depot",
    )?;
        // A lane has 300 bins.
        for (sql, row, most) in [
            ("SELECT * FROM of_root WHERE lane = 7", "7|2", 50),
            ("SELECT * FROM of_partner WHERE lane = 8", "8|2|2", 350),
        ] {
            let lookups: u64 = depot.cost([SERVED, RESIDENT], sql, &[row])?.iter().sum();
            ensure!(lookups < most, "{sql} made {lookups} lookups");
        }
        Ok(())
    })
}

#[test]
fn a_filter_with_an_operator_is_learned() -> Result<()> {
    Depot::each(|mut depot| {
        depot.client.batch_execute(
            "CREATE MATERIALIZED VIEW lost WITH (key = 'depot') AS
           SELECT depot, id, sent FROM parcels WHERE notes->>'lost' = 'true'",
        )?;
        let read = "SELECT id, sent > 0 FROM lost WHERE depot = 1 ORDER BY id DESC LIMIT 9";
        depot.learns("UPDATE parcels SET sent = sent + 1 WHERE id = 1", read, &["30001|t", "1|t"])
    })
}

#[test]
fn the_first_row_for_each_computed_value_is_learned() -> Result<()> {
    Depot::each(|mut depot| {
        depot.client.batch_execute(
        "CREATE MATERIALIZED VIEW firsts WITH (key = 'depot') AS SELECT DISTINCT ON (depot, id / 100)
           depot, id / 100 AS batch, id, sent FROM parcels ORDER BY depot, id / 100, id",
    )?;
        let read = "SELECT id, sent > 0 FROM firsts WHERE depot = 1 ORDER BY batch DESC LIMIT 2";
        depot.learns(
            "UPDATE parcels SET sent = sent + 1 WHERE id = 59902",
            read,
            &["59902|t", "59800|t"],
        )
    })
}

#[test]
fn a_short_list_or_range_is_found_before_a_long_one_is_read() -> Result<()> {
    let mut depot = Depot::start("filed")?;
    for (sql, rows) in [
        ("SELECT count(*) FROM parcels WHERE depot = 1 AND sent BETWEEN 10 AND 21", &["4"][..]),
        ("SELECT id FROM parcels WHERE sent < 2 ORDER BY id LIMIT 5", &["59999", "60000"]),
        ("SELECT count(*) FROM parcels WHERE code = 'c7' OR sent < 3", &["4"]),
        ("SELECT id FROM parcels WHERE sent > (SELECT max(sent) - 1 FROM parcels)", &["1"]),
        ("SELECT EXISTS (SELECT FROM parcels WHERE (sent, id) < (30000, 0))", &["t"]),
    ] {
        let [read] = depot.cost([ROWS_READ], sql, rows)?;
        ensure!(read < 150, "{sql} read {read} rows");
    }
    Ok(())
}

#[test]
fn a_partial_index_has_only_its_rows_however_they_come_and_go() -> Result<()> {
    Depot::each(hold_parcels)
}

fn hold_parcels(mut depot: Depot) -> Result<()> {
    depot.client.batch_execute(
        "ALTER TABLE parcels ADD state text DEFAULT 'gone';
         UPDATE parcels SET state = 'held' WHERE id IN (3, 6, 9)",
    )?;
    depot
        .client
        .batch_execute("CREATE INDEX held ON parcels (depot, sent) WHERE state = 'held'")?;
    let page = "SELECT id FROM parcels WHERE depot = 0 AND state = $1 ORDER BY sent LIMIT 2";
    depot.client.batch_execute(&format!("PREPARE page (text) AS {page}"))?;
    for (write, rows) in [
        ("SELECT", &["9", "6"][..]),
        ("UPDATE parcels SET state = 'held' WHERE id = 12", &["12", "9"]),
        ("UPDATE parcels SET sent = -1 WHERE id IN (3, 15)", &["3", "12"]),
        ("UPDATE parcels SET state = NULL WHERE id IN (3, 12, 15)", &["9", "6"]),
        ("BEGIN; UPDATE parcels SET state = 'held' WHERE id = 15", &["15", "9"]),
        ("COMMIT; DELETE FROM parcels WHERE id IN (6, 15, 18)", &["9"]),
        ("ALTER TABLE parcels ALTER sent TYPE numeric", &["9"]),
    ] {
        depot.client.batch_execute(write)?;
        for sql in ["EXECUTE page ('held')", &page.replace("$1", "'held'")] {
            let [read] = depot.cost([ROWS_READ], sql, rows)?;
            ensure!(
                read < 100 || write.starts_with("ALTER"),
                "after {write}, {sql} read {read} rows"
            );
        }
    }
    depot.cost([ROWS_READ], "EXECUTE page ('gone')", &["60000", "59997"])?;
    // A view needs all the rows, and keeps them when the index goes.
    depot.client.batch_execute(
        "CREATE MATERIALIZED VIEW latest WITH (key = 'depot') AS
           SELECT depot, min(sent), count(*) FROM parcels GROUP BY depot",
    )?;
    depot.cost([ROWS_READ], "SELECT * FROM latest WHERE depot = 1", &["1|2|20000"])?;
    depot.client.batch_execute("DROP INDEX held")?;
    depot.cost([ROWS_READ], "SELECT * FROM latest WHERE depot = 2", &["2|1|20000"])?;
    depot.cost([ROWS_READ], "EXECUTE page ('held')", &["9"]).map(drop)
}

#[test]
fn later_pages_of_a_ranking_do_not_compute_it_again() -> Result<()> {
    let mut depot = Depot::start("filed")?;
    depot.client.batch_execute(
        "CREATE TABLE scans (parcel int, nth int, PRIMARY KEY (parcel, nth));
         INSERT INTO scans SELECT i, nth FROM generate_series(1, 4000) i, generate_series(0, i % 2) nth;
         CREATE MATERIALIZED VIEW handled AS SELECT parcel, count(*) AS n FROM scans GROUP BY parcel;
         CREATE INDEX ON handled (n DESC, parcel)",
    )?;
    let mut read = 0;
    for after in (3000..3800).step_by(40) {
        let page = format!(
            "SELECT parcel FROM handled WHERE n < 1 OR n = 1 AND parcel > {after} ORDER BY n DESC, parcel LIMIT 1"
        );
        read += depot.cost([ROWS_READ], &page, &[&(after + 2).to_string()])?[0];
    }
    ensure!(read <= 4 * 6000, "20 pages read {read} rows");
    Ok(())
}
