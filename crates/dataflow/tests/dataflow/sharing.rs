//! Views that differ in a filter, an order or a projection hold their state once, at no great cost.

use weir_dataflow::OutputId;

use crate::site::{Site, key};

const JOINED: &str = "FROM stories s JOIN users u ON u.id = s.author";

/// A site at which user 7 has three stories, and user 8 a thousand.
fn site() -> Site {
    let mut site = Site::new();
    site.put("users", [[7, 70], [8, 80]]);
    site.put("stories", (1..4).map(|id| [id, 7, 4 - id]).chain((10..1010).map(|id| [id, 8, id])));
    site
}

/// Reads a key, and counts the upqueries and the rows that it took.
fn cost(site: &mut Site, view: OutputId, value: i64) -> (usize, usize) {
    site.graph.pin(view, &key(&[value]));
    let upqueries = site.serve().concat();
    site.graph.unpin(view, &key(&[value]));
    (upqueries.len(), upqueries.iter().map(|upquery| site.store.answer(upquery).rows.len()).sum())
}

#[test]
fn one_siblings_fill_serves_the_other_whichever_was_made_or_read_first() {
    let first = |order| {
        format!(
            "SELECT DISTINCT ON (s.author) s.author, s.id {JOINED} ORDER BY s.author, s.{order}, s.id"
        )
    };
    let total =
        |what, test| format!("SELECT author, {what} FROM stories WHERE {test} GROUP BY author");
    let pairs = [
        [
            format!("SELECT s.author, s.id {JOINED}"),
            format!("SELECT s.author, s.score, u.karma {JOINED}"),
        ],
        ["s.score > 1", "s.id > 2"]
            .map(|test| format!("SELECT s.author, s.id {JOINED} WHERE {test}")),
        ["u.karma > 1", "u.karma % 2 = 0"]
            .map(|test| format!("SELECT s.author {JOINED} WHERE {test}")),
        [first("score"), first("score DESC")],
        [total("count(*)", "true"), total("sum(score)", "id > 1")],
    ];
    for (pair, made, read) in
        pairs.iter().flat_map(|pair| (0..4).map(move |n| (pair, n / 2, n % 2)))
    {
        let mut site = site();
        let views = [site.view("author", &pair[made]), site.view("author", &pair[1 - made])];
        assert_ne!(cost(&mut site, views[read], 7).0, 0);
        assert_eq!(cost(&mut site, views[1 - read], 7).0, 0, "{pair:?}");
    }
}

#[test]
fn a_sibling_that_wants_every_row_does_not_make_a_large_key_dear() {
    let mut site = site();
    site.view("author", "SELECT author, id FROM stories");
    let few = site.view("author", "SELECT author, id FROM stories WHERE score > 1007");
    let (_, rows) = cost(&mut site, few, 8);
    assert!(rows < 50, "{rows} rows");
    assert_eq!(site.hit(few, &[8]), [[8, 1008], [8, 1009]]);
}

#[test]
fn a_key_is_right_as_it_outgrows_its_pool_and_shrinks_back() {
    let mut site = site();
    let view = site.view("author", "SELECT author, count(DISTINCT score) FROM stories GROUP BY 1");
    let other = site.view("author", "SELECT author, count(DISTINCT id) FROM stories GROUP BY 1");
    for id in 0..60 {
        site.put("stories", [[2000 + id, 9, id / 2]]);
        assert_eq!(
            [view, other].map(|view| site.read(view, &[9])),
            [[[9, id / 2 + 1]], [[9, id + 1]]]
        );
    }
    for id in (1..60).rev() {
        site.delete("stories", [[2000 + id]]);
        assert_eq!(site.read(other, &[9]), [[9, id]]);
    }
    assert_eq!(cost(&mut site, view, 9).0, 0);
}

#[test]
fn a_view_keeps_its_keys_when_a_sibling_comes_and_is_as_it_was_when_that_goes() {
    let mut site = site();
    let view = site.view("id", &format!("SELECT s.id, u.karma {JOINED}"));
    site.read(view, &[1]);
    let alone = site.graph.stats();

    let sibling = site.view("id", &format!("SELECT s.id, s.score {JOINED} WHERE u.karma > 0"));
    assert_eq!(site.hit(view, &[1]), [[1, 70]]);
    site.put("users", [[7, 71]]);
    assert_eq!(site.read(view, &[1]), [[1, 71]]);
    assert_eq!(cost(&mut site, sibling, 1).0, 0);

    site.drop_view(sibling);
    assert_eq!(site.hit(view, &[1]), [[1, 71]]);
    site.put("users", [[7, 72]]);
    assert_eq!(site.read(view, &[1]), [[1, 72]]);
    assert_eq!(site.graph.stats().operators, alone.operators);
    assert!(site.graph.stats().bytes < alone.bytes * 2);
}

#[test]
fn a_frozen_key_is_not_lost_to_a_change_that_only_a_sibling_sees() {
    let mut site = site();
    let view = site.view("id", "SELECT id, author FROM stories");
    site.view("id", "SELECT id, score FROM stories");
    site.read(view, &[1]);
    site.graph.evict_to(site.graph.stats().bytes - 1);
    assert_eq!(site.graph.stats().frozen_keys, 1);
    site.put("stories", [[1, 7, 99]]);
    assert_eq!(site.hit(view, &[1]), [[1, 7]]);
}

#[test]
fn a_siblings_failure_is_its_own() {
    let mut site = site();
    let fails = site.view("author", &format!("SELECT s.author {JOINED} WHERE 1 / (s.id - 2) > 0"));
    let view = site.view("author", &format!("SELECT s.author {JOINED} WHERE s.id = 2"));
    cost(&mut site, fails, 7);
    assert!(site.graph.read(fails, &key(&[7])).unwrap().rows.is_err());
    assert_eq!(site.read(view, &[7]), [[7]]);
}
