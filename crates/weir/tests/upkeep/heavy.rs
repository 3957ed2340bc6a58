//! The same rule where following a change takes the lookup of a heavy key, as under an aggregate of aggregates.

use anyhow::{Result, ensure};
use postgres::Client;
use weir_harness::{Cluster, Options, text_rows};

const JOINED: &str =
    "votes v JOIN stories s ON s.id = v.story JOIN users u ON u.id = v.voter WHERE true";
/// Each has one key or a few, above groups that no index leads to. `{}` is the joined rows.
const VIEWS: [&str; 4] = [
    "SELECT count(DISTINCT v.voter + s.topic) AS n FROM {}",
    "SELECT team, count(*) AS n, sum(votes) AS votes, max(points) AS best
     FROM (SELECT u.team, s.topic, count(*) AS votes, sum(v.points) AS points FROM {} GROUP BY 1, 2) t GROUP BY team",
    "SELECT votes, count(*) AS n FROM (SELECT v.voter % 97 + s.topic, count(*) AS votes FROM {} GROUP BY 1) t GROUP BY votes",
    "SELECT max(v.id + s.topic) AS n FROM {}",
];
/// Writes that each reach many of those groups. `{}` is the number of the view.
const BURSTS: [&str; 2] = [
    "INSERT INTO votes SELECT 1000000 + n, n * 7 % 500, n * 13 % 400, n % 7 FROM generate_series(1, 60) n",
    "DELETE FROM votes WHERE id % 100 = {}",
];
/// Each of two owners may spend one computing on following, and overdraw that by one lookup. The key is then computed again.
const MAX_COMPUTINGS: u64 = 8;
/// Each may also spend 64 Ki rows on any batch, and as many on a replay. A key that proves heavy has first been tried at both.
const ALLOWED_ROWS: u64 = 8 << 16;

/// The rows that all stores read while one client does some `work` and then reads a `view`, which must equal its `query`.
fn cost_of_read(
    (cluster, client): (&Cluster, &mut Client),
    work: &str,
    query: &str,
) -> Result<u64> {
    let scanned = || anyhow::Ok(cluster.metrics()?.get("weir_store_rows_scanned_total")? as u64);
    let before = scanned()?;
    client.batch_execute(work)?;
    let mut kept = text_rows(client, "SELECT * FROM v")?;
    let cost = scanned()? - before;
    // A volatile call keeps the query from being taken for the view.
    let mut computed = text_rows(client, &query.replace("WHERE true", "WHERE random() < 2"))?;
    kept.sort();
    computed.sort();
    ensure!(kept == computed, "{kept:?} for {computed:?}, in {query}");
    Ok(cost)
}

#[test]
fn a_write_that_reaches_many_heavy_groups_costs_a_few_computings_of_the_view() -> Result<()> {
    for votes in [10_000, 30_000] {
        // With more workers, the count would depend on how soon each answers the others.
        let options = Options { voters: 1, workers: 1, ..Options::new(env!("CARGO_BIN_EXE_weir")) };
        let cluster = Cluster::start(options)?;
        let mut client = cluster.workers[0].connect()?;
        client.batch_execute(&format!(
            "CREATE TABLE users (id int PRIMARY KEY, team int NOT NULL);
             CREATE TABLE stories (id int PRIMARY KEY, topic int NOT NULL);
             CREATE TABLE votes (id int PRIMARY KEY, story int NOT NULL, voter int NOT NULL, points int NOT NULL);
             INSERT INTO users SELECT n, n % 3 FROM generate_series(0, 399) n;
             INSERT INTO stories SELECT n, n % 12 FROM generate_series(0, 499) n;
             INSERT INTO votes SELECT n, n % 500 * (n % 499) / 500, (n * 13 + n / 11) % 400, n % 7
             FROM generate_series(1, {votes}) n;
             SET weir.consistency = strict"
        ))?;
        for (nth, query) in VIEWS.iter().map(|it| it.replace("{}", JOINED)).enumerate() {
            let create = format!("CREATE MATERIALIZED VIEW v AS {query}");
            let computing = cost_of_read((&cluster, &mut client), &create, &query)?;
            for burst in BURSTS.map(|it| it.replace("{}", &nth.to_string())) {
                let cost = cost_of_read((&cluster, &mut client), &burst, &query)?;
                println!("{votes} votes: {cost} rows, against {computing}");
                ensure!(
                    cost <= MAX_COMPUTINGS * computing + ALLOWED_ROWS,
                    "{cost} rows for {computing}: {query}"
                );
            }
            client
                .batch_execute("DROP MATERIALIZED VIEW v; DELETE FROM votes WHERE id > 1000000")?;
        }
    }
    Ok(())
}
