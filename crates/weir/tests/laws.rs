//! State pays for itself, and trouble is a key's: laws 13 and 14 of ARCHITECTURE.md.
//!
//! Each test counts work at two sizes of the data, and none looks at a clock.

use anyhow::{Result, ensure};
use postgres::Client;
use weir_harness::{Cluster, Options, text_rows, wait_for};

const TABLES: &str = "
    CREATE TABLE authors (id int PRIMARY KEY, karma int NOT NULL);
    CREATE TABLE posts (id int PRIMARY KEY, author int, topic int);
    CREATE TABLE votes (id int PRIMARY KEY, post int, weight int);
    CREATE INDEX ON posts (author);
    CREATE INDEX ON posts (topic);
    CREATE INDEX ON votes (post)";

/// A group, a group that can fail, a ranking by a group, and a group of a join that fans out.
const VIEWS: &str = "
    CREATE MATERIALIZED VIEW tallies WITH (key = 'post') AS SELECT post, count(*) AS n FROM votes GROUP BY post;
    CREATE MATERIALIZED VIEW shares WITH (key = 'post') AS
      SELECT post, sum(100 / weight) AS share FROM votes GROUP BY post;
    CREATE MATERIALIZED VIEW front AS SELECT id, n FROM posts JOIN tallies ON post = id ORDER BY n DESC, id LIMIT 3;
    CREATE MATERIALIZED VIEW standings WITH (key = 'topic') AS
      SELECT topic, sum(p.id % 10 * karma) AS standing FROM posts p JOIN authors a ON a.id = author GROUP BY topic";

const READS: [&str; 4] = [
    "SELECT * FROM tallies WHERE post = 4",
    "SELECT * FROM shares WHERE post = 4",
    "SELECT * FROM front",
    "SELECT * FROM standings WHERE topic = 4",
];

const ROWS_READ: &str = "weir_store_rows_scanned_total";
const BACKFILLED: &str = "weir_store_rows_backfilled_total";
const LOGGED: &str = "weir_stream_bytes_total";
const FOLLOWED: &str = "weir_operator_cost_total";
const MISSES: &str = "weir_view_misses_total";
const IN_PLACE: &str = "weir_view_keys_in_place_total";
const COMPUTED: &str = "weir_view_keys_computed_total";

/// The numbers of posts.
const SIZES: [u64; 2] = [500, 8000];

/// One worker, so that no lookup is hedged. Author 0 has written every post, and each has four votes.
struct Site {
    cluster: Cluster,
    client: Client,
}

impl Site {
    fn start(posts: u64) -> Result<Site> {
        Site::spread(posts, 1)
    }

    fn spread(posts: u64, workers: usize) -> Result<Site> {
        Site::keeping(posts, workers, None)
    }

    fn keeping(posts: u64, workers: usize, way: Option<&str>) -> Result<Site> {
        let (options, keeping) = (Options::new(env!("CARGO_BIN_EXE_weir")), way.map(Into::into));
        let cluster = Cluster::start(Options { voters: 1, workers, keeping, ..options })?;
        let client = cluster.workers[0].connect()?;
        let mut site = Site { cluster, client };
        site.run("SET weir.consistency = 'strict'")?;
        site.run(TABLES)?;
        site.run(&format!(
            "INSERT INTO authors VALUES (0, 1);
             INSERT INTO posts SELECT g, 0, g % 7 FROM generate_series(1, {posts}) g;
             INSERT INTO votes SELECT g, 1 + g % {posts}, 1 FROM generate_series(1, 4 * {posts}) g"
        ))?;
        Ok(site)
    }

    /// With the views, each of which has been read.
    fn in_use(posts: u64) -> Result<Site> {
        let mut site = Site::start(posts)?;
        site.run(VIEWS)?;
        READS.iter().try_for_each(|read| site.run(read))?;
        Ok(site)
    }

    fn run(&mut self, sql: &str) -> Result<()> {
        Ok(self.client.batch_execute(sql)?)
    }

    fn value(&mut self, sql: &str) -> Result<String> {
        Ok(text_rows(&mut self.client, sql)?.concat().swap_remove(0).unwrap_or_default())
    }

