//! Which keys the recent flows have tested, and so which entries may have changed a key.
//!
//! To move one key over thousands of writes would take the lookups of them all, just to find the few that are its own. But
//! the follower has made those already, and has tested each change's key, whether or not it then dropped the change.
//! A span too many costs a needless flow. A span too few is a wrong answer.

use std::collections::VecDeque;

use weir_types::Position;

use crate::limits::{LEAST_TESTED_BYTES, MAX_SKIPPED_GAP, MAX_TESTED_BYTES, TESTED_SHARE};

/// The positions after one and up to another.
pub type Span = (Position, Position);

/// Some of the tests of a flow.
pub struct FlowTests {
    pub span: Span,
    /// Absent if they were too many.
    pub fingerprints: Option<Box<[u32]>>,
}

impl FlowTests {
    fn size(&self) -> usize {
        2 * size_of::<(Position, FlowTests)>() + self.fingerprints.as_deref().map_or(0, size_of_val)
    }
}

pub struct Tested {
    /// Each is with the last position of any so far.
    all: VecDeque<(Position, FlowTests)>,
    /// It has all the tests of the entries after this.
    forgotten: Position,
    bytes: usize,
    max_bytes: usize,
}

impl Tested {
    /// One to go with a cache of so many `bytes`.
    pub fn new(bytes: usize) -> Tested {
        let max_bytes = (bytes / TESTED_SHARE).clamp(LEAST_TESTED_BYTES, MAX_TESTED_BYTES);
        Tested { all: VecDeque::new(), forgotten: Position(0), bytes: 0, max_bytes }
    }

    pub fn add(&mut self, tests: FlowTests) {
        let last = self.all.back().map_or(self.forgotten, |(last, _)| *last);
        self.bytes += tests.size();
        self.all.push_back((last.max(tests.span.1), tests));
        while self.bytes > self.max_bytes
            && let Some((last, oldest)) = self.all.pop_front()
        {
            (self.forgotten, self.bytes) = (last, self.bytes - oldest.size());
        }
    }

    /// The parts of a span in which the key whose fingerprints are `ours` may have changed, in order. All its changes have been
    /// tested in the span that is `covered`.
    pub fn changes_within(&self, (from, to): Span, covered: Span, ours: [u32; 2]) -> Vec<Span> {
        let first = self.all.partition_point(|(last, _)| *last <= from);
        let found = self.all.range(first..).filter(|(_, FlowTests { span, fingerprints })| {
            span.0 < to
                && fingerprints.as_ref().is_none_or(|all| ours.iter().any(|it| all.contains(it)))
        });
        let uncovered = [(from, covered.0.max(self.forgotten)), (covered.1, to)];
        let spans = found.map(|(_, tests)| tests.span).chain(uncovered);
        let mut spans = Vec::from_iter(spans.map(|(start, end)| (start.max(from), end.min(to))));
        spans.retain(|(start, end)| start < end);
        spans.sort_unstable();
        spans.dedup_by(|next, (_, end)| {
            let is_joined = next.0.0 <= end.0 + MAX_SKIPPED_GAP;
            *end = if is_joined { next.1.max(*end) } else { *end };
            is_joined
        });
        spans
    }
}

#[test]
fn it_gives_the_spans_that_have_a_key_and_those_that_it_cannot_vouch_for() {
    let (mut tested, span) = (Tested::new(0), |from, to| (Position(from), Position(to)));
    for at in 0..100 {
        let fingerprints = (at != 70).then(|| [u32::from(at == 40 || at == 42)].into());
        tested.add(FlowTests { span: span(at, at + 1), fingerprints });
    }
    let changes = |tested: &Tested| tested.changes_within(span(5, 99), span(10, 90), [2, 1]);
    assert_eq!(changes(&tested), [span(5, 10), span(40, 43), span(70, 71), span(90, 99)]);
    tested.add(FlowTests {
        span: span(3, 4),
        fingerprints: Some(vec![0; LEAST_TESTED_BYTES].into()),
    });
    assert_eq!(changes(&tested), [span(5, 99)]);
}
