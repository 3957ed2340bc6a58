//! The dashboard in a real browser, on a real cluster with 300 views under the Lanternpost load.

use std::sync::atomic::{AtomicBool, Ordering};

use lanternpost::{Clients, Hooks, Load, Part, Site, Target, Trial};
use serde_json::json;
use weir_harness::{Cluster, Options};

use crate::{WEIR, browser::Browser};

/// It runs until it is interrupted.
const TRIAL: Trial = Trial {
    rate: Some(500.0),
    warm_up_s: 0,
    seconds: 600,
    migrate: false,
    keyed_only: false,
    clients: Clients { threads: 1, readers: 6, writers: 6, depth: 4, round_us: 200, together: 1 },
};
const MARKUP: &str = "<img src=x onerror=alert(1)>";
const NAMES: &str = "#views td:first-child";

struct Interrupt<'a>(&'a AtomicBool);

impl Drop for Interrupt<'_> {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

fn any(words: &str) -> impl Fn(&[String]) -> bool {
    move |texts| texts.iter().any(|text| text.contains(words))
}

#[test]
fn the_dashboard_shows_a_busy_cluster_and_then_its_troubles() {
    let mut cluster = Cluster::start(Options { workers: 4, ..Options::new(WEIR) }).unwrap();
    let site = Site::new(1, 0.03).unwrap().with_views(Site::LARGE).unwrap();
    let target = Target::weir(&cluster);
    target.create_site(&site, Part::WHOLE, drop).unwrap();
    let mut load = Load::new(site, Part::WHOLE, target).unwrap();
    let browser = Browser::start().unwrap();
    // A voter has no views of its own to tell of.
    browser.open(&format!("http://{}/", cluster.voters[0].http()));

    let stop = AtomicBool::new(false);
    std::thread::scope(|scope| {
        let _interrupt = Interrupt(&stop);
        scope.spawn(|| load.run(&TRIAL, Hooks { interrupt: Some(&stop), ..Hooks::default() }));
        views_can_be_sorted_searched_and_drawn(&browser);
    });
    data_is_never_markup(&browser, &cluster);
    a_migration_shows_its_progress(&browser, &cluster);
    statements_sessions_and_the_last_hour_are_shown(&browser, &cluster);
    assert_eq!(browser.errors(), json!([]));

    let lost = cluster.workers[3].listen().to_string();
    cluster.workers[3].kill().unwrap();
    browser.wait("#trouble li", any(&format!("Start worker {lost}")));
    browser.click("nav a[href='#nodes']");
    browser.type_in("#worker-search", "down");
    browser.wait("#workers td:first-child", |addresses| addresses == [lost.as_str()]);
    cluster.workers[3].start().unwrap();
    browser.wait("#health", any("Healthy"));
    cluster.voters[0].kill().unwrap();
    browser.wait("#health", any("Unreachable"));
}

fn views_can_be_sorted_searched_and_drawn(browser: &Browser) {
    browser.wait(NAMES, |names| names.len() >= Site::LARGE);
    let is_positive = |text: &String| text.starts_with(|first| ('1'..='9').contains(&first));
    browser.wait("#figures strong", |all| all.len() == 6 && all[..2].iter().all(is_positive));
    browser.click("#views th:first-child button");
    let first = browser.wait(NAMES, |names| names[0].starts_with('a')).remove(0);
    browser.click("#views th:first-child button");
    browser.wait(NAMES, |names| names.last() == Some(&first));

    browser.type_in("#view-search", "front_page whole");
    browser.wait(NAMES, |names| any("front_page")(names) && names.len() < 30);
    browser.click("#views a[title^='front_page ']");
    browser.wait("#graph .whole .detail", any("rows of "));
    browser.wait("#graph .partial .title", any("Take"));

    browser.type_in("#view-search", "story_votes");
    browser.click("#views a[title^='story_votes ']");
    browser.wait("#graph .end .title", |titles| titles == ["story_votes"]);
    browser.wait("#graph .whole.shared .title", any("Materialize"));
    browser.click("#graph .shared");
    browser.wait("#operator", any("Shared with"));
    browser.wait("#hot-keys code", |keys| !keys.is_empty());
}

