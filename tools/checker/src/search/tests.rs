//! Each kind of violation, beside its nearest legal twin, on hand-made histories. Times are in ms.

use super::*;
use crate::history::Consistency::{Auto, Bounded, Session as Own, Strict};
use crate::history::Session;
use crate::model::{Part, Post, Query, Shape, Source};

type Step = (Statement, Option<Reply>);

/// A history of round 0, which starts with accounts 0 to 3 at 100 each, long before time 0.
#[derive(Clone)]
struct Story(Vec<Event>);

impl Story {
    fn new() -> Story {
        let open = vec![(Statement::Open, Some(Reply::count(4)))];
        Story(Vec::new()).add(0, Own, -5000, Some(-4999), open)
    }

    fn add(
        mut self,
        id: u64,
        level: Consistency,
        sent: i64,
        end: Option<i64>,
        steps: Vec<Step>,
    ) -> Story {
        let time = |ms: i64| Duration::from_millis((ms + 5000) as u64);
        let session =
            Session { id, worker: 0, consistency: level, max_staleness: Duration::from_secs(1) };
        self.0.push(Event { session, sent: time(sent), answered: end.map(time), steps });
        self
    }

    /// An event that takes 10 ms.
    fn at(self, id: u64, level: Consistency, sent: i64, steps: &[Step]) -> Story {
        self.add(id, level, sent, Some(sent + 10), steps.to_vec())
    }

    fn in_doubt(self, sent: i64, (statement, _): Step) -> Story {
        self.add(99, Own, sent, None, vec![(statement, None)])
    }

    fn verdict(self) -> Option<Kind> {
        check(&History { round: 0, events: self.0 }).err().map(|violation| violation.kind)
    }
}

fn deposit(account: i64, amount: i64) -> Step {
    (Statement::Deposit { account, amount, returning: false }, Some(Reply::count(1)))
}

fn set(account: i64, balance: i64) -> Step {
    (Statement::SetBalance { account, balance }, Some(Reply::count(1)))
}

fn sees(shape: Shape, ids: Option<Vec<i64>>, rows: &[[i64; 3]]) -> Step {
    let query = Query { shape, source: Source::Keyed, part: ids.map_or(Part::All, Part::Ids) };
    (Statement::Select(query), Some(Reply::Rows(rows.iter().map(Vec::from).collect())))
}

/// A read of accounts 0 and 1.
fn balances(first: i64, second: i64) -> Step {
    sees(Shape::Accounts, Some(vec![0, 1]), &[[0, first, 0], [1, second, 0]])
}

fn publish(id: i64, slug: i64, reply: Reply) -> Step {
    (Statement::Publish { id, post: Post { author: 0, slug, score: 1 } }, Some(reply))
}

#[test]
fn a_write_applies_exactly_once() {
    let story = Story::new().at(1, Own, 0, &[deposit(0, 5)]);
    let then = |first| story.clone().at(2, Bounded, 2000, &[balances(first, 100)]).verdict();
    assert_eq!([105, 100, 110].map(then), [None, Some(Kind::Stale), Some(Kind::WrongAnswer)]);
}

#[test]
fn a_lost_write_shows_in_a_later_one() {
    let story = Story::new().at(1, Own, 0, &[deposit(0, 5)]);
    let then = |balance| {
        let deposit = Statement::Deposit { account: 0, amount: 1, returning: true };
        story.clone().at(2, Own, 20, &[(deposit, Some(Reply::Rows(vec![vec![balance]])))]).verdict()
    };
    assert_eq!([106, 101].map(then), [None, Some(Kind::Unserializable)]);
}

#[test]
fn a_write_that_failed_leaves_no_trace() {
    let overdraw = (deposit(0, -150).0, Some(Reply::Overdrawn));
    let story = Story::new().at(1, Own, 0, &[overdraw]);
    let then = |first| story.clone().at(2, Own, 20, &[balances(first, 100)]).verdict();
    assert_eq!([100, -50].map(then), [None, Some(Kind::WrongAnswer)]);
}

#[test]
fn a_write_in_doubt_may_commit_late_or_never_but_only_once() {
    let then = |seen: [i64; 2]| {
        let story = Story::new().in_doubt(0, deposit(0, 5));
        let story = story.at(1, Strict, 5000, &[balances(seen[0], 100)]);
        story.at(2, Strict, 9000, &[balances(seen[1], 100)]).verdict()
    };
    assert_eq!([[100, 100], [100, 105], [105, 105]].map(then), [None; 3]);
    assert_eq!(then([105, 100]), Some(Kind::Consistency));
    assert_eq!(then([105, 110]), Some(Kind::WrongAnswer));
}

#[test]
fn a_write_is_seen_before_its_acknowledgement_but_not_before_it_is_sent() {
    let story = Story::new().add(1, Own, 100, Some(900), vec![deposit(0, 5)]);
    let then = |sent| story.clone().at(2, Own, sent, &[balances(105, 100)]).verdict();
    assert_eq!([200, 50].map(then), [None, Some(Kind::WrongAnswer)]);
}

#[test]
fn a_prefix_is_in_real_time_order_across_tables() {
    let then = |second_sent| {
        let story = Story::new().at(1, Own, 0, &[deposit(0, 5)]);
        let story = story.at(2, Own, second_sent, &[publish(0, 0, Reply::count(1))]);
        story.at(3, Bounded, 50, &[sees(Shape::Bylines, None, &[[0, 1, 100]])]).verdict()
    };
    assert_eq!([5, 20].map(then), [None, Some(Kind::WrongAnswer)]);
}

