//! Builds, in the background, what wasteful reads need.
//!
//! Each *lesson* is a migration, and takes its turn among the worker's others. Any reader can make up new ones
//! faster than they are planned, so their queue is bounded. The rest are declined, and asked for
//! again by the next wasteful miss.

use std::collections::HashSet;

use weir_log::Step;
use weir_plan::LearnedRead;
use weir_types::{Error, ReaderId, SqlState};

use super::{Draft, Migrations};
use crate::interrupt::Guard;

/// The most lessons that one worker is learning, or has waiting for a turn at that.
const MAX_UNDER_WAY: usize = 256;
/// The most fruitless lessons that are remembered. Beyond that, they are studied again.
const MAX_FRUITLESS: usize = 4096;

type Lesson = (ReaderId, LearnedRead);

#[derive(Default)]
pub(super) struct Lessons {
    under_way: HashSet<Lesson>,
    /// Those for which there was nothing to build.
    fruitless: HashSet<Lesson>,
}

#[derive(Debug, PartialEq)]
enum Admission {
    Begun,
    Known,
    Declined,
}

impl Lessons {
    fn begin(&mut self, lesson: &Lesson) -> Admission {
        if self.under_way.contains(lesson) || self.fruitless.contains(lesson) {
            return Admission::Known;
        }
        if self.under_way.len() >= MAX_UNDER_WAY {
            return Admission::Declined;
        }
        self.under_way.insert(lesson.clone());
        Admission::Begun
    }

    fn end(&mut self, lesson: Lesson, was_fruitless: bool) {
        self.under_way.remove(&lesson);
        if self.fruitless.len() >= MAX_FRUITLESS {
            self.fruitless.clear();
        }
        self.fruitless.extend(was_fruitless.then_some(lesson));
    }
}

impl Migrations {
    /// Gives `reader`, in the background, what it needs for `read`. Returns false if it must ask again later.
    pub fn learn(&self, reader: ReaderId, read: LearnedRead) -> bool {
        let lesson = (reader, read);
        let admission = self.0.lessons.lock().begin(&lesson);
        if admission == Admission::Begun {
            self.spawn(self.clone().study(lesson));
        }
        admission != Admission::Declined
    }

    async fn study(self, lesson: Lesson) {
        let nothing = Error::new(SqlState::DUPLICATE_OBJECT, "there is nothing to build");
        let stage = |draft: &mut Draft, _: &Step| {
            draft.learn(lesson.0, &lesson.1)?.then(Vec::new).ok_or_else(|| nothing.clone())
        };
        let _turn = self.0.learning.acquire().await;
        let failure = self.run_alone(stage, &Guard::default()).await.err();
        if let Some(error) = failure.as_ref().filter(|error| **error != nothing) {
            tracing::debug!(%error, "a view has not been provided for a wasteful read");
        }
        self.0.lessons.lock().end(lesson, failure == Some(nothing));
    }
}

#[test]
fn the_queue_of_lessons_is_bounded_however_many_are_asked_for() {
    let lesson =
        |id| (ReaderId(id), LearnedRead { pattern: weir_plan::Plan::unit(), is_thorough: false });
    let mut lessons = Lessons::default();
    let begun = (0..10_000).filter(|&id| lessons.begin(&lesson(id)) == Admission::Begun).count();
    assert_eq!(begun, MAX_UNDER_WAY);

    lessons.end(lesson(0), true);
    let admissions = [0, 1, 5000, 5001].map(|id| lessons.begin(&lesson(id)));
    assert_eq!(
        admissions,
        [Admission::Known, Admission::Known, Admission::Begun, Admission::Declined]
    );
}
