//! All views of the hard Lanternpost, on a real cluster, equal PostgreSQL's after its writes.

use lanternpost::{Clients, Flaws, Hooks, Load, Part, Site, Target, Trial, View};
use weir_harness::{Cluster, Options, Postgres, text_rows};

/// At this scale, the hot key and a sample of all other kinds, some of which do not exist.
const SCALE: f64 = 0.03;
const KEYS: [u64; 10] = [1, 2, 3, 5, 13, 62, 150, 239, 300, 301];
const TRIAL: Trial = Trial {
    rate: Some(1000.0),
    warm_up_s: 0,
    seconds: 5,
    migrate: false,
    keyed_only: false,
    clients: Clients { threads: 1, readers: 6, writers: 12, depth: 8, round_us: 200, together: 1 },
};

#[test]
fn every_view_and_table_equals_postgres_after_writes() {
    let mut cluster = Cluster::start(Options::new(env!("CARGO_BIN_EXE_weir"))).unwrap();
    let postgres = Postgres::start().unwrap();
    let site = Site::new(1, SCALE).unwrap().hard();
    let (target, copy) = (Target::weir(&cluster), Target::postgres(&postgres));
    copy.create_site(&site, Part::WHOLE, drop).unwrap();
    target.create_site(&site, Part::WHOLE, drop).unwrap();
    let (mut weir, mut oracle) = (cluster.workers[0].connect().unwrap(), copy.connect().unwrap());
    weir.batch_execute("SET weir.consistency = 'strict'").unwrap();
    let views = View::of(&site);
    let reads = views.iter().flat_map(|view| {
        let keys = if view.is_keyed() { &KEYS[..] } else { &KEYS[..1] };
        keys.iter().map(move |&key| (view, view.read_of(key)))
    });
    let mut compare = || {
        for (view, read) in reads.clone() {
            let found = view.rows(&mut weir, &read).unwrap();
            assert_eq!(found, view.rows(&mut oracle, &read).unwrap(), "{read}");
        }
    };
    // This also fills the keys, so that the second time it sees what the writes did to them.
    compare();

    let mut load = Load::new(site, Part::WHOLE, target).unwrap();
    load.mix.reads_per_write = 2.0;
    let report = load.run(&TRIAL, Hooks::default()).unwrap();
    assert_eq!(report.record.flaws, Flaws::default());
    assert!(report.total().answers > 0 && report.record.audits > 0, "{report}");
    load.replay(&copy).unwrap();
    compare();
    for table in site.tables() {
        let sql = format!("SELECT * FROM {table} ORDER BY 1, 2");
        let found = text_rows(&mut weir, &sql).unwrap();
        assert!(found == text_rows(&mut oracle, &sql).unwrap(), "{table} differs");
    }
    cluster.check_alive().unwrap();
}
