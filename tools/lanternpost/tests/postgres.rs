//! The checker against a real PostgreSQL: silent when it is right, and loud when it is made wrong.

use std::path::Path;

use anyhow::Context;
use lanternpost::{Cache, Clients, Flaws, Hooks, Load, Login, Part, Site, Target, Trial};
use weir_harness::{Postgres, Redis, wait_for};

const TRIAL: Trial = Trial {
    rate: Some(2000.0),
    warm_up_s: 0,
    seconds: 4,
    migrate: true,
    keyed_only: false,
    clients: Clients { threads: 1, readers: 4, writers: 4, depth: 4, round_us: 200, together: 1 },
};

fn loaded() -> (Postgres, Site, Target) {
    let postgres = Postgres::start().unwrap();
    let (site, target) = (Site::new(7, 0.02).unwrap(), Target::postgres(&postgres));
    target.create_site(&site, Part::WHOLE, drop).unwrap();
    (postgres, site, target)
}

/// Runs a trial after `story_votes` was replaced by `replacement`, which can use `genuine`.
fn flaws_with(replacement: &str) -> (Flaws, Load, Postgres) {
    let (postgres, site, target) = loaded();
    let swap = format!("ALTER VIEW story_votes RENAME TO genuine; {replacement}");
    postgres.connect().unwrap().batch_execute(&swap).unwrap();
    let mut load = Load::new(site, Part::WHOLE, target).unwrap();
    (load.run(&TRIAL, Hooks::default()).unwrap().record.flaws, load, postgres)
}

#[test]
fn right_answers_pass_and_a_site_serves_one_run() {
    let (_postgres, site, target) = loaded();
    let mut load = Load::new(site, Part::WHOLE, target.clone()).unwrap();
    let report = load.run(&TRIAL, Hooks::default()).unwrap();
    assert_eq!(report.record.flaws, Flaws::default());
    assert!(report.migration.as_ref().unwrap().until_s.is_ok(), "{report}");
    let total = report.total();
    assert!(total.answers > 0 && (7500..8500).contains(&total.reads.count()), "{report}");
    assert!((30..50).contains(&(total.reads.count() / total.writes.count())), "{report}");
    load.verify(100).unwrap();
    assert!(Load::new(site, Part::WHOLE, target).is_err());
}

#[test]
fn each_part_goes_on_from_the_state_of_its_last_run_and_of_no_other() {
    let (_postgres, site, target) = loaded();
    let folder = tempfile::tempdir().unwrap();
    let trial = Trial { migrate: false, seconds: 1, ..TRIAL };
    let file = |part: u8, run: u8| folder.path().join(format!("{part}-{run}"));
    let resume = |part: u8, file: &Path| {
        Load::resume(site, format!("{part}/2").parse().unwrap(), target.clone(), file)
    };
    for (part, run) in [(1, 0), (1, 1), (2, 0), (2, 1)] {
        let mut load = resume(part, &file(part, run)).unwrap();
        assert_eq!(load.run(&trial, Hooks::default()).unwrap().record.flaws, Flaws::default());
        load.save(&file(part, run + 1)).unwrap();
    }
    for (part, other) in [(1, 2), (2, 1)] {
        for wrong in [file(part, 0), file(part, 1), file(other, 2)] {
            assert!(resume(part, &wrong).is_err());
        }
        resume(part, &file(part, 2)).unwrap().verify(100).unwrap();
    }
}

