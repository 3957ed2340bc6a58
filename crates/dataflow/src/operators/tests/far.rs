//! The same comparison, with writes that carry far keys of any age, and with a worker that misses entries.

use bytes::Bytes;

use super::*;
use crate::cells::Basis;
use crate::far::{Path, Scouting, note_of_wants};

impl World {
    fn paths(&self) -> Vec<Path> {
        Graph::new(&self.catalog, self.shapes.iter().cloned()).paths
    }

    /// The notes of a gateway that looks `changes` up `at` a position, and reads at most so many `rows` of a list.
    fn notes(&self, changes: &[Change], at: usize, rows: usize) -> Bytes {
        let paths = self.paths();
        let paths = Vec::from_iter(paths.chunk_by(|a, b| a.table == b.table).map(Arc::from));
        let mut scouting = Scouting::new(&self.catalog, &paths, changes);
        while let ranges = scouting.ranges()
            && !ranges.is_empty()
        {
            let read = |range: &Range| {
                Some(self.history[at].1.read(&Range { rows, ..range.clone() }, &self.catalog))
            };
            scouting.take(&ranges, &Vec::from_iter(ranges.iter().map(read)));
        }
        scouting.finish(Position(at as u64))
    }

    /// Those of the next entry. Each change has a gateway of its own, and some have been redone on other rows.
    pub(super) fn hints_at_random(&mut self, changes: &[Change]) -> Bytes {
        let mut hints = Vec::new();
        if self.scouted > 0.0 && self.rng.random_bool(self.scouted / 8.0) {
            hints.extend(note_of_wants(&self.paths()));
        }
        for change in changes {
            if self.scouted > 0.0 && self.rng.random_bool(self.scouted) {
                let age = *[1, 1, 2, 3, 6, 12].choose(&mut self.rng).unwrap();
                let rows = *[1, 64, 64, 64].choose(&mut self.rng).unwrap();
                let after = change.after.clone().filter(|_| self.rng.random_bool(0.9));
                let changes = [Change { after, ..change.clone() }];
                hints.extend(self.notes(&changes, self.history.len().saturating_sub(age), rows));
            }
        }
        hints.into()
    }

    /// Takes in the entries that the cells lack. Now and then it misses one, or has just restarted.
    pub(super) fn take_in_hints(&mut self) {
        if self.scouted > 0.0 && self.rng.random_bool(0.05) {
            self.far = FarKeys::new(16);
        }
        for pair in self.history[self.reached..].windows(2) {
            let [(before, _), (step, _)] = pair else { unreachable!() };
            if self.scouted == 0.0 || self.rng.random_bool(0.95) {
                self.far.take_in(step, Basis::may_differ(&before.state, &step.state));
            }
        }
    }

    /// Adds a few shapes whose gates have paths.
    fn add_far_shapes(&mut self) {
        let catalog = self.catalog.clone();
        for index in catalog.indexes().choose_multiple(&mut self.rng, 12) {
            let shape = Arc::new(Shape::new(index, 1, Part::First, &catalog));
            if self.shapes.len() < 3 && !Graph::new(&catalog, [shape]).paths.is_empty() {
                self.add_shape(index.id, 1, Part::First);
            }
        }
    }
}

fn play_far(seeds: std::ops::Range<u64>, failures: f64, migrations: f64) -> Tally {
    sum(seeds.map(|seed| {
        println!("seed {seed}");
        let mut world = World::new(seed, failures);
        (0..8).for_each(|_| world.write_at_random());
        world.follow(u64::MAX);
        world.scouted = 0.9;
        world.add_far_shapes();
        play_in(world, migrations)
    }))
}

#[test]
fn every_kept_key_is_exact_whatever_far_keys_the_writes_carry() {
    let tally = play_far(0..400, 0.0, 0.0);
    assert!(tally.changed > 10_000 && tally.unknown == 0 && tally.lost == 0, "{tally:?}");
}

#[test]
fn far_keys_are_safe_beside_failures() {
    let tally = play_far(400..500, 0.03, 0.0);
    assert!(tally.changed > 1000 && tally.unknown > 10, "{tally:?}");
}

#[test]
fn far_keys_are_safe_beside_loads() {
    let tally = play_far(500..700, 0.0, 0.05);
    assert!(tally.changed > 1000 && tally.abandoned > 100 && tally.lost == 0, "{tally:?}");
}

#[test]
fn that_comparison_catches_each_trap_of_far_keys() {
    let is_missed = |&bug: &Bug| {
        let test = every_kept_key_is_exact_whatever_far_keys_the_writes_carry;
        !planted::failure(bug, test).is_some_and(|it| it.contains(" at ") || it.contains("learned"))
    };
    let bugs = [
        Bug::SkipWidening,
        Bug::WidenByOneHop,
        Bug::WidenOnlyToChange,
        Bug::TakeMissingNoteAsEmpty,
        Bug::TrustNoteOlderThanWatch,
        Bug::TrustNoteOlderThanRing,
        Bug::TrustNoteOverGap,
        Bug::NotePartOfList,
        Bug::OverlookMissingPartner,
        Bug::HopFromNull,
    ];
    assert_eq!(Vec::from_iter(bugs.into_iter().filter(is_missed)), []);
}

impl World {
    /// Has its paths followed from here on.
    fn want(&mut self) {
        self.write(Vec::new(), 0);
        self.set_hints(note_of_wants(&self.paths()));
        self.follow(u64::MAX);
    }

    /// Gives the last entry the notes that a gateway would have made `at` a position.
    fn scout(&mut self, at: usize) {
        let changes = Vec::from_iter(self.history.last().unwrap().0.entry.changes.iter());
        self.set_hints(self.notes(&changes, at, 64));
    }