    /// How much each counter grows during `work`, and until the worker has followed it.
    fn cost<const N: usize>(
        &mut self,
        counters: [&str; N],
        work: impl FnOnce(&mut Site) -> Result<()>,
    ) -> Result<[u64; N]> {
        let before = self.cluster.metrics()?;
        work(self)?;
        self.run("SELECT 1 FROM authors WHERE id = -1")?;
        let (after, mut costs) = (self.cluster.metrics()?, [0; N]);
        for (cost, name) in costs.iter_mut().zip(counters) {
            *cost = (after.get(name)? - before.get(name)?) as u64;
        }
        Ok(costs)
    }

    fn vote(&mut self, ids: std::ops::Range<u64>, post: u64) -> Result<()> {
        ids.into_iter()
            .try_for_each(|id| self.run(&format!("INSERT INTO votes VALUES (-{id}, {post}, 1)")))
    }
}

/// Fails if what `measure` counts is much more for the larger size. `slack` is for what comes with time.
fn expect_flat(slack: u64, measure: impl Fn(u64) -> Result<u64>) -> Result<()> {
    let (small, large) = (measure(SIZES[0])?, measure(SIZES[1])?);
    ensure!(large <= 2 * small + slack, "{small} grows to {large}");
    Ok(())
}

#[test]
fn a_view_whose_indexes_exist_is_made_without_reading_a_row() -> Result<()> {
    expect_flat(4096, |posts| {
        let mut site = Site::start(posts)?;
        site.run("SET weir.prepare_views = off")?;
        let [read, backfilled, logged] =
            site.cost([ROWS_READ, BACKFILLED, LOGGED], |site| site.run(VIEWS))?;
        ensure!((read, backfilled) == (0, 0), "{read} rows read, {backfilled} backfilled");
        ensure!(site.value("SELECT n FROM tallies WHERE post = 4")? == "4");
        Ok(logged)
    })
}

#[test]
fn views_that_nobody_reads_cost_a_write_nothing() -> Result<()> {
    let mut site = Site::start(SIZES[0])?;
    let counters = [ROWS_READ, FOLLOWED, LOGGED];
    let write = |site: &mut Site, from: u64| {
        site.vote(from..from + 100, 4)?;
        site.run("UPDATE authors SET karma = karma + 1 WHERE id = 0")
    };
    let without = site.cost(counters, |site| write(site, 1000))?;
    site.run(VIEWS)?;
    let with = site.cost(counters, |site| write(site, 2000))?;
    ensure!(with[..2] == without[..2] && with[2] <= without[2] * 3 / 2, "{without:?}, {with:?}");
    Ok(())
}

#[test]
fn a_vote_and_the_reads_after_it_cost_the_same_at_any_size() -> Result<()> {
    expect_flat(100, |posts| {
        let costs = Site::in_use(posts)?.cost([ROWS_READ, FOLLOWED], |site| {
            (1..50).try_for_each(|id| {
                site.vote(id..id + 1, 9)?;
                ensure!(site.value("SELECT max(n) FROM front")? == (4 + id).to_string());
                READS.iter().try_for_each(|read| site.run(read))
            })
        })?;
        Ok(costs.iter().sum())
    })
}

#[test]
fn a_key_that_is_no_longer_read_stops_being_followed() -> Result<()> {
    for posts in SIZES {
        let mut site = Site::in_use(posts)?;
        let raise = |site: &mut Site| {
            (0..30).try_for_each(|_| site.run("UPDATE authors SET karma = karma + 1 WHERE id = 0"))
        };
        // Each of these changes every row of the join.
        let [first] = site.cost([ROWS_READ], raise)?;
        let [second] = site.cost([ROWS_READ], raise)?;
        ensure!(first <= 10 * posts && second <= 30, "{first} and {second} rows, of {posts}");
        let expected = "SELECT sum(id % 10 * 61) FROM posts WHERE topic = 4";
        ensure!(
            site.value("SELECT standing FROM standings WHERE topic = 4")?
                == site.value(expected)?
        );
    }
    Ok(())
}