#[test]
fn a_server_that_demands_a_password_can_be_driven() {
    let (postgres, site, target) = loaded();
    let mut client = postgres.connect().unwrap();
    client.batch_execute("CREATE ROLE visitor SUPERUSER LOGIN PASSWORD 'lantern'").unwrap();
    let rules: String = client.query_one("SHOW hba_file", &[]).unwrap().get(0);
    std::fs::write(rules, "host all visitor all scram-sha-256\nhost all all all trust\n").unwrap();
    client.batch_execute("SELECT pg_reload_conf()").unwrap();
    let (host, port) = (postgres.sql().ip(), postgres.sql().port());
    let stranger = format!("host={host} port={port} user=visitor dbname=weir");
    let is_refused = || postgres::Client::connect(&stranger, postgres::NoTls).is_err();
    wait_for("the new rules", || is_refused().then_some(()).context("it is let in")).unwrap();

    let login = Login { user: "visitor".into(), password: "lantern".into(), ..Login::default() };
    let mut load = Load::new(site, Part::WHOLE, Target { login, ..target }).unwrap();
    let trial = Trial { rate: Some(200.0), migrate: false, seconds: 1, ..TRIAL };
    let report = load.run(&trial, Hooks::default()).unwrap();
    assert!(report.total().answers > 0 && report.record.flaws.is_empty(), "{report}");
}

#[test]
fn right_answers_of_the_hard_site_pass() {
    hard_site_passes(|_| Ok(()));
}

#[test]
fn tuning_changes_no_answer_of_the_hard_site() {
    hard_site_passes(Load::tune);
}

fn hard_site_passes(prepare: fn(&Load) -> anyhow::Result<()>) {
    let postgres = Postgres::start().unwrap();
    let (site, target) = (Site::new(7, 0.02).unwrap().hard(), Target::postgres(&postgres));
    target.create_site(&site, Part::WHOLE, drop).unwrap();
    let mut load = Load::new(site, Part::WHOLE, target).unwrap();
    prepare(&load).unwrap();
    let trial = Trial { rate: Some(500.0), migrate: false, ..TRIAL };
    let report = load.run(&trial, Hooks::default()).unwrap();
    assert_eq!(report.record.flaws, Flaws::default());
    assert!(report.total().answers > 0, "{report}");
    load.verify(5).unwrap();
}

#[test]
fn parts_that_know_nothing_of_each_other_raise_no_false_alarm() {
    let (_postgres, site, target) = loaded();
    let mut loads =
        ["1/2", "2/2"].map(|i| Load::new(site, i.parse().unwrap(), target.clone()).unwrap());
    let trial = Trial { rate: None, ..TRIAL };
    let [mut first, second] = std::thread::scope(|scope| {
        let running =
            loads.each_mut().map(|load| scope.spawn(|| load.run(&trial, Hooks::default())));
        running.map(|thread| thread.join().unwrap().unwrap())
    });
    first.merge(second).unwrap();
    assert_eq!(first.record.flaws, Flaws::default());
    assert!(first.total().writes.count() > 0);
    loads.iter().for_each(|load| load.settle().unwrap());
    for load in &loads {
        load.verify(100).unwrap();
    }
}

#[test]
fn a_cache_is_fresh_enough_only_if_its_entries_expire() {
    for expires in [true, false] {
        let ((_postgres, site, target), redis) = (loaded(), Redis::start(None).unwrap());
        let cache = Some(Cache { servers: vec![redis.address()], expires });
        let mut load = Load::new(site, Part::WHOLE, Target { cache, ..target }).unwrap();
        let report = load.run(&TRIAL, Hooks::default()).unwrap();
        let flaws = &report.record.flaws;
        assert!(report.total().answers > 0 && flaws.wrong + flaws.errors == 0, "{report}");
        assert_eq!(flaws.stale == 0, expires, "{report}");
    }
}

#[test]
fn a_vote_too_many_is_wrong() {
    let (flaws, load, _postgres) = flaws_with(
        "CREATE VIEW story_votes AS SELECT id, title, votes + (id % 10 = 0)::int AS votes FROM genuine",
    );
    assert!(flaws.wrong > 0, "{flaws:?}");
    assert!(load.verify(100).is_err());
}

#[test]
fn a_view_that_is_never_refreshed_is_stale() {
    let (flaws, load, _postgres) =
        flaws_with("CREATE MATERIALIZED VIEW story_votes AS SELECT * FROM genuine");
    assert!(flaws.stale > 0 && flaws.wrong == 0, "{flaws:?}");
    assert!(load.verify(100).is_err());
}
