//! What the changes to one key come to: for each place in its order, the row that is there in the end.

use smallvec::SmallVec;
use weir_types::{Key, PackedRow};

use crate::keys::{Delta, Difference, Shape};

/// The row that now has a place in the order, if any has.
pub type Edit = (Key, Option<PackedRow>);

/// That cannot be told.
pub struct Unknown;

pub enum Change<'d> {
    Put(Option<&'d PackedRow>),
    Add(&'d Difference),
}

/// Some changes, each with its place.
pub struct Placed<'d>(pub SmallVec<[(Key, Change<'d>); 2]>);

impl<'d> Placed<'d> {
    pub fn of(shape: &Shape, deltas: impl Iterator<Item = &'d Delta>) -> Result<Self, Unknown> {
        let (rank, mut all) = (&shape.rank, SmallVec::new());
        for delta in deltas {
            match delta {
                Delta::Rows(before, after) => {
                    all.extend(
                        before.iter().map(|row| (rank.key(row.as_bytes()), Change::Put(None))),
                    );
                    all.extend(
                        after.iter().map(|row| (rank.key(row.as_bytes()), Change::Put(Some(row)))),
                    );
                }
                Delta::Group(difference) => {
                    all.push((shape.place_of(difference.key()), Change::Add(difference)))
                }
                Delta::Unknown => return Err(Unknown),
            }
        }
        Ok(Placed(all))
    }

    /// Their edits, in order. `row_at` gives the row that a place had, or that it had none, unless that is beyond
    /// all that the head has.
    pub fn edits<'r>(
        mut self,
        shape: &Shape,
        row_at: impl Fn(&Key) -> Option<Option<&'r [u8]>>,
    ) -> Result<SmallVec<[Edit; 2]>, Unknown> {
        self.0.sort_by(|a, b| a.0.cmp(&b.0));
        let mut edits = SmallVec::new();
        for changes in self.0.chunk_by(|a, b| a.0 == b.0) {
            // Only the last row that is put there counts, with the differences after it.
            let place = &changes[0].0;
            let mut additions = changes.iter().rev().map_while(|(_, change)| match change {
                Change::Add(difference) => Some(*difference),
                Change::Put(_) => None,
            });
            let additions = SmallVec::<[_; 4]>::from_iter(&mut additions);
            let old = match changes[..changes.len() - additions.len()].last() {
                Some((_, Change::Put(row))) if additions.is_empty() => {
                    edits.push((place.clone(), row.cloned()));
                    continue;
                }
                Some((_, Change::Put(row))) => Some(row.map(PackedRow::as_bytes)),
                _ => row_at(place),
            };
            let (Some(old), Some(groups)) = (old, shape.groups()) else { continue };
            let mut row = old.map(|row| Vec::from_iter(PackedRow::values_of(row)));
            for difference in additions.into_iter().rev() {
                row = difference.apply(groups, row.as_deref(), |_| None).ok_or(Unknown)?;
            }
            edits.push((place.clone(), row.map(|row| PackedRow::pack(&row))));
        }
        Ok(edits)
    }
}
