//! The cases that have broken other partially stateful systems, one test each.

use weir_dataflow::MAX_UPQUERIES_OUTSTANDING;
use weir_plan::Flow;
use weir_types::{SqlState, Value};

use crate::site::{BY_AUTHOR, NO_ROWS, NULL, STORY_VOTES, Site, WITH_KARMA, key, row};
use crate::store::SHARDS;

const VOTE_COUNTS: &str = "SELECT story_id, count(*) FROM votes GROUP BY story_id";
const BEST_TWO: &str = "
    SELECT author, id FROM (
        SELECT *, row_number() OVER (PARTITION BY author ORDER BY score DESC) AS place FROM stories
    ) ranked WHERE place <= 2";

#[test]
fn a_reply_from_behind_is_rolled_forward() {
    let mut site = Site::new();
    let view = site.view("story_id", VOTE_COUNTS);
    site.put("votes", [[1, 1], [2, 1]]);
    site.graph.pin(view, &key(&[1]));
    let upquery = site.graph.take_upqueries().remove(0);

    site.put("votes", [[3, 1], [4, 1]]);
    site.delete("votes", [[1, 1]]);
    site.reply(&upquery);
    assert_eq!(site.hit(view, &[1]), [[1, 3]]);
}

#[test]
fn a_store_that_is_ahead_does_not_get_a_change_counted_twice() {
    let mut site = Site::new();
    let view = site.view("story_id", VOTE_COUNTS);
    site.graph.pin(view, &key(&[1]));
    // This one comes after the miss and before the upquery, so the reply has it.
    site.put("votes", [[1, 1]]);
    let upquery = site.graph.take_upqueries().remove(0);

    // The store has this one when it answers, and the graph has not.
    let votes = site.store.catalog.table_named("votes").unwrap().id;
    site.store.put(votes, row(&[2, 1]));
    let changes = site.store.commit_unseen();
    site.reply(&upquery);
    assert_eq!(site.hit(view, &[1]), [[1, 1]]);

    site.graph.advance(site.store.position(), 0, &changes, &site.store.catalog);
    assert_eq!(site.hit(view, &[1]), [[1, 2]]);
}

#[test]
fn a_retry_asks_at_the_present_and_the_first_reply_no_longer_counts() {
    let mut site = Site::new();
    let view = site.view("story_id", VOTE_COUNTS);
    site.graph.pin(view, &key(&[1]));
    let first = site.graph.take_upqueries().remove(0);
    site.put("votes", [[1, 1]]);
    site.graph.retry(first.id);
    let second = site.graph.take_upqueries().remove(0);
    assert_eq!(second.at, site.store.position());

    site.reply(&first);
    assert!(!site.is_complete(view, &[1]));
    site.reply(&second);
    assert_eq!(site.hit(view, &[1]), [[1, 1]]);
}

#[test]
fn a_reply_to_a_fill_that_was_evicted_does_not_complete_the_next_fill() {
    let mut site = Site::new();
    let view = site.view("story_id", VOTE_COUNTS);
    site.graph.pin(view, &key(&[1]));
    let evicted = site.graph.take_upqueries().remove(0);
    site.graph.unpin(view, &key(&[1]));
    site.graph.evict_to(0);
    assert_eq!(site.graph.stats().bytes, 0);

    site.put("votes", [[1, 1]]);
    site.graph.pin(view, &key(&[1]));
    let current = site.graph.take_upqueries().remove(0);
    site.reply(&evicted);
    assert!(!site.is_complete(view, &[1]));
    site.reply(&current);
    assert_eq!(site.hit(view, &[1]), [[1, 1]]);
}

#[test]
fn a_change_whose_join_partner_is_a_hole_makes_only_its_key_lag() {
    let mut site = Site::new();
    let view = site.view("id", WITH_KARMA);
    site.put("users", [[7, 70], [8, 80]]);
    site.put("stories", [[1, 7, 0], [2, 7, 0]]);
    site.read(view, &[1]);
    site.read(view, &[2]);

    site.put("stories", [[1, 8, 0]]);
    assert!(site.graph.read(view, &key(&[1])).is_none());
    assert!(site.is_complete(view, &[2]));
    site.serve();
    assert_eq!(site.hit(view, &[1]), [[1, 80]]);
}

