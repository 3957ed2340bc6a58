//! Which primary key each of some rows has, as other transactions delete them, replace them and change their keys.
//!
//! It is told of every entry of the log in order, and may be told of entries beyond its transaction's snapshot.

use std::sync::Arc;

use parking_lot::Mutex;
use weir_plan::{Changes, Succession, Table};
use weir_types::{HashMap, Key, Lease, Position, Result, Row};

/// The keys of some rows of one table. A row is known by its place among them.
pub struct Whereabouts {
    table: Arc<Table>,
    primary: Vec<usize>,
    state: Mutex<State>,
}

struct State {
    /// The last entry that it has been told of, once it has [begun](Whereabouts::begin).
    told: Option<Position>,
    /// The rows that are left there, by their keys there.
    places: HashMap<Key, usize>,
    /// The values of each key that a row has been given, or nothing where it was deleted. The oldest is first.
    moves: HashMap<usize, Vec<(Position, Option<Row>)>>,
    lease: Lease,
}

/// About what a hash table takes for a row, besides its key's bytes.
const ROW_BYTES: usize = 128;

impl Whereabouts {
    /// For the rows with these `keys`, which are in the `primary` columns of `table`.
    pub(crate) fn new(
        (table, primary): (Arc<Table>, Vec<usize>),
        keys: impl Iterator<Item = Key>,
        mut lease: Lease,
    ) -> Result<Whereabouts> {
        let mut places = HashMap::default();
        for (place, key) in keys.enumerate() {
            lease.grow(ROW_BYTES + key.heap_size())?;
            places.insert(key, place);
        }
        let state = Mutex::new(State { told: None, places, moves: HashMap::default(), lease });
        Ok(Whereabouts { table, primary, state })
    }

    /// The last position that it knows of.
    pub fn told(&self) -> Option<Position> {
        self.state.lock().told
    }

    /// Says at which position the rows had their first keys.
    pub fn begin(&self, at: Position) {
        self.state.lock().told = Some(at);
    }

    /// Tells it of the entry `at` a position. It takes notice only of the next one, and is as it was if it lacks the memory.
    pub fn tell(&self, at: Position, changes: &Changes, successions: &[Succession]) -> Result<()> {
        let State { told, places, moves, lease } = &mut *self.state.lock();
        if told.map(Position::next) != Some(at) {
            return Ok(());
        }
        let successions = || successions.iter().filter(|it| it.table == self.table.id);
        let is_listed = |it: &&Succession| it.from.as_ref().is_some_and(|k| places.contains_key(k));
        let bytes = successions().filter(is_listed).map(|it| ROW_BYTES + 2 * it.size());
        lease.grow(bytes.sum())?;

        // All move at once, since they may take each other's keys.
        let leave = |it: &Succession| Some((places.remove(it.from.as_ref()?)?, it.key.unpack()));
        let moved = Vec::from_iter(successions().filter_map(leave));
        let columns = Vec::from_iter(0..self.primary.len());
        let taken = successions().map(|it| it.key.key(&columns));
        let rows = changes.of(&self.table).into_iter().flat_map(|it| it.changes(it.numbers()));
        let deleted = rows.filter(|it| it.after.is_none()).filter_map(|it| it.before);
        for key in taken.chain(deleted.map(|row| row.key(&self.primary))) {
            if let Some(place) = places.remove(&key) {
                moves.entry(place).or_default().push((at, None));
            }
        }
        for (place, key) in moved {
            places.insert(key.key(&columns), place);
            moves.entry(place).or_default().push((at, Some(key)));
        }
        *told = Some(at);
        Ok(())
    }

    /// The values of the key that the row in a `place` has `at` a position that it knows of, unless it is gone.
    pub(crate) fn key(
        &self,
        place: usize,
        at: Position,
        first: impl FnOnce() -> Row,
    ) -> Option<Row> {
        let state = self.state.lock();
        let mut moves = state.moves.get(&place).into_iter().flatten();
        moves.rfind(|(since, _)| *since <= at).map_or_else(|| Some(first()), |(_, key)| key.clone())
    }
}