/// With four workers a quarter of the shards are mirrors. The view of a join reads a list, rows, and counts.
#[test]
fn a_cold_read_of_resident_rows_makes_no_cell_and_no_request() -> Result<()> {
    const WORK: [&str; 4] =
        ["weir_store_shards_asked_total", COMPUTED, FOLLOWED, "weir_view_misses_total"];
    let mut site = Site::spread(8000, 4)?;
    site.run(
        "CREATE MATERIALIZED VIEW pages WITH (key = 'post') AS
           SELECT post, v.id, topic, karma, (SELECT count(*) FROM votes WHERE post = p.id) AS n
           FROM votes v JOIN posts p ON p.id = post JOIN authors a ON a.id = author",
    )?;
    let count =
        |site: &mut Site, post| site.value(&format!("SELECT n FROM pages WHERE post = {post}"));
    let mut cold = (1..8000).cycle();
    let mut read_cold = |site: &mut Site| {
        for post in cold.by_ref().take(100) {
            ensure!(count(site, post)? == "4");
        }
        Ok(())
    };
    // A hundred keys mostly miss some shard.
    wait_for("all that is read to be resident", || {
        (0..4).try_for_each(|_| {
            let [asked, computed, ..] = site.cost(WORK, &mut read_cold)?;
            ensure!((asked, computed) == (0, 0), "{asked} lookups, {computed} keys computed");
            Ok(())
        })
    })?;
    // Answers and cells are counted together, now and then. So the second count of more answers is of all that came before.
    let mut count_cells = |site: &mut Site| {
        let gauge = |site: &Site, name| site.cluster.workers[0].metrics()?.get(name);
        for _ in 0..2 {
            let answers = gauge(site, "weir_view_keys")?;
            let work = site.cost(WORK, &mut read_cold)?;
            ensure!(work == [0, 0, 0, 100], "{work:?}");
            wait_for("a count", || {
                ensure!(gauge(site, "weir_view_keys")? != answers);
                Ok(())
            })?;
        }
        gauge(site, "weir_view_cells")
    };
    let (before, after) = (count_cells(&mut site)?, count_cells(&mut site)?);
    ensure!(after <= before, "{before} cells, and then {after}");

    // Its answer lasts while other keys change, and no longer than its own.
    ensure!(count(&mut site, 8000)? == "4");
    site.vote(1..20, 7)?;
    let [.., fills] = site.cost(WORK, |site| count(site, 8000).map(drop))?;
    site.vote(20..21, 8000)?;
    ensure!(fills == 0 && count(&mut site, 8000)? == "5" && count(&mut site, 7)? == "23");
    Ok(())
}

#[test]
fn a_write_that_fans_out_puts_only_itself_in_the_log() -> Result<()> {
    expect_flat(2048, |posts| {
        let write = |site: &mut Site| site.run("UPDATE authors SET karma = 5 WHERE id = 0");
        Ok(Site::in_use(posts)?.cost([LOGGED], write)?[0])
    })
}

#[test]
fn a_row_that_cannot_be_counted_troubles_only_its_key() -> Result<()> {
    expect_flat(0, |posts| {
        let mut site = Site::in_use(posts)?;
        site.run("SELECT * FROM shares WHERE post = 3; INSERT INTO votes VALUES (0, 3, 0)")?;
        let [computed] = site.cost([COMPUTED], |site| site.run(READS[1]))?;
        ensure!(computed == 0, "a key beside it was evicted");
        let [read] = site.cost([ROWS_READ], |site| {
            ensure!(site.run("SELECT * FROM shares WHERE post = 3").is_err());
            ensure!(site.value("SELECT share FROM shares WHERE post = 5")? == "400");
            site.run("DELETE FROM votes WHERE id = 0")?;
            ensure!(site.value("SELECT share FROM shares WHERE post = 3")? == "400");
            Ok(())
        })?;
        Ok(read)
    })
}

#[test]
fn a_transaction_reads_a_kept_ranking_over_its_own_vote_at_any_size() -> Result<()> {
    expect_flat(0, |posts| {
        let [read] = Site::in_use(posts)?.cost([ROWS_READ], |site| {
            site.run("BEGIN")?;
            site.vote(1..3, 400)?;
            ensure!(site.value("SELECT id FROM front ORDER BY n DESC, id")? == "400");
            site.run("COMMIT")
        })?;
        Ok(read)
    })
}