#[test]
fn a_partner_with_no_rows_is_held_like_any_other() {
    let mut site = Site::new();
    let view = site.view("id", WITH_KARMA);
    site.put("stories", [[1, 7, 0]]);
    assert_eq!(site.read(view, &[1]), NO_ROWS);
    site.put("users", [[7, 70]]);
    assert_eq!(site.hit(view, &[1]), [[1, 70]]);
}

#[test]
fn a_view_can_be_keyed_by_columns_from_both_sides_of_a_join() {
    let mut site = Site::new();
    let query = "SELECT s.author, v.user_id, s.id FROM stories s JOIN votes v ON v.story_id = s.id";
    let view = site.view("author, user_id", query);
    site.put("stories", [[1, 7, 0], [2, 7, 0], [3, 8, 0]]);
    site.put("votes", [[5, 1], [6, 2], [5, 3]]);
    assert_eq!(site.read(view, &[7, 5]), [[7, 5, 1]]);
    assert_eq!(site.read(view, &[7, 6]), [[7, 6, 2]]);

    site.put("votes", [[5, 2]]);
    site.put("stories", [[1, 8, 0]]);
    site.serve();
    assert_eq!(site.hit(view, &[7, 5]), [[7, 5, 2]]);
    assert_eq!(site.hit(view, &[7, 6]), [[7, 6, 2]]);
}

#[test]
fn a_union_is_not_complete_until_every_branch_is_and_misses_no_change_meanwhile() {
    let mut site = Site::new();
    let query = "SELECT story_id, user_id FROM votes UNION ALL SELECT story_id, id FROM comments";
    let view = site.view("story_id", query);
    site.graph.pin(view, &key(&[1]));
    let upqueries = site.graph.take_upqueries();
    site.reply(&upqueries[0]);
    site.put("votes", [[5, 1]]);
    site.put("comments", [[5, 1, NULL]]);
    assert!(!site.is_complete(view, &[1]));
    site.reply(&upqueries[1]);
    assert_eq!(site.hit(view, &[1]), [[1, 5], [1, 5]]);
}

#[test]
fn a_diamond_sees_a_change_down_both_arms_at_once() {
    let mut site = Site::new();
    let query = format!(
        "WITH counts (id, n) AS ({VOTE_COUNTS})
         SELECT a.id, a.n, 1 / (a.n - b.n + 1) FROM counts a JOIN counts b ON a.id = b.id"
    );
    let view = site.view("id", &query);
    site.put("votes", [[1, 1]]);
    assert_eq!(site.read(view, &[1]), [[1, 1, 1]]);
    assert_eq!(site.graph.stats().upqueries, 1, "the arms share their leaf");
    site.put("votes", [[2, 1]]);
    assert_eq!(site.hit(view, &[1]), [[1, 2, 1]]);
}

#[test]
fn a_self_join_pairs_rows_of_one_transaction_exactly_once() {
    let mut site = Site::new();
    let query = "SELECT a.story_id, count(*) FROM votes a JOIN votes b USING (story_id) GROUP BY 1";
    let counted = site.view("story_id", query);
    let query = "SELECT story_id, a.user_id AS a, b.user_id AS b FROM votes a JOIN votes b USING (story_id)";
    let listed = site.view("story_id", query);
    site.put("votes", [[1, 1]]);
    site.read(counted, &[1]);
    site.read(listed, &[1]);

    site.put("votes", [[2, 1], [3, 1]]);
    assert_eq!(site.hit(counted, &[1]), [[1, 9]]);
    site.delete("votes", [[1, 1], [2, 1]]);
    assert_eq!(site.hit(listed, &[1]), [[1, 3, 3]]);
}

#[test]
fn a_left_join_gains_its_first_match_and_loses_its_last() {
    let mut site = Site::new();
    let query = "SELECT s.id, c.id AS c FROM stories s LEFT JOIN comments c ON c.story_id = s.id";
    let view = site.view("id", query);
    site.put("stories", [[1, 7, 0]]);
    assert_eq!(site.read(view, &[1]), [[1, NULL]]);
    site.put("comments", [[5, 1, NULL], [6, 1, NULL]]);
    assert_eq!(site.hit(view, &[1]), [[1, 5], [1, 6]]);
    site.delete("comments", [[5]]);
    assert_eq!(site.hit(view, &[1]), [[1, 6]]);
    site.delete("comments", [[6]]);
    assert_eq!(site.hit(view, &[1]), [[1, NULL]]);
}