fn data_is_never_markup(browser: &Browser, cluster: &Cluster) {
    let mut client = cluster.workers[0].connect().unwrap();
    let (name, text) = (format!("\"{MARKUP}\""), format!("'{MARKUP}'"));
    let create = format!(
        "CREATE TABLE {name} ({name} text PRIMARY KEY);
         CREATE MATERIALIZED VIEW \"v{MARKUP}\" WITH (key = 'k') AS
             SELECT {name} AS k FROM {name} WHERE {name} <> {text} || 'x'"
    );
    client.batch_execute(&create).unwrap();
    browser.type_in("#view-search", "onerror");
    browser.wait(NAMES, |names| names == [format!("v{MARKUP}")]);
    browser.click(NAMES);
    browser.wait("#sql", any(MARKUP));
    let client = std::cell::RefCell::new(client);
    browser.wait("#hot-keys code", |keys| {
        let read = format!("SELECT * FROM \"v{MARKUP}\" WHERE k = {text}");
        client.borrow_mut().batch_execute(&read).unwrap();
        keys == [MARKUP]
    });
    browser.wait("main img", <[String]>::is_empty);
}

fn a_migration_shows_its_progress(browser: &Browser, cluster: &Cluster) {
    let [mut author, mut operator] = [0, 1].map(|n| cluster.workers[n].connect().unwrap());
    operator.batch_execute("ALTER SYSTEM SET weir.max_backfill_rate = 1").unwrap();
    let index = "CREATE INDEX slowly ON votes (story_id, account_id)";
    let migration = std::thread::spawn(move || author.batch_execute(index).unwrap());
    browser.wait("#work .job", any("backfillingslowly"));
    operator.batch_execute("ALTER SYSTEM RESET weir.max_backfill_rate").unwrap();
    migration.join().unwrap();
    browser.wait("#work .job", <[String]>::is_empty);
}

fn statements_sessions_and_the_last_hour_are_shown(browser: &Browser, cluster: &Cluster) {
    browser.click("nav a[href='#queries']");
    browser.type_in("#query-search", "story_votes");
    browser.wait("#query-list td:nth-child(6)", any("story_votes"));

    let [mut holder, mut waiter] = [0, 1].map(|n| cluster.workers[n].connect().unwrap());
    let lock = format!("BEGIN; LOCK \"{MARKUP}\"");
    holder.batch_execute(&lock).unwrap();
    let waiter = std::thread::spawn(move || waiter.batch_execute(&lock).unwrap());
    browser.click("nav a[href='#sessions']");
    browser.wait("#session-list tr:has(.bad) code", any(MARKUP));
    browser.wait("#locks tr", any(&format!("holdsrelation{MARKUP}AccessExclusiveLock")));
    browser.wait("main img", <[String]>::is_empty);
    drop(holder);
    waiter.join().unwrap();

    browser.click("nav a[href='#history']");
    browser.wait(".plot .legend li", |all| all.len() == 9 && all[8].ends_with("iB"));
    browser.wait(".plot .series[d^='M']", |lines| lines.len() == 9);
}

#[test]
fn a_view_whose_reads_keep_timing_out_makes_the_cluster_unhealthy_until_they_stop() {
    let cluster = Cluster::start(Options { voters: 1, workers: 1, ..Options::new(WEIR) }).unwrap();
    let mut client = cluster.workers[0].connect().unwrap();
    let schema = "CREATE TABLE t (id int PRIMARY KEY);
        INSERT INTO t SELECT generate_series(1, 3000);
        CREATE MATERIALIZED VIEW slow WITH (key = 'id') AS
          SELECT a.id, count(*) FROM t a, t b, t c WHERE (a.id + b.id * c.id) % 7 = 0 GROUP BY a.id;
        SET statement_timeout = 200";
    schema.split(';').for_each(|statement| client.batch_execute(statement).unwrap());
    let mut keys = 1..;
    weir_harness::wait_for("the view to be named", || {
        let read = format!("SELECT * FROM slow WHERE id > {}", keys.next().unwrap());
        assert_eq!(client.batch_execute(&read).unwrap_err().code().unwrap().code(), "57014");
        anyhow::ensure!(cluster.status()?["problems"].to_string().contains("the view slow at"));
        Ok(())
    })
    .unwrap();
    cluster.wait_healthy().unwrap();
    let metrics = cluster.metrics().unwrap();
    let [count, sum] = ["count", "sum"].map(|it| metrics.get(&format!("weir_read_seconds_{it}")));
    assert_eq!(count.unwrap(), f64::from(keys.start - 1));
    assert!(sum.unwrap() > 0.0);
    let page = weir_harness::http_get(cluster.workers[0].http(), "/metrics").unwrap();
    assert!(page.contains("+Inf"));
}