/// The same posts leave windows over a table, joins and a `max`.
#[test]
fn the_move_of_a_window_costs_the_rows_that_leave_it() -> Result<()> {
    const WINDOWS: [&str; 4] = [
        "SELECT topic AS k, count(*) AS n FROM posts WHERE due > now() GROUP BY 1",
        "SELECT tag AS k, count(*) FILTER (WHERE due > now()) AS n FROM tags JOIN posts ON id = post GROUP BY 1",
        "SELECT topic AS k, count(*) AS n FROM (SELECT topic, serial, max(due) AS due FROM posts GROUP BY 1, 2) p
         WHERE due > now() GROUP BY 1",
        "SELECT tag AS k, count(*) AS n FROM tags JOIN posts ON id = post WHERE due > now() GROUP BY 1",
    ];
    expect_flat(100, |posts| {
        let mut site = Site::start(posts)?;
        site.run(
            "ALTER TABLE posts ADD due timestamptz DEFAULT '2100-01-01', ADD serial int;
             UPDATE posts SET serial = id;
             CREATE TABLE tags (post int, tag int, PRIMARY KEY (post, tag));
             INSERT INTO tags SELECT id, topic FROM posts",
        )?;
        for (nth, query) in WINDOWS.iter().enumerate() {
            site.run(&format!("CREATE MATERIALIZED VIEW open_{nth} WITH (key = 'k') AS {query}"))?;
        }
        let expect = |site: &mut Site, count: u64| {
            (0..WINDOWS.len()).try_for_each(|nth| {
                let found = site.value(&format!("SELECT n FROM open_{nth} WHERE k = 0"))?;
                ensure!(found == count.to_string(), "window {nth} has {found} rows, not {count}");
                Ok(())
            })
        };
        expect(&mut site, posts / 7)?;
        let mut costs = Vec::new();
        for round in 0..3 {
            costs.push(site.cost([ROWS_READ, "weir_heavy_keys_computed_total"], |site| {
                for nth in 1..=10 {
                    let (id, due) = (7 * (10 * round + nth), format!("interval '{} ms'", 60 * nth));
                    site.run(&format!("UPDATE posts SET due = now() + {due} WHERE id = {id}"))?;
                }
                let left = posts / 7 - 10 * (round + 1);
                weir_harness::wait_for("the posts to leave", || expect(site, left))
            })?);
        }
        // The first change also computes the groups that the keys were made of.
        let read = costs[1][0].max(costs[2][0]);
        ensure!(read < 400 && costs.iter().all(|[_, computed]| *computed == 0), "{costs:?}");
        Ok(read)
    })
}

/// A window costs something for each entry, even if nothing beneath it is written.
#[test]
fn a_window_that_nobody_reads_stops_being_followed() -> Result<()> {
    for posts in SIZES {
        let mut site = Site::start(posts)?;
        site.run(
            "ALTER TABLE posts ADD due timestamptz DEFAULT '2100-01-01';
             CREATE TABLE tags (post int, tag int, PRIMARY KEY (post, tag));
             INSERT INTO tags SELECT id, topic FROM posts;
             CREATE MATERIALIZED VIEW open WITH (key = 'tag') AS
               SELECT tag, count(*) AS n FROM tags JOIN posts ON id = post WHERE due > now() GROUP BY tag",
        )?;
        let read = |site: &mut Site| {
            ensure!(site.value("SELECT n FROM open WHERE tag = 0")? == (posts / 7).to_string());
            Ok(())
        };
        let postpone = |site: &mut Site| {
            site.run("UPDATE posts SET due = due + interval '1 day' WHERE id <= 500")
        };
        read(&mut site)?;
        // An operator that is behind has its cost counted late.
        weir_harness::wait_for("writes that cost the window nothing", || {
            let [cost] = site.cost([FOLLOWED], |site| (0..5).try_for_each(|_| postpone(site)))?;
            let evicted = site.cluster.metrics()?.get("weir_operators_evicted_total")?;
            ensure!(cost == 0 && evicted > 0.0, "they cost {cost}, with {evicted} evicted");
            Ok(())
        })?;
        read(&mut site)?;
    }
    Ok(())
}

