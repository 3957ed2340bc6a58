//! The tripwires of frozen keys, found by their marks.
//!
//! They are divided into sections, so that no growth or rebuilding takes long enough to be felt.

use std::collections::BTreeSet;

use crate::frozen::Place;
use crate::map::Weigh;
use crate::output::OutputId;
use crate::routes::Tripwire;
use crate::sieve::Sieve;

const SECTIONS: usize = 128;

#[derive(Default)]
pub(crate) struct Tripwires {
    /// Empty until there is a wire.
    sections: Vec<Section>,
    len: usize,
    sieves_weight: usize,
}

#[derive(Default)]
struct Section {
    wires: BTreeSet<(Tripwire, Place)>,
    /// The marks of the wires, and of some that are gone.
    marks: Sieve,
}

impl Tripwires {
    pub fn insert(&mut self, wire: Tripwire, place: Place) {
        self.sections.resize_with(SECTIONS, Section::default);
        let Section { wires, marks } = &mut self.sections[wire.mark as usize % SECTIONS];
        self.len += usize::from(wires.insert((wire, place)));
        if marks.is_full() {
            self.sieves_weight -= marks.weight();
            *marks = Sieve::with_capacity(wires.len() * 3 / 2);
            self.sieves_weight += marks.weight();
            wires.iter().for_each(|(wire, _)| marks.insert(wire.mark));
        } else {
            marks.insert(wire.mark);
        }
    }

    /// Takes out a wire, unless it has been crossed.
    pub fn remove(&mut self, wire: Tripwire, place: Place) {
        if let Some(section) = self.sections.get_mut(wire.mark as usize % SECTIONS) {
            self.len -= usize::from(section.wires.remove(&(wire, place)));
        }
    }

    /// Takes out the wires on `mark` of the outputs that a change `matters` to, and gives their places.
    pub fn cross(&mut self, mark: u32, mut matters: impl FnMut(OutputId) -> bool) -> Vec<Place> {
        let section = self.sections.get_mut(mark as usize % SECTIONS);
        let Some(Section { wires, .. }) = section.filter(|it| it.marks.may_contain(mark)) else {
            return Vec::new();
        };
        let (mut places, mut from) =
            (Vec::new(), (Tripwire { mark, output: OutputId::default() }, 0));
        while let Some(&(wire, _)) = wires.range(from..).next()
            && wire.mark == mark
        {
            from = (wire, Place::MAX);
            if matters(wire.output) {
                places.extend(wires.extract_if((wire, 0)..from, |_| true).map(|(_, place)| place));
            }
        }
        self.len -= places.len();
        places
    }

    /// Moves each wire to the place that its key has moved to.
    pub fn renumber(&mut self, moved_to: &[Place]) {
        let sections = std::mem::take(self).sections;
        for (wire, place) in sections.into_iter().flat_map(|section| section.wires) {
            self.insert(wire, moved_to[place as usize]);
        }
    }
}

impl Weigh for Tripwires {
    fn weight(&self) -> usize {
        // A B-tree's nodes are taken to be two thirds full, and a few are inner ones.
        self.len * size_of::<(Tripwire, Place)>() * 7 / 4 + self.sieves_weight
    }
}