#[test]
fn all_readers_see_one_order_of_concurrent_writes() {
    let story = Story::new().at(1, Own, 0, &[deposit(0, 5)]).at(2, Own, 0, &[deposit(1, 7)]);
    let story = story.at(3, Bounded, 50, &[balances(105, 100)]);
    let then = |(a, b)| story.clone().at(4, Bounded, 50, &[balances(a, b)]).verdict();
    assert_eq!([(105, 107), (100, 107)].map(then), [None, Some(Kind::WrongAnswer)]);
}

#[test]
fn a_transaction_is_never_split() {
    let story = Story::new().at(1, Own, 0, &[set(0, 90), set(1, 110)]);
    let then = |steps: &[Step]| story.clone().at(2, Own, 5, steps).verdict();
    assert_eq!(then(&[balances(90, 110)]), None);
    assert_eq!(then(&[balances(90, 100)]), Some(Kind::WrongAnswer));
    assert_eq!(then(&[balances(100, 100), balances(90, 110)]), Some(Kind::WrongAnswer));
}

#[test]
fn lost_updates_and_write_skew_are_not_serializable() {
    let story = Story::new().at(1, Own, 0, &[balances(100, 100), set(0, 0)]);
    let then = |steps: &[Step]| story.clone().at(2, Own, 0, steps).verdict();
    assert_eq!(then(&[balances(0, 100), set(1, 0)]), None);
    assert_eq!(then(&[balances(100, 100), set(0, 101)]), Some(Kind::Unserializable));
    assert_eq!(then(&[balances(100, 100), set(1, 0)]), Some(Kind::Unserializable));
}

#[test]
fn a_unique_key_is_taken_once() {
    let story = Story::new().at(1, Own, 0, &[publish(0, 7, Reply::count(1))]);
    let then = |reply| story.clone().at(2, Own, 0, &[publish(1, 7, reply)]).verdict();
    assert_eq!([Reply::Duplicate, Reply::count(1)].map(then), [None, Some(Kind::Unserializable)]);
}

#[test]
fn a_delete_acts_on_all_that_was_acknowledged() {
    let vote = (Statement::Vote { post: 0, voter: 0 }, Some(Reply::count(1)));
    let story = Story::new().at(1, Own, 0, &[vote]);
    let nothing = [(Statement::Unvote { post: 0 }, Some(Reply::count(0)))];
    let then = |sent| story.clone().at(2, Bounded, sent, &nothing).verdict();
    assert_eq!([5, 20].map(then), [None, Some(Kind::Unserializable)]);
}

#[test]
fn the_staleness_bound_is_the_connections_own() {
    let then = |(sent, bound_s)| {
        let story = Story::new().at(1, Own, 0, &[deposit(0, 5)]);
        let mut story = story.at(2, Bounded, sent, &[balances(100, 100)]);
        story.0[2].session.max_staleness = Duration::from_secs(bound_s);
        story.verdict()
    };
    assert_eq!([(1010, 1), (4010, 4)].map(then), [None; 2]);
    assert_eq!([(1011, 1), (4011, 4)].map(then), [Some(Kind::Stale); 2]);
}

#[test]
fn each_consistency_adds_what_it_says() {
    let broken = Some(Kind::Consistency);
    let written = Story::new().at(1, Own, 0, &[deposit(0, 5)]);
    let seen = Story::new().in_doubt(0, deposit(0, 5)).at(1, Own, 0, &[balances(105, 100)]);
    for story in [written, seen] {
        let misses = |id, level| story.clone().at(id, level, 20, &[balances(100, 100)]).verdict();
        assert_eq!([Bounded, Own, Strict].map(|level| misses(1, level)), [None, broken, broken]);
        assert_eq!([Bounded, Own, Strict].map(|level| misses(2, level)), [None, None, broken]);
    }
}

#[test]
fn auto_is_strict_for_tables_unless_the_bound_is_raised_and_otherwise_session() {
    let misses = |(id, source, bound_s)| {
        let mut step = balances(100, 100);
        let Statement::Select(query) = &mut step.0 else { unreachable!() };
        query.source = source;
        let mut story = Story::new().at(1, Own, 0, &[deposit(0, 5)]).at(id, Auto, 20, &[step]);
        story.0[2].session.max_staleness = Duration::from_secs(bound_s);
        story.verdict()
    };
    let (table, view) = (Source::OneOff, Source::Keyed);
    assert_eq!(
        [(2, table, 1), (1, table, 4), (1, view, 1)].map(misses),
        [Some(Kind::Consistency); 3]
    );
    assert_eq!([(2, table, 4), (2, view, 1)].map(misses), [None; 2]);
}

#[test]
fn pipelined_reads_do_not_go_back() {
    let then = |seen: [i64; 2]| {
        let story = Story::new().at(1, Own, 0, &[deposit(0, 5)]);
        seen.iter().fold(story, |s, a| s.at(2, Own, 20, &[balances(*a, 100)])).verdict()
    };
    assert_eq!([[100, 105], [105, 100]].map(then), [None, Some(Kind::Consistency)]);
}

#[test]
fn a_run_that_did_nothing_fails() {
    let verdict = crate::Report::default().verdict(1);
    assert_eq!(verdict.map_err(|violation| violation.kind), Err(Kind::TooLittle));
}