/// The worker holds the ranking of topic 4 and its count of votes. A vote has neither key: its post has.
#[test]
fn a_write_that_names_no_held_key_works_out_no_row() -> Result<()> {
    const COUNTERS: [&str; 3] = [FOLLOWED, "weir_operator_lookups_total", "weir_hints_total"];
    const READS: [&str; 2] = [
        "SELECT n FROM best WHERE topic = 4 ORDER BY n DESC, id LIMIT 1",
        "SELECT n FROM busy WHERE topic = 4",
    ];
    for workers in [3, 8] {
        let mut site = Site::spread(SIZES[0], workers)?;
        site.run(
            "CREATE MATERIALIZED VIEW best WITH (key = 'topic') AS
               SELECT topic, id, (SELECT count(*) FROM votes WHERE post = p.id) AS n FROM posts p;
             CREATE MATERIALIZED VIEW busy WITH (key = 'topic') AS
               SELECT topic, count(*) AS n FROM votes JOIN posts p ON p.id = post GROUP BY topic",
        )?;
        let mut ids = 1..;
        // Its counts of work, for a vote on a post of this topic that no lookup has been late for.
        let mut vote = |site: &mut Site, topic: u64| {
            weir_harness::wait_for("a vote that carries its far keys", || {
                READS.iter().try_for_each(|read| site.run(read))?;
                let id = ids.next().expect("there is no end");
                let [cost, lookups, hints] = site.cost(COUNTERS, |site| {
                    site.vote(id..id + 1, 7 * (id % 50) + topic)?;
                    let strict = "SET weir.consistency = 'strict'; SELECT 1 FROM authors";
                    site.cluster
                        .workers
                        .iter()
                        .try_for_each(|it| Ok(it.connect()?.batch_execute(strict)?))
                })?;
                ensure!(hints > 0, "the gateway has followed no path");
                Ok(cost + lookups)
            })
        };
        vote(&mut site, 4)?;
        for topic in [1, 4, 2, 3, 4, 5, 6] {
            let work = vote(&mut site, topic)?;
            ensure!((work > 0) == (topic == 4), "topic {topic} costs {workers} workers {work}");
        }
        let count = "SELECT count(*) FROM votes JOIN posts p ON p.id = post WHERE topic + 0 = 4";
        ensure!(site.value(READS[1])? == site.value(count)?);
    }
    Ok(())
}

/// The wider rows are too many bytes for one batch of the store.
#[test]
fn a_large_write_leaves_a_costly_index_to_a_backfill() -> Result<()> {
    let options = Options {
        voters: 1,
        workers: 1,
        memory: "256MiB".into(),
        ..Options::new(env!("CARGO_BIN_EXE_weir"))
    };
    let cluster = Cluster::start(options)?;
    let mut site = Site { client: cluster.workers[0].connect()?, cluster };
    site.run("CREATE TABLE notes (id int PRIMARY KEY, word text, filler text)")?;
    site.run("CREATE MATERIALIZED VIEW hashed WITH (key = 'k') AS SELECT md5(repeat(word, 50000)) AS k, id FROM notes")?;
    let insert = "INSERT INTO notes SELECT id, 'a' || id FROM generate_series(1, 3000) id";
    let update = "UPDATE notes SET word = 'b' || id, filler = repeat('x', 3000)";
    for (write, expected) in [(insert, [3, 0]), (update, [0, 3])] {
        let check = |site: &mut Site| -> Result<()> {
            for (letter, expected) in ['a', 'b'].into_iter().zip(expected) {
                let read = |id| {
                    format!("SELECT id FROM hashed WHERE k = md5(repeat('{letter}{id}', 50000));")
                };
                let found = text_rows(&mut site.client, &[1, 1500, 3000].map(read).concat())?;
                ensure!(found.len() == expected, "{found:?} after {write}");
            }
            Ok(())
        };
        site.run(write)?;
        check(&mut site)?;
        let rows = if write == insert { 3000.0 } else { 6000.0 };
        weir_harness::wait_for("the backfill", || {
            ensure!(site.cluster.metrics()?.get(BACKFILLED)? >= rows);
            ensure!(text_rows(&mut site.client, "TABLE weir_migrations")?.is_empty());
            Ok(())
        })?;
        check(&mut site)?;
        let scanned = site.cluster.metrics()?.get(ROWS_READ)?;
        site.run(&format!("SELECT id FROM hashed WHERE k = '{rows}'"))?;
        ensure!(site.cluster.metrics()?.get(ROWS_READ)? < scanned + 100.0, "the index is not used");
    }
    Ok(())
}