    fn begin_flow(&mut self) -> Flow {
        self.take_in_hints();
        let steps = self.history[self.reached..].iter().map(|(step, _)| step.clone());
        let graph = Arc::new(Graph::new(&self.catalog, self.shapes.iter().cloned()));
        let allowance = Allowance { cost: u64::MAX, bytes: usize::MAX };
        Flow::of_affected(graph, steps.collect(), |_| true, Some(self), allowance)
    }

    fn set_hints(&mut self, hints: Bytes) {
        Arc::get_mut(&mut self.history.last_mut().unwrap().0).unwrap().entry.hints = hints;
    }
}

/// Hints of format 3 may come before a write's notes or after them. They make far keys unknown, and nothing else.
#[test]
fn a_vote_is_followed_beside_hints_of_the_last_release() {
    for is_first in [false, true] {
        let mut world = site(&[BY_TOPIC], 3);
        world.want();
        world.write(vec![put(VOTES, [0, 3, 0, 0])], 0);
        world.scout(world.reached);
        let ours = world.history.last().unwrap().0.entry.hints.clone();
        let old = (Position(1), IndexId(200), &[0x21_u8, 3][..], PackedRows::default());
        let old = postcard::to_extend(&old, Vec::new()).unwrap();
        world.set_hints(
            if is_first { [&old, &ours[..]] } else { [&ours[..], &old] }.concat().into(),
        );
        world.follow(u64::MAX);
        assert_eq!(world.tally.changed, 1);
    }
}

const BY_TOPIC: u32 = 100 * RANKING.0 + 3;

#[test]
fn a_change_that_names_no_held_key_begins_no_flow() {
    for index in [BY_TOPIC, 100 * KARMA.0] {
        for (story, is_dropped) in [(7, true), (3, false)] {
            let mut world = site(&[index], 3);
            world.want();
            world.write(vec![put(VOTES, [0, story, 0, 0])], 0);
            world.scout(world.reached);
            assert_eq!(world.begin_flow().is_done(), is_dropped, "index {index}, story {story}");
        }
    }
}

/// The list of all tallies wants every vote, but the karma of author 3 still needs no story of another's.
#[test]
fn a_gate_goes_by_far_keys_above_groups_that_want_every_change() {
    let mut world = site(&[100 * KARMA.0], 3);
    let all = world.add_shape(IndexId(100 * TALLIES.0), 0, Part::First);
    world.keep(all, Key::EMPTY, (5, 0));
    world.want();
    world.write(vec![put(VOTES, [0, 7, 0, 0])], 0);
    world.scout(world.reached);
    // With an odd number of positions, nothing is at hand.
    world.write(Vec::new(), 0);
    world.follow(u64::MAX);
    assert_eq!((world.tally.questions, world.tally.changed), (0, 1));
}

/// A vote's gateway finds its story in topic 7, and then a load puts that in topic 3.
fn vote_across_a_load() {
    let mut world = site(&[BY_TOPIC], 3);
    world.want();
    let (before, mut loaded) = (world.reached, world.latest().clone());
    let (_, story, _) = put(STORIES, [7, 7, 3, 0]);
    loaded.tables.get_mut(&STORIES).unwrap().insert(story.key(&[0]), story);
    world.append(loaded, Vec::new());
    let step = Arc::get_mut(&mut world.history.last_mut().unwrap().0).unwrap();
    Arc::make_mut(&mut step.state).catalog = Arc::new(Catalog::clone(&world.catalog));
    world.cells.clear();
    world.follow(u64::MAX);
    world.keep(world.shapes[0].clone(), Key::of([Value::Int(3)]), (5, 0));
    world.write(vec![put(VOTES, [0, 7, 0, 0])], 0);
    world.scout(before);
    world.follow(u64::MAX);
    assert_eq!(world.tally.changed, 1);
}

/// A story gets a vote with no note, leaves its topic, and gets a vote whose note is of the new topic.
fn vote_on_both_sides_of_a_move() {
    let mut world = site(&[BY_TOPIC], 3);
    world.want();
    for write in [put(VOTES, [0, 3, 0, 0]), put(STORIES, [3, 3, 7, 0]), put(VOTES, [1, 3, 0, 0])] {
        world.write(vec![write], 0);
    }
    world.scout(world.reached + 2);
    world.follow(u64::MAX);
    assert_eq!(world.tally.changed, 2);
}

/// A hole that is filled later replays only the entries in which its key has been tested.
fn drop_a_vote_for_two_shapes() {
    let mut world = site(&[BY_TOPIC], 3);
    let shape = world.add_shape(IndexId(BY_TOPIC), 1, Part::Last);
    world.want();
    world.write(vec![put(VOTES, [0, 7, 0, 0])], 0);
    world.scout(world.reached);
    let mut flow = world.begin_flow();
    let (tests, topic) =
        (flow.take_tests().unwrap().fingerprints.unwrap(), Key::of([Value::Int(7)]));
    let is_tested = shape.probe.fingerprints(topic.digest()).iter().any(|it| tests.contains(it));
    assert!(flow.is_done() && is_tested, "it is dropped at {tests:?}");
}

#[test]
fn rare_orders_of_events_are_followed_rightly_and_not_with_their_bugs() {
    for (test, bug) in [
        (vote_across_a_load as fn(), Bug::TrustNoteOverLoad),
        (vote_on_both_sides_of_a_move, Bug::WidenOnlyFromNote),
        (drop_a_vote_for_two_shapes, Bug::OverlookTestOfFamily),
    ] {
        test();
        assert!(planted::failure(bug, test).is_some_and(|it| it.contains(" at ")), "{bug:?}");
    }
}