#[test]
fn deleting_top_k_rows_draws_on_the_prefix_and_then_asks_again() {
    let mut site = Site::new();
    let view = site.view("author", BEST_TWO);
    site.put("stories", (1..=100).map(|id| [id, 7, id]));
    assert_eq!(site.read(view, &[7]), [[7, 99], [7, 100]]);

    site.delete("stories", [[100]]);
    assert_eq!(site.hit(view, &[7]), [[7, 98], [7, 99]]);
    site.delete("stories", (50..100).map(|id| [id]));
    assert!(!site.is_complete(view, &[7]), "the next row is never guessed");
    // Better than any row that is left, as far as the graph knows; but it does not know.
    site.put("stories", [[200, 7, 10]]);
    site.serve();
    assert_eq!(site.hit(view, &[7]), [[7, 48], [7, 49]]);
}

#[test]
fn deleting_one_of_a_tie_leaves_what_a_fresh_fill_would_choose() {
    let mut site = Site::new();
    let view = site.view("author", BEST_TWO);
    site.put("stories", (1..=30).rev().map(|id| [id, 7, 0]));
    let first = site.read(view, &[7])[0][1];
    site.delete("stories", [[first]]);
    let kept = site.hit(view, &[7]);
    assert_eq!(kept.len(), 2);
    site.graph.evict_to(0);
    assert_eq!(site.read(view, &[7]), kept);
}

#[test]
fn deleting_the_minimum_finds_the_next_without_holding_every_value() {
    let mut site = Site::new();
    let view = site.view("author", "SELECT author, min(score), count(*) FROM stories GROUP BY 1");
    site.put("stories", (1..=2000).map(|id| [id, 7, id]));
    assert_eq!(site.read(view, &[7]), [[7, 1, 2000]]);
    assert!(site.graph.stats().bytes < 5000);

    site.delete("stories", [[1]]);
    assert_eq!(site.hit(view, &[7]), [[7, 2, 1999]]);
    site.delete("stories", (2..1000).map(|id| [id]));
    assert_eq!(site.read(view, &[7]), [[7, 1000, 1001]]);
}

#[test]
fn deleting_a_groups_last_row_deletes_the_group() {
    let mut site = Site::new();
    let view = site.view("story_id", VOTE_COUNTS);
    site.put("votes", [[1, 1]]);
    assert_eq!(site.read(view, &[1]), [[1, 1]]);
    site.delete("votes", [[1, 1]]);
    assert_eq!(site.hit(view, &[1]), NO_ROWS);
    site.put("votes", [[2, 1]]);
    assert_eq!(site.hit(view, &[1]), [[1, 1]]);
}

#[test]
fn a_group_of_equal_values_spelled_differently_does_not_remember_its_first() {
    let mut site = Site::new();
    let query = "SELECT author, round(1, score::int) AS one, count(*) FROM stories GROUP BY 1, 2";
    let view = site.view("author", query);
    let one = |site: &mut Site| {
        site.graph.pin(view, &key(&[7]));
        site.serve();
        site.graph.unpin(view, &key(&[7]));
        site.graph.read(view, &key(&[7])).unwrap().rows.unwrap()[0][1].to_string()
    };
    site.put("stories", [[1, 7, 3], [2, 7, 1], [3, 7, 2]]);
    assert_eq!(one(&mut site), "1.0");
    site.delete("stories", [[2]]);
    assert_eq!(one(&mut site), "1.00");
    site.delete("stories", [[3]]);
    assert_eq!(one(&mut site), "1.000");
}