#[test]
fn a_short_key_whose_rows_are_in_memory_takes_no_upquery_and_its_answer_lasts_as_they_do()
-> Result<()> {
    let mut site = Site::keeping(SIZES[0], 1, Some("mirrored"))?;
    site.run(VIEWS)?;
    // Each is of a key that has not been read, and the first few have the indexes loaded.
    let mut topics = 100..;
    wait_for("the indexes to be in memory", || {
        let topic = topics.next().unwrap_or_default();
        site.run(&format!("INSERT INTO posts VALUES (-{topic}, 0, {topic})"))?;
        let read = format!("SELECT * FROM standings WHERE topic = {topic}");
        let ([in_place], metrics) =
            (site.cost([IN_PLACE], |site| site.run(&read))?, site.cluster.metrics()?);
        ensure!(in_place == 1 && metrics.get("weir_store_segments_awaited")? == 0.0);
        Ok(())
    })?;
    let standing =
        |topic| (1..=SIZES[0]).filter(|id| id % 7 == topic).map(|id| id % 10).sum::<u64>();
    let mut read_after = |write: &str, topic: u64, expected: u64| {
        site.run(write)?;
        site.cost([MISSES, IN_PLACE, COMPUTED], |site| {
            let value =
                site.value(&format!("SELECT standing FROM standings WHERE topic = {topic}"))?;
            ensure!(value == expected.to_string(), "{value} after {write}");
            Ok(())
        })
    };
    assert_eq!(read_after("", 4, standing(4))?, [1, 1, 0]);
    assert_eq!(read_after("INSERT INTO posts VALUES (1001, 0, 3)", 4, standing(4))?, [0, 0, 0]);
    assert_eq!(read_after("INSERT INTO posts VALUES (1002, 0, 4)", 4, standing(4) + 2)?, [1, 1, 0]);
    assert_eq!(read_after("", 5, standing(5))?, [1, 1, 0]);
    read_after("UPDATE authors SET karma = 3", 5, 3 * standing(5))?;
    read_after("", 4, 3 * (standing(4) + 2))?;
    Ok(())
}

#[test]
fn a_list_that_is_read_further_outdates_no_answer() -> Result<()> {
    let mut site = Site::keeping(SIZES[0], 1, Some("filed"))?;
    site.run("CREATE MATERIALIZED VIEW bylines WITH (key = 'author') AS SELECT * FROM posts")?;
    let reads = [5, 400]
        .map(|rows| format!("SELECT * FROM bylines WHERE author = 0 ORDER BY id LIMIT {rows};"));
    let read = |site: &mut Site| reads.iter().try_for_each(|read| site.run(read));
    site.cost([MISSES], read)?;
    site.vote(1..2, 1)?;
    assert_eq!(site.cost([MISSES], read)?, [0]);
    Ok(())
}

#[test]
fn a_hot_key_whose_every_fill_must_fetch_is_left_mostly_to_its_home() -> Result<()> {
    const READS: u64 = 8 * 16;
    let mut site = Site::keeping(SIZES[0], 8, Some("fetched"))?;
    site.run("CREATE MATERIALIZED VIEW ballots WITH (key = 'post') AS SELECT * FROM votes")?;
    let mut votes = 1..;
    let mut round = |site: &mut Site| {
        (0..READS).zip(&mut votes).try_for_each(|(read, vote)| {
            site.vote(vote..vote + 1, 1 + read % 8)?;
            site.run(&format!("SELECT * FROM ballots WHERE post = {}", 1 + read % 8))
        })
    };
    round(&mut site)?;
    // A worker that has just joined is given its keys little by little.
    wait_for("reads to be forwarded", || {
        let [forwarded] = site.cost(["weir_view_reads_forwarded_total"], &mut round)?;
        ensure!(forwarded > READS / 2, "{forwarded} were");
        Ok(())
    })
}
