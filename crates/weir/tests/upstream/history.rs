//! Through failovers, Weir keeps to one server, and never gives up a commit that it has unless it is told to.

use std::process::Command;
use std::time::Duration;

use weir_harness::Postgres;

use crate::link::Link;
use crate::{Pair, answer, small, start_postgres};

const ORDERS: &str =
    "CREATE TABLE orders (id serial PRIMARY KEY, n int); INSERT INTO orders (n) VALUES (0)";
const MORE: &str = "INSERT INTO orders (n) SELECT generate_series(1, 100)";
const COUNT: &str = "SELECT count(*) FROM orders";

impl Pair {
    fn follow_hosts(&mut self, hosts: &str) {
        self.here(&format!("CREATE SUBSCRIPTION site CONNECTION 'postgres://weir@{hosts}/weir' PUBLICATION site WITH (manage_publication)"));
    }

    /// Makes `other` a primary on a new timeline, with all that the upstream has by now.
    fn promote_copy(&self, other: &mut Postgres) {
        self.start_from_backup(other, r#"touch "$0/standby.signal""#);
        assert_eq!(
            answer(&mut other.connect().unwrap(), "SELECT pg_promote(true, 120)").unwrap(),
            "t"
        );
    }

    /// Starts `other` from a backup of the upstream, once a shell has run `prepare`.
    fn start_from_backup(&self, other: &mut Postgres, prepare: &str) {
        other.crash();
        let script = format!(
            r#"rm -r "$0"/*; pg_basebackup -d "$1" -D "$0" -N -c fast; {prepare}; chown -R --reference="$0" "$0""#
        );
        let mut shell = Command::new("sh");
        shell.args(["-ec", &script]).arg(other.data_folder());
        assert!(
            shell
                .arg(format!("postgres://weir@{}/weir", self.postgres.sql()))
                .status()
                .unwrap()
                .success()
        );
        other.restart().unwrap();
    }

    /// A follower of an address that can be pointed at the other server, which is stopped.
    fn behind_a_link() -> (Pair, Link, Postgres) {
        let mut pair = Pair::apart(small(), ORDERS);
        let link = Link::new(pair.postgres.sql(), Duration::ZERO);
        pair.follow_hosts(&link.address.to_string());
        (pair, link, start_postgres())
    }

    /// A follower of two hosts, of which the second has just been promoted beside the first.
    fn with_two_primaries() -> (Pair, Postgres) {
        let (mut pair, mut second) = (Pair::apart(small(), ORDERS), start_postgres());
        pair.follow_hosts(&format!("{},{}", pair.postgres.sql(), second.sql()));
        pair.promote_copy(&mut second);
        pair.upstream = second.connect().unwrap();
        (pair, second)
    }
}

#[test]
fn neither_a_restart_nor_a_cutover_goes_back_to_the_old_primary() {
    let (mut pair, mut second) = Pair::with_two_primaries();
    pair.postgres.crash();
    pair.there(&format!("{MORE}; ALTER TABLE orders ADD UNIQUE (n)"));
    pair.await_answer(COUNT, "101");
    pair.postgres.restart().unwrap();
    pair.while_away(|_| {});
    assert_eq!(pair.here(COUNT), "101");

    second.crash();
    pair.await_error("does not follow from timeline 2");
    assert_eq!(pair.here(&format!("SET weir.max_staleness = '1h'; {COUNT}")), "101");
    pair.refused("DROP SUBSCRIPTION site", "55000");
    second.restart().unwrap();
    pair.upstream = second.connect().unwrap();
    pair.await_answer("SELECT state FROM weir_subscriptions", "following");
    pair.here("DROP SUBSCRIPTION site");
    pair.assert_alike(&["INSERT INTO orders (n) VALUES (1)", "SELECT nextval('orders_id_seq')"]);
    assert_eq!(pair.there("TABLE pg_replication_slots"), "");
}

#[test]
fn a_cutover_is_refused_while_another_host_has_been_promoted() {
    let (mut pair, _second) = Pair::with_two_primaries();
    pair.there(MORE);
    assert!(pair.refused("DROP SUBSCRIPTION site", "55000").contains("has been promoted"));
    pair.postgres.crash();
    pair.await_answer(COUNT, "101");
}

#[test]
fn an_address_that_leads_to_a_new_primary_is_followed_there() {
    let (mut pair, link, mut second) = Pair::behind_a_link();
    pair.promote_copy(&mut second);
    link.point_at(second.sql());
    answer(&mut second.connect().unwrap(), MORE).unwrap();
    if let Err(refusal) = answer(&mut pair.weir, "DROP SUBSCRIPTION site") {
        assert_eq!(refusal.code().code(), "55000");
        pair.await_answer(COUNT, "101");
    }
    assert_eq!(pair.here(COUNT), "101");
}

#[test]
fn a_failover_that_loses_a_write_waits_for_the_operator() {
    let (mut pair, link, mut second) = Pair::behind_a_link();
    pair.promote_copy(&mut second);
    pair.there(MORE);
    assert_eq!(pair.here(COUNT), "101");
    pair.postgres.crash();
    link.point_at(second.sql());
    pair.upstream = second.connect().unwrap();
    // Weir is further along the old timeline than the new one has come, and may not know of that yet.
    pair.there("INSERT INTO orders (n) VALUES (-1)");
    let mut reader = pair.cluster.workers[0].connect().unwrap();
    let earlier = pair.here("SELECT pg_wal_lsn_diff(pg_last_wal_replay_lsn(), '0/0')");
    let earlier = pair
        .there(&format!("SELECT least(pg_current_wal_insert_lsn(), '0/0'::pg_lsn + {earlier})"));
    reader
        .batch_execute(&format!("SET weir.max_staleness = '1h'; SET weir.after_lsn = '{earlier}'"))
        .unwrap();
    assert_eq!(reader.simple_query(COUNT).unwrap_err().code().unwrap().code(), "57P03");
    pair.await_error("its timeline 2 began at");
    assert_eq!(pair.here(&format!("SET weir.max_staleness = '1h'; {COUNT}")), "101");
    pair.here("RESET weir.max_staleness");
    pair.accept_loss();
    pair.there("INSERT INTO orders (n) VALUES (7)");
    pair.assert_same(&["orders"]);
}

#[test]
fn a_backup_that_has_written_past_weir_is_not_taken_for_a_server_that_lost_its_slot() {
    let (mut pair, link, mut second) = Pair::behind_a_link();
    pair.cluster.await_newest_format().unwrap();
    pair.start_from_backup(&mut second, "true");
    pair.there(MORE);
    assert_eq!(pair.here(COUNT), "101");
    pair.upstream = second.connect().unwrap();
    for _ in 0..3 {
        pair.there("UPDATE orders SET n = n + 1; SELECT pg_switch_wal()");
    }
    pair.postgres.crash();
    link.point_at(second.sql());
    pair.await_error("may have been restored");
    // No other failure makes it forget.
    second.crash();
    pair.await_answer("SELECT last_error LIKE '%restored%' FROM weir_subscriptions", "f");
    second.restart().unwrap();
    pair.upstream = second.connect().unwrap();
    pair.await_error("may have been restored");
    assert_eq!(pair.here(&format!("SET weir.max_staleness = '1h'; {COUNT}")), "101");
    pair.here("RESET weir.max_staleness");
    pair.accept_loss();
    pair.assert_same(&["orders"]);
}

#[test]
fn a_copy_says_which_transaction_it_waits_for() {
    let mut pair = Pair::managing(ORDERS);
    let url = format!("postgres://weir@{}/postgres", pair.postgres.sql());
    let mut other = postgres::Client::connect(&url, postgres::NoTls).unwrap();
    let pid =
        answer(&mut other, "BEGIN; CREATE TABLE scratch (); SELECT pg_backend_pid()").unwrap();
    pair.there("VACUUM FULL orders");
    let awaited = format!("process {pid} in database postgres");
    pair.await_error(&awaited);
    assert!(pair.here("SELECT error FROM weir_subscription_tables").contains(&awaited));
    assert!(pair.problems().contains(&awaited));
    answer(&mut other, "COMMIT").unwrap();
    pair.await_answer(COUNT, "1");
    assert_eq!(pair.here("SELECT last_error FROM weir_subscriptions"), "NULL");
}

#[test]
fn no_position_passes_a_migration_that_weir_has_yet_to_see() {
    let mut pair =
        Pair::apart(small(), &format!("{ORDERS}; CREATE TABLE other (id int PRIMARY KEY)"));
    let link = Link::new(pair.postgres.sql(), Duration::from_millis(5));
    pair.follow_hosts(&link.address.to_string());
    pair.here("SET weir.consistency = session; SET weir.max_staleness = '1h'");
    for n in 1..=8 {
        // The second comes while Weir is following the first.
        pair.there(&format!("ALTER TABLE other ADD c{n} int"));
        pair.await_answer(
            &format!("SELECT count(*) FROM pg_attribute WHERE attname = 'c{n}'"),
            "1",
        );
        pair.there("ALTER TABLE orders ALTER n TYPE int USING n + 1");
        let lsn = pair.there("SELECT pg_current_wal_insert_lsn()");
        if n % 2 == 0 {
            pair.here(&format!("SET weir.after_lsn = '{lsn}'"));
        } else {
            let is_replayed =
                format!("SELECT pg_wal_lsn_diff(pg_last_wal_replay_lsn(), '{lsn}') >= 0");
            pair.await_answer(&is_replayed, "t");
        }
        assert_eq!(pair.here("SELECT n FROM orders"), n.to_string());
    }
}

#[test]
fn the_replayed_position_stops_short_of_a_commit_that_cannot_be_seen_yet() {
    const WAITING: &str = "FROM pg_stat_activity WHERE wait_event = 'SyncRep'";
    let mut pair = Pair::managing(ORDERS);
    pair.cluster.await_newest_format().unwrap();
    pair.there("ALTER SYSTEM SET synchronous_standby_names = 'absent'");
    pair.postgres.crash();
    pair.postgres.restart().unwrap();
    pair.upstream = pair.postgres.connect().unwrap();
    pair.assert_same(&["orders"]);
    let [mut idle, mut migrator] = [(); 2].map(|()| pair.postgres.connect().unwrap());
    idle.batch_execute("BEGIN; SELECT pg_current_xact_id()").unwrap();
    let migration = std::thread::spawn(move || {
        migrator
            .batch_execute("SET synchronous_commit = on; ALTER TABLE orders ADD more int")
            .unwrap()
    });
    pair.await_there(&format!("SELECT count(*) {WAITING}"), "1");
    let has_passed = |what: &str, lsn: &str| {
        format!("SELECT pg_wal_lsn_diff({what}, '{lsn}') >= 0 FROM weir_subscriptions")
    };
    let lsn = pair.there("SELECT pg_current_wal_flush_lsn()");
    pair.await_answer(&has_passed("lsn", &lsn), "t");
    let replayed = pair.here("SELECT pg_last_wal_replay_lsn()");
    assert_eq!(pair.there(&format!("SELECT '{replayed}' < pg_current_wal_flush_lsn()")), "t");

    pair.there(&format!("SELECT pg_cancel_backend(pid) {WAITING}"));
    migration.join().unwrap();
    let lsn = pair.there("SELECT pg_current_wal_flush_lsn()");
    pair.await_answer(&has_passed("pg_last_wal_replay_lsn()", &lsn), "t");
    pair.here("SET weir.consistency = session; SELECT more FROM orders");
}
