//! The graph as a cache: what it shares, and what it evicts.

use weir_dataflow::Graph;

use crate::site::{BY_AUTHOR, STORY_VOTES, Site, key};

#[test]
fn a_graph_can_move_between_threads() {
    let graph: Graph = Site::new().graph;
    assert_eq!(std::thread::spawn(move || graph.stats().bytes).join().unwrap(), 0);
}

#[test]
fn a_view_over_a_held_view_is_filled_without_an_upquery_and_outlives_it() {
    let mut site = Site::new();
    let base = site.view("id", STORY_VOTES);
    site.put("stories", [[1, 7, 0]]);
    site.put("votes", [[5, 1]]);
    site.read(base, &[1]);
    let operators = site.graph.stats().operators;

    let query = format!("SELECT id, author, 2 * votes AS points FROM ({STORY_VOTES}) s");
    let derived = site.view("id", &query);
    assert_eq!(site.graph.stats().operators, operators + 1);
    site.graph.pin(derived, &key(&[1]));
    assert_eq!(site.graph.take_completed(), [(derived, key(&[1]))]);

    site.graph.remove(base);
    site.put("votes", [[6, 1]]);
    assert_eq!(site.hit(derived, &[1]), [[1, 7, 4]]);
}

#[test]
fn a_budget_of_nothing_still_gives_right_answers() {
    let mut site = Site::new();
    let view = site.view("id", STORY_VOTES);
    site.put("stories", [[1, 7, 0]]);
    for voter in 1..4 {
        site.graph.pin(view, &key(&[1]));
        site.graph.evict_to(0);
        site.put("votes", [[voter, 1]]);
        site.serve();
        site.graph.evict_to(0);
        assert_eq!(site.hit(view, &[1]), [[1, 7, voter]]);
        site.graph.unpin(view, &key(&[1]));
        site.graph.evict_to(0);
        assert_eq!((site.graph.stats().bytes, site.graph.stats().evictions), (0, voter as u64));
    }
}

#[test]
fn a_scan_does_not_flush_the_keys_that_are_read_again() {
    let mut site = Site::new();
    let view = site.view("author", BY_AUTHOR);
    for author in 0..100 {
        site.read(view, &[author]);
    }
    let budget = site.graph.stats().bytes;
    for author in 0..50 {
        site.hit(view, &[author]);
    }
    for author in 1000..3000 {
        site.read(view, &[author]);
        site.graph.evict_to(budget);
        assert!(site.graph.stats().bytes <= budget);
    }
    assert!((0..50).all(|author| site.is_complete(view, &[author])));
}

#[test]
fn keys_that_were_hot_give_way_to_those_that_are() {
    let mut site = Site::new();
    let view = site.view("author", BY_AUTHOR);
    for author in 0..100 {
        site.read(view, &[author]);
    }
    let budget = site.graph.stats().bytes;
    for hot in [0..70, 1000..1070] {
        for author in std::iter::repeat_n(hot.clone(), 8).flatten() {
            site.read(view, &[author]);
            site.graph.evict_to(budget);
        }
        assert!(hot.clone().all(|author| site.is_complete(view, &[author])), "{hot:?}");
    }
}