#[test]
fn an_update_moves_a_row_between_keys_whether_or_not_they_are_held() {
    let mut site = Site::new();
    let view = site.view("author", BY_AUTHOR);
    site.put("stories", [[1, 7, 0]]);
    site.read(view, &[7]);
    site.read(view, &[8]);
    site.put("stories", [[1, 8, 0]]);
    assert_eq!(site.hit(view, &[7]), NO_ROWS);
    assert_eq!(site.hit(view, &[8]), [[8, 1]]);
    site.put("stories", [[1, 9, 0]]);
    assert_eq!(site.hit(view, &[8]), NO_ROWS);
    site.put("stories", [[1, 7, 0]]);
    assert_eq!(site.hit(view, &[7]), [[7, 1]]);
}

#[test]
fn an_update_moves_a_row_between_shards_of_a_whole_view() {
    let mut site = Site::new();
    let query = "SELECT author, count(DISTINCT score) FROM stories GROUP BY author";
    let Flow::Whole { partitions, .. } = site.reader("", query).unwrap().flow else { panic!() };
    let partition = site.graph.add(&partitions[0], &[]);
    let shard_of = |author| key(&[author]).shard(SHARDS);
    let far = (8..).find(|&author| shard_of(author) != shard_of(7)).unwrap();
    let [from, to] = [7, far].map(|author| Flow::shard_key(shard_of(author)));
    site.put("stories", [[1, 7, 0]]);
    site.graph.watch(partition, &from);
    site.graph.watch(partition, &to);
    site.serve();
    assert_eq!(site.graph.take_delta(partition, &from).rows, [(row(&[7, 1]), 1)]);

    site.put("stories", [[1, far, 0]]);
    assert_eq!(site.graph.take_delta(partition, &from).rows, [(row(&[7, 1]), -1)]);
    assert_eq!(site.graph.take_delta(partition, &to).rows, [(row(&[far, 1]), 1)]);
}

#[test]
fn null_is_a_key_and_a_group_but_never_a_partner_of_a_plain_join() {
    let mut site = Site::new();
    let grouped = site.view("author", "SELECT author, count(*) FROM stories GROUP BY author");
    let query = "SELECT s.id, u.karma FROM stories s LEFT JOIN users u ON u.id = s.author";
    let joined = site.view("id", query);
    site.put("stories", [[1, NULL, 0], [2, NULL, 0]]);
    assert_eq!(site.read(grouped, &[NULL]), [[NULL, 2]]);

    site.graph.pin(joined, &key(&[1]));
    assert_eq!(site.serve().concat().len(), 1);
    assert_eq!(site.hit(joined, &[1]), [[1, NULL]]);
}

#[test]
fn a_null_safe_join_looks_null_up() {
    let mut site = Site::new();
    let query = "SELECT s.id, u.id AS u FROM stories s JOIN users u ON u.karma IS NOT DISTINCT FROM s.score";
    let view = site.view("id", query);
    site.put("stories", [[1, 7, NULL]]);
    site.put("users", [[5, NULL], [6, 0]]);
    assert_eq!(site.read(view, &[1]), [[1, 5]]);
}

#[test]
fn two_keys_on_one_view_are_kept_and_evicted_apart() {
    let mut site = Site::new();
    let [by_id, by_author] = ["id", "author"].map(|key| site.view(key, STORY_VOTES));
    site.put("stories", [[1, 7, 0], [2, 7, 0]]);
    site.read(by_id, &[1]);
    site.graph.pin(by_author, &key(&[7]));
    assert_eq!(site.serve().concat().len(), 2, "the first story's count is shared");

    site.put("votes", [[5, 1]]);
    assert_eq!(site.hit(by_id, &[1]), [[1, 7, 1]]);
    site.graph.evict_to(0);
    site.put("votes", [[6, 1]]);
    assert!(!site.is_complete(by_id, &[1]));
    assert_eq!(site.hit(by_author, &[7]), [[1, 7, 2], [2, 7, 0]]);
}

#[test]
fn a_key_with_a_million_rows_is_counted_at_the_store() {
    let mut site = Site::new();
    let view = site.view("story_id", VOTE_COUNTS);
    site.graph.pin(view, &key(&[1]));
    let upquery = site.graph.take_upqueries().remove(0);
    let mut collector = upquery.lookup.selection.collector();
    (0..1_000_000).for_each(|user| _ = collector.push(&[Value::Int(-1 - user), Value::Int(1)]));
    assert_eq!(collector.held(), 1);
    site.graph.reply(upquery.id, collector.finish());

    site.put("votes", [[1, 1]]);
    assert_eq!(site.hit(view, &[1]), [[1, 1_000_001]]);
    assert!(site.graph.stats().bytes < 1000);
}

