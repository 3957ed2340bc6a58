//! Real processes under load lose no acknowledged write and give no wrong answer when nodes are killed.
//!
//! The load checks every answer as it comes. Afterwards the same writes are made on a real PostgreSQL,
//! and every table and every view has to be equal in the two.

use anyhow::Result;
use lanternpost::{Clients, Crash, Flaws, Hooks, Load, Part, Site, TABLES, Target, Trial, View};
use postgres::Client;
use weir_harness::{Cluster, Options, Postgres, text_rows};

const SCALE: f64 = 0.03;
/// Every account, story and topic at that scale, and some that do not exist or were made under load.
const KEYS: std::ops::Range<u64> = 0..320;
const TRIAL: Trial = Trial {
    rate: Some(2000.0),
    warm_up_s: 1,
    seconds: 9,
    migrate: false,
    keyed_only: false,
    clients: Clients { threads: 1, readers: 12, writers: 12, depth: 8, round_us: 200, together: 1 },
};

/// Kills a worker and the leader at once.
struct WorkerAndLeader<'a> {
    cluster: &'a mut Cluster,
    worker: usize,
}

impl Crash for WorkerAndLeader<'_> {
    fn choose(&mut self) -> String {
        format!("worker-{} and the leader", self.worker)
    }

    fn kill(&mut self) -> Result<()> {
        let leader = self.cluster.leader()?;
        self.cluster.workers[self.worker].kill()?;
        self.cluster.voters[leader].kill()
    }

    fn repair(&mut self) -> Result<()> {
        self.cluster.check_alive()?;
        let nodes = self.cluster.voters.iter_mut().chain(&mut self.cluster.workers);
        nodes.filter(|node| node.pid().is_none()).try_for_each(|node| node.start())?;
        self.cluster.wait_healthy()
    }
}

#[test]
fn a_worker_and_the_leader_die_under_load_and_everything_still_equals_postgres() {
    let mut cluster = Cluster::start(Options::new(env!("CARGO_BIN_EXE_weir"))).unwrap();
    let postgres = Postgres::start().unwrap();
    let site = Site::new(1, SCALE).unwrap();
    let (weir, oracle) = (Target::weir(&cluster), Target::postgres(&postgres));
    weir.create_site(&site, Part::WHOLE, drop).unwrap();
    oracle.create_site(&site, Part::WHOLE, drop).unwrap();
    let mut load = Load::new(site, Part::WHOLE, weir).unwrap();

    // The second round relies on the nodes that the first one restarted.
    for (worker, migrate) in [(0, true), (1, false)] {
        let mut crash = WorkerAndLeader { cluster: &mut cluster, worker };
        let hooks = Hooks { crash: Some(&mut crash), ..Hooks::default() };
        let report = load.run(&Trial { migrate, ..TRIAL }, hooks).unwrap();
        println!("{report}");
        assert_eq!(report.record.flaws, Flaws::default());
        assert!(report.migration.iter().chain(&report.crash).all(|did| did.until_s.is_ok()));
        let last = report.record.span(TRIAL.seconds - 1..TRIAL.seconds);
        assert!(last.answers > 0, "no read was answered with the nodes down");
        assert!(last.writes.count() > last.failed, "no write was acknowledged with the nodes down");
        crash.repair().unwrap();
    }

    load.replay(&oracle).unwrap();
    oracle.create_view(&View::migration()).unwrap();
    let mut oracle = postgres.connect().unwrap();
    for worker in &cluster.workers {
        assert_all_equal(&mut worker.connect().unwrap(), &mut oracle);
    }
    cluster.check_alive().unwrap();
}

fn assert_all_equal(weir: &mut Client, oracle: &mut Client) {
    weir.batch_execute("SET weir.consistency = 'strict'").unwrap();
    let mut both = |sql: &str| [text_rows(weir, sql).unwrap(), text_rows(oracle, sql).unwrap()];
    for table in TABLES {
        let [mut found, mut expected] = both(&format!("SELECT * FROM {table}"));
        found.sort();
        expected.sort();
        let difference = found.iter().zip(&expected).find(|(found, expected)| found != expected);
        assert_eq!((found.len(), difference), (expected.len(), None), "in {table}");
    }
    for view in View::of(&Site::new(1, SCALE).unwrap()).into_iter().chain([View::migration()]) {
        for key in if view.is_keyed() { KEYS } else { 0..1 } {
            let [found, expected] = both(&view.read_of(key));
            assert_eq!(found, expected, "{}", view.read_of(key));
        }
    }
}
