//! Tells which columns a change was written with.
//!
//! The stream has the names that they had then, and any of those may be another column's by now. But it has them in
//! the order of their numbers, and no number is used twice. So their count often leaves only one possibility.

use crate::catalog::{ColumnShape, Shape};

/// A column that a change may have.
#[derive(Clone, Copy, PartialEq)]
enum Candidate {
    /// The table has had it all along.
    Lasting(i16),
    /// It came at some time, and is still there.
    Added(i16),
    /// It has gone, or was never seen.
    Gone,
}

/// The column of `shape` for each of the `count` that a change to its part `oid` has, if that can be proved. The
/// change was written after the table had the first of its `former` shapes.
pub fn trace<'a>(
    shape: &'a Shape,
    former: &[&Shape],
    oid: u32,
    count: usize,
) -> Option<Vec<Option<&'a ColumnShape>>> {
    let oldest = former.first().unwrap_or(&shape);
    let mut shapes = former.iter().chain([&shape]).enumerate();
    let (since, part) =
        shapes.find_map(|(nth, it)| Some((nth, it.parts.iter().find(|it| it.oid == oid)?)))?;
    let first = part.order.as_deref().unwrap_or_default();
    let numbers = first.iter().copied().chain((1..=shape.width).filter(|it| !first.contains(it)));
    let sends = |shape: &Shape, number| shape.column(number).is_some_and(ColumnShape::is_sent);
    let candidates = Vec::from_iter(numbers.filter_map(|number| match sends(shape, number) {
        true if number <= oldest.width => Some(Candidate::Lasting(number)),
        true => Some(Candidate::Added(number)),
        false => (number > oldest.width || sends(oldest, number)).then_some(Candidate::Gone),
    }));
    // Nobody knows where a new partition had the columns that are gone.
    if since > 0 && candidates.contains(&Candidate::Gone) {
        return None;
    }
    Some(choose(&candidates, count)?.into_iter().map(|number| shape.column(number?)).collect())
}

/// The one way to take `count` of `candidates`, if there is just one. The added ones that are taken are the first.
fn choose(candidates: &[Candidate], count: usize) -> Option<Vec<Option<i16>>> {
    let is_end = |end: &usize| matches!(candidates.get(*end), None | Some(Candidate::Added(_)));
    let mut found = None;
    for end in (0..=candidates.len()).filter(is_end) {
        let mut columns =
            Vec::from_iter(candidates.iter().enumerate().filter_map(|(place, it)| match it {
                Candidate::Lasting(number) => Some(Some(*number)),
                _ if place >= end => None,
                Candidate::Added(number) => Some(Some(*number)),
                Candidate::Gone => Some(None),
            }));
        let gone = columns.iter().filter(|it| it.is_none()).count();
        let Some(mut excess) = columns.len().checked_sub(count).filter(|it| *it <= gone) else {
            continue;
        };
        let runs = columns.split(Option::is_some).filter(|run| !run.is_empty()).count();
        if found.is_some() || runs > 1 && (1..gone).contains(&excess) {
            return None;
        }
        columns
            .retain(|it| it.is_some() || excess.checked_sub(1).map(|less| excess = less).is_none());
        found = Some(columns);
    }
    found
}

#[test]
fn columns_are_chosen_only_where_their_count_leaves_no_doubt() {
    use Candidate::{Added, Gone, Lasting};
    assert_eq!(choose(&[Lasting(1), Added(2), Added(3)], 2), Some(vec![Some(1), Some(2)]));
    assert_eq!(choose(&[Gone, Gone, Lasting(3)], 2), Some(vec![None, Some(3)]));
    assert_eq!(choose(&[Gone, Lasting(2), Gone], 1), Some(vec![Some(2)]));
    assert_eq!(choose(&[Gone, Lasting(2), Gone], 2), None);
    assert_eq!(choose(&[Lasting(1), Gone, Added(3)], 2), None);
    assert_eq!(choose(&[Lasting(1), Gone, Added(3)], 3), Some(vec![Some(1), None, Some(3)]));
    assert_eq!(choose(&[Lasting(1)], 2), None);
}
