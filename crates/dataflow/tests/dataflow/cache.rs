//! The graph as a cache: what it shares, and what it evicts.

use weir_dataflow::{AtHand, Graph, OutputId, Progress};

use crate::site::{BY_AUTHOR, STORY_VOTES, Site, WITH_KARMA, key};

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

/// A site at which story 1, by user 7, is frozen in `view`.
fn frozen(query: &str) -> (Site, OutputId) {
    let mut site = Site::new();
    let view = site.view("id", query);
    site.put("users", [[7, 100]]);
    site.put("stories", [[1, 7, 0]]);
    site.read(view, &[1]);
    site.graph.evict_to(site.graph.stats().bytes - 1);
    assert_eq!(site.graph.stats().frozen_keys, 1);
    (site, view)
}

#[test]
fn a_frozen_key_outlasts_every_change_but_one_to_what_it_consulted() {
    let (mut site, view) = frozen(WITH_KARMA);
    site.put("users", [[8, 0]]);
    site.put("stories", [[2, 7, 0]]);
    // The view does not read a story's score.
    site.put("stories", [[1, 7, 5]]);
    assert_eq!(site.hit(view, &[1]), [[1, 100]]);

    site.put("users", [[7, 101]]);
    assert!(!site.is_complete(view, &[1]));
    assert_eq!(site.read(view, &[1]), [[1, 101]]);
}

#[test]
fn a_key_that_was_changed_while_frozen_comes_back_live_and_stays_so_through_a_scan() {
    let (mut site, view) = frozen(STORY_VOTES);
    site.put("votes", [[5, 1]]);
    site.read(view, &[1]);
    for story in 2..5000 {
        site.read(view, &[story]);
        site.graph.evict_to(usize::MAX);
    }
    assert!(site.graph.stats().frozen_keys > 0);
    site.put("votes", [[6, 1]]);
    assert_eq!(site.hit(view, &[1]), [[1, 7, 2]]);
}

#[test]
fn each_view_is_charged_for_its_own_keys_live_or_frozen() {
    let mut site = Site::new();
    let views = [site.view("id", STORY_VOTES), site.view("author", BY_AUTHOR)];
    for n in 0..6000 {
        site.read(views[usize::from(n % 3 == 0)], &[n]);
        site.graph.evict_to(usize::MAX);
    }
    assert!(site.graph.stats().frozen_keys > 0);
    assert_eq!(views.map(|view| site.graph.holding(view).keys), [4000, 2000]);

    site.put("votes", [[5, 1]]);
    for budget in [usize::MAX, 100_000, 0] {
        site.graph.evict_to(budget);
        let (stats, [a, b]) = (site.graph.stats(), views.map(|view| site.graph.holding(view)));
        assert_eq!(a.keys + b.keys, stats.held_keys);
        assert!(stats.bytes - a.bytes - b.bytes < 8, "{a:?} and {b:?} of {stats:?}");
    }
}

#[test]
fn a_frozen_key_that_is_read_a_lot_comes_back_to_life_without_a_miss() {
    let (mut site, view) = frozen(STORY_VOTES);
    assert!((0..1000).all(|_| site.graph.read(view, &key(&[1])).is_some()));
    site.serve();
    site.put("votes", [[5, 1]]);
    assert_eq!(site.hit(view, &[1]), [[1, 7, 1]]);
}

#[test]
fn a_key_that_is_dear_to_fill_stays_live_through_a_scan_of_cheap_ones() {
    let mut site = Site::new();
    let view = site.view("author", STORY_VOTES);
    site.put("stories", (0..400).map(|story| [story, 7, 0]));
    for author in 7..5000 {
        site.read(view, &[author]);
        site.graph.evict_to(usize::MAX);
    }
    site.put("votes", [[5, 1]]);
    assert!(site.hit(view, &[7]).contains(&vec![1, 7, 1]));
}

/// Computes story 1, with `meanwhile` coming between its lookups and its end.
fn compute(site: &mut Site, view: OutputId, meanwhile: impl FnOnce(&mut Site)) {
    let mut computation = site.graph.computation(view, &key(&[1])).expect("it needs no cells");
    let at = computation.at;
    let progress = computation.run(|lookup| AtHand::Found(site.store.look_up(lookup, at)));
    assert!(matches!(progress, Progress::Done));
    meanwhile(site);
    site.graph.conclude(computation);
}

#[test]
fn a_computed_key_is_held_unless_a_change_overtook_it() {
    let mut site = Site::new();
    let view = site.view("id", STORY_VOTES);
    site.put("stories", [[1, 7, 0]]);
    compute(&mut site, view, |site| site.put("votes", [[5, 2]]));
    assert_eq!(site.hit(view, &[1]), [[1, 7, 0]]);

    site.put("votes", [[5, 1]]);
    compute(&mut site, view, |site| site.put("votes", [[6, 1]]));
    assert!(!site.is_complete(view, &[1]));
    assert!(site.graph.computation(view, &key(&[1])).is_none(), "it has shown that it needs cells");
}

#[test]
fn a_computed_key_gets_cells_once_it_is_read_more_often_than_it_changes() {
    let mut site = Site::new();
    let view = site.view("id", STORY_VOTES);
    for reads in 0..3 {
        compute(&mut site, view, |_| {});
        (0..reads).for_each(|_| drop(site.hit(view, &[1])));
        site.put("stories", [[1, reads, 0]]);
    }
    assert!(site.graph.computation(view, &key(&[1])).is_none());
}