#[test]
fn a_miss_that_fans_out_to_thousands_of_lookups_is_bounded_and_lets_others_by() {
    let mut site = Site::new();
    let query = "SELECT v.story_id, count(*) - count(u.karma) AS n FROM votes v LEFT JOIN users u ON u.id = v.user_id GROUP BY 1";
    let (wide, other) = (site.view("story_id", query), site.view("author", BY_AUTHOR));
    site.put("votes", (0..10_000).map(|user| [user, 1]));
    site.graph.pin(wide, &key(&[1]));
    let first = site.graph.take_upqueries().remove(0);
    site.reply(&first);

    let lookups = site.graph.take_upqueries();
    assert_eq!(lookups.len(), MAX_UPQUERIES_OUTSTANDING);
    site.graph.pin(other, &key(&[7]));
    assert!(site.graph.take_upqueries().is_empty());
    lookups[..2].iter().for_each(|lookup| site.reply(lookup));
    site.graph.take_upqueries().iter().for_each(|upquery| site.reply(upquery));
    assert!(site.is_complete(other, &[7]));

    lookups[2..].iter().for_each(|lookup| site.reply(lookup));
    assert_eq!(site.read(wide, &[1]), [[1, 10_000]]);
}

#[test]
fn a_row_that_makes_an_expression_fail_spoils_its_key_until_it_is_fixed() {
    let mut site = Site::new();
    let view = site.view("author", "SELECT author, sum(100 / score) FROM stories GROUP BY author");
    site.put("stories", [[1, 7, 10], [2, 8, 20]]);
    site.read(view, &[7]);
    let failure = |site: &mut Site| site.graph.read(view, &key(&[7])).unwrap().rows.unwrap_err();

    site.put("stories", [[3, 7, 0]]);
    assert_eq!(failure(&mut site).code, SqlState::DIVISION_BY_ZERO);
    assert_eq!(site.read(view, &[8]), [[8, 5]]);

    site.graph.evict_to(0);
    site.graph.pin(view, &key(&[7]));
    site.serve();
    assert_eq!(failure(&mut site).code, SqlState::DIVISION_BY_ZERO);
    site.put("stories", [[3, 7, 50]]);
    assert_eq!(site.hit(view, &[7]), [[7, 12]]);
}

#[test]
fn a_failure_in_a_half_filled_key_is_never_seen() {
    let mut site = Site::new();
    let view = site.view("id", &format!("SELECT id, 10 / votes AS n FROM ({STORY_VOTES}) s"));
    site.put("stories", [[1, 7, 0]]);
    site.put("votes", [[5, 1]]);
    site.graph.pin(view, &key(&[1]));
    let upqueries = site.graph.take_upqueries();
    let stories = site.store.catalog.table_named("stories").unwrap().primary;
    let (story, votes): (Vec<_>, Vec<_>) =
        upqueries.iter().partition(|u| u.lookup.index == stories);

    site.reply(story[0]);
    assert!(site.graph.read(view, &key(&[1])).is_none());
    site.reply(votes[0]);
    assert_eq!(site.hit(view, &[1]), [[1, 10]]);
}

/// A view that has grown a pair at a time must also be able to be built again in one step.
#[test]
fn a_join_is_charged_for_the_rows_that_it_keeps_and_not_for_those_that_it_tries() {
    let overflows = |condition: &str| {
        let mut site = Site::new();
        site.graph = site.store.graph().with_fuse(2 << 20);
        let query = format!(
            "SELECT a.author, a.id, b.id AS other
             FROM stories a JOIN stories b ON b.author = a.author AND {condition}"
        );
        let view = site.view("author", &query);
        site.put("stories", (0..200).map(|id| [id, 1, 0]));
        site.graph.pin(view, &key(&[1]));
        site.serve();
        site.graph.has_overflowed()
    };
    assert!(!overflows("b.id BETWEEN a.id AND a.id + 1"));
    assert!(overflows("b.id <> a.id"));
}
