//! Chooses the writes to the large site's further tables: inserts, updates, deletes and tips.
//!
//! They commute and can be repeated, like all the load's writes: only initial rows are updated or
//! deleted, none comes back, and of a row's updates the one with the highest version wins.

use std::time::Duration;

use foldhash::HashSet;
use rand::Rng;
use rand::distr::Distribution;
use rand::distr::weighted::WeightedIndex;
use serde::{Deserialize, Serialize};

use crate::event::Event;
use crate::keys::Domain;
use crate::part::Part;
use crate::site::{HOT_ID, Site};
use crate::tables::{LARGE_TABLES, Table, Verb};

const TIP_SHARE: f64 = 0.05;

pub(crate) struct Edits {
    site: Site,
    part: Part,
    /// Tables, each with one of its kinds of write.
    choices: Vec<(usize, Verb)>,
    weights: WeightedIndex<f64>,
    pub past: PastEdits,
}

/// What later edits must know of earlier ones.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct PastEdits {
    drawn: u64,
    deleted: HashSet<(usize, u64)>,
}

impl Edits {
    pub(crate) fn new(site: Site, part: Part) -> Edits {
        let (choices, weights): (_, Vec<_>) = (LARGE_TABLES.iter().enumerate())
            .flat_map(|(index, table)| table.writes.iter().map(move |&(v, w)| ((index, v), w)))
            .unzip();
        let weights = WeightedIndex::new(weights).expect("some tables are written");
        Edits { site, part, choices, weights, past: PastEdits::default() }
    }

    /// Draws the next write of the whole load. It is `None` if it belongs to another part.
    pub(crate) fn draw(&mut self, age: Duration, rng: &mut impl Rng) -> Option<Event> {
        self.past.drawn += 1;
        // No two parts use the same serial, so it serves as a new id or a version.
        let (site, serial) = (self.site, self.past.drawn);
        self.part.owns(serial).then_some(())?;
        if rng.random_bool(TIP_SHARE) {
            let tips = &LARGE_TABLES[Table::find("tips").expect("the table exists")];
            let (id, story) =
                (tips.initial_rows(&site) + serial, Domain::Story.draw(&site, age, rng));
            return Some(Event::Tip { id, story, sender: rng.random_range(1..=site.accounts) });
        }
        let (index, verb) = self.choices[self.weights.sample(rng)];
        let table = &LARGE_TABLES[index];
        Some(match verb {
            Verb::Insert => {
                let owner = table.owner().map(|(_, domain)| match domain.draw(&site, age, rng) {
                    HOT_ID if !table.is_hot => rng.random_range(1..=domain.count(&site)),
                    key => key,
                });
                Event::Insert { table: index, id: table.initial_rows(&site) + serial, owner }
            }
            Verb::Update => Event::Update {
                table: index,
                id: self.row_in_use(index, age, rng),
                version: serial,
            },
            Verb::Delete => {
                let id = self.row_in_use(index, age, rng);
                self.past.deleted.insert((index, id));
                Event::Delete { table: index, id }
            }
        })
    }

    /// An initial row under a key that is being read or, if that one is gone, any other.
    fn row_in_use(&self, index: usize, age: Duration, rng: &mut impl Rng) -> u64 {
        let (site, table) = (&self.site, &LARGE_TABLES[index]);
        let rows = table.initial_rows(site);
        let owner = table.owner().map(|(_, domain)| domain).filter(|of| of.count(site) <= rows);
        let domain = owner.unwrap_or(Domain::Table(index));
        let turn = rng.random_range(0..rows / domain.count(site));
        let id = domain.draw(site, age, rng) + turn * domain.count(site);
        if self.past.deleted.contains(&(index, id)) { rng.random_range(1..=rows) } else { id }
    }
}
