//! Join: each left row of a key, with the right rows of the partner key that it names.
//!
//! A cell keeps its left rows and holds each partner that they name, matched or not. The right rows
//! stay where they are. A round applies the partners' changes to the left rows as they were, and
//! then the left changes to the partners as they now are:
//!
//! ```text
//! Δ(L ⋈ R) = L ⋈ ΔR + ΔL ⋈ (R + ΔR)
//! ```
//!
//! A left row whose partner is a hole starts to fill it, and the key lags until it is filled.

use weir_expr::Context;
use weir_plan::{JoinKind, KeyPart};
use weir_types::{Key, Row, Value};

use super::unary::split_by;
use crate::cell::{Cell, Cells, pick};
use crate::delta::{Batch, Delta, Update};
use crate::fuse::Fuse;
use crate::map::{Bag, Map, Slot, Weigh};
use crate::network::{Inbox, Network, Node, NodeId, Port};

/// A cell's left rows, by the partner that they name. Those that can match nothing name none.
type LeftRows = Map<Option<Key>, Map<Row, Tally>>;

#[derive(Default)]
struct Tally {
    copies: i64,
    /// How many right rows each copy matches.
    matches: i64,
}

pub(super) struct Join {
    rule: Rule,
    left: NodeId,
    right: NodeId,
    cells: Cells<LeftRows>,
    /// The cells that name each partner, other than the cell whose own key it is.
    users: Map<Key, Bag<Key>>,
}

/// What a join makes of rows, apart from where they are kept.
pub(super) struct Rule(pub weir_plan::Join);

impl Rule {
    pub fn partner(&self, key: &Key, row: &Row) -> Option<Key> {
        if self.0.not_null.iter().any(|&column| row[column].is_null()) {
            return None;
        }
        let mut partner = Key::EMPTY;
        for part in &self.0.partner {
            match *part {
                KeyPart::Key(column) => partner.extend(&pick(key, [column])),
                KeyPart::Column(column) => partner.push(&row[column]),
            }
        }
        Some(partner)
    }

    /// The partner that any left row of `key` would name, if that is known without the rows.
    pub fn foreseen_partner(&self, key: &Key) -> Option<Key> {
        let columns = self.0.partner.iter().map(|part| match *part {
            KeyPart::Key(column) => Some(column),
            KeyPart::Column(_) => None,
        });
        Some(pick(key, columns.collect::<Option<Vec<_>>>()?)).filter(|partner| !partner.has_null())
    }

    /// Emits the pairs of `copies` left rows with some right rows, and counts the matches.
    pub fn pair(
        &self,
        left: &Row,
        copies: i64,
        right: &[(Row, i64)],
        fuse: &Fuse,
        out: &mut Delta,
    ) -> i64 {
        if fuse.is_blown() {
            return 0;
        }
        let partners: u64 = right.iter().map(|(_, diff)| diff.unsigned_abs()).sum();
        let more = copies.unsigned_abs().saturating_mul(partners.saturating_sub(1));
        // With a further condition, most pairs may be tried and never kept.
        let width = self.0.left_width + self.0.right_width;
        let is_picky = self.0.residual.is_some();
        if !(if is_picky { fuse.allows_tries(more) } else { fuse.allows_rows(more, width) }) {
            return 0;
        }
        let (mut matches, mut kept) = (0, 0u64);
        for (right, diff) in right.iter().take_while(|_| !fuse.is_blown()) {
            let joined: Row = left.iter().chain(right.iter()).cloned().collect();
            match self.0.residual.as_ref().map(|test| test.eval(&joined, &Context::default())) {
                Some(Err(error)) => out.errors.push((error, copies * diff)),
                Some(Ok(verdict)) if !verdict.is_true() => continue,
                _ => {
                    matches += diff;
                    if !self.0.kind.keeps_right() {
                        continue;
                    }
                    out.rows.push((joined, copies * diff));
                }
            }
            kept += diff.unsigned_abs();
        }
        if is_picky {
            fuse.allows_rows(copies.unsigned_abs().saturating_mul(kept.saturating_sub(1)), width);
        }
        matches
    }

    /// Emits what `copies` left rows yield, besides their pairs, for having so many matches.
    pub fn judge(&self, left: &Row, copies: i64, matches: i64, out: &mut Delta) {
        match (self.0.kind, matches) {
            (JoinKind::Left, 0) => {
                let padding = std::iter::repeat_n(Value::Null, self.0.right_width);
                out.rows.push((left.iter().cloned().chain(padding).collect(), copies));
            }
            (JoinKind::Semi, 1..) | (JoinKind::Anti, 0) => out.rows.push((left.clone(), copies)),
            _ => {}
        }
    }
}

impl Join {
    pub fn new(spec: weir_plan::Join, left: NodeId, right: NodeId) -> Join {
        Join { rule: Rule(spec), left, right, cells: Cells::Empty, users: Map::Empty }
    }

    /// The cells that name `partner`.
    fn users(&self, partner: &Key) -> impl Iterator<Item = Key> {
        let named = Some(partner.clone());
        let own = self.cells.get(partner).filter(|cell| cell.state.contains(&named)).and(named);
        own.into_iter().chain(self.users.get(partner).into_iter().flat_map(|u| u.keys().cloned()))
    }

    fn change_partner(&mut self, partner: Key, change: &Update, fuse: &Fuse, batch: &mut Batch) {
        let users: Vec<_> = self.users(&partner).collect();
        let partner = Some(partner);
        for key in users {
            let rows = self.cells.get_mut(&key).and_then(|cell| cell.state.get_mut(&partner));
            let out = batch.entry(key).or_default();
            out.inherit(change, 1);
            if change.delta.rows.is_empty() {
                continue;
            }
            for (row, tally) in rows.expect("a user names its partner").iter_mut() {
                let before = tally.matches;
                tally.matches +=
                    self.rule.pair(row, tally.copies, &change.delta.rows, fuse, &mut out.delta);
                if (before == 0) != (tally.matches == 0) {
                    self.rule.judge(row, -tally.copies, before, &mut out.delta);
                    self.rule.judge(row, tally.copies, tally.matches, &mut out.delta);
                }
            }
        }
    }

    /// Applies a change of a cell's left rows. Partners that it ceases to name are added to
    /// `spent`, and not released yet: another cell may be about to name them.
    fn change_left(
        &mut self,
        key: &Key,
        mut update: Update,
        spent: &mut Vec<Key>,
        network: &mut Network,
    ) -> Update {
        let by_partner = split_by(update.take_rows(), |row| self.rule.partner(key, row));
        self.cells.update(key, |cell| {
            for (partner, changes) in by_partner {
                cell.state.update(&partner, |rows| {
                    let was_named = !rows.is_empty();
                    let right = match &partner {
                        Some(partner) if was_named => network.contents(self.right, partner),
                        Some(partner) => network.hold(self.right, partner),
                        None => Update::default(),
                    };
                    for (row, diff) in changes {
                        let matches = self.rule.pair(
                            &row,
                            diff,
                            &right.delta.rows,
                            &network.fuse,
                            &mut update.delta,
                        );
                        self.rule.judge(&row, diff, matches, &mut update.delta);
                        rows.update(&row, |tally| *tally = tally.plus(diff, matches));
                    }
                    let naming = i64::from(!rows.is_empty()) - i64::from(was_named);
                    if let Some(partner) = partner.as_ref().filter(|_| naming != 0) {
                        update.inherit(&right, naming);
                        record_user(&mut self.users, partner, key, naming);
                        spent.extend((naming < 0).then(|| partner.clone()));
                    }
                });
            }
        });
        update
    }

    fn pass(&mut self, key: &Key, update: Update) -> Update {
        self.cells.update(key, |cell| cell.pass(update))
    }
}

fn record_user(users: &mut Map<Key, Bag<Key>>, partner: &Key, key: &Key, diff: i64) {
    if partner != key {
        users.update(partner, |users| users.add(key, diff));
    }
}

impl Node for Join {
    fn hold(&mut self, key: &Key, network: &mut Network) -> Update {
        if !self.cells.update(key, Cell::hold) {
            return self.contents(key, network);
        }
        let left = network.hold(self.left, key);
        // Asking for both sides at once saves a round trip. The key waits for the partner only
        // once a left row names it.
        if let Some(partner) = self.rule.foreseen_partner(key) {
            network.hold(self.right, &partner);
        }
        let contents = self.change_left(key, left, &mut Vec::new(), network);
        self.pass(key, contents)
    }

    fn release(&mut self, key: &Key, network: &mut Network) {
        let last =
            self.cells.update(key, |cell| cell.release().then(|| std::mem::take(&mut cell.state)));
        let Some(left_rows) = last else { return };
        for partner in left_rows.keys().flatten() {
            record_user(&mut self.users, partner, key, -1);
            network.release(self.right, partner);
        }
        if let Some(partner) = self.rule.foreseen_partner(key) {
            network.release(self.right, &partner);
        }
        network.release(self.left, key);
    }

    fn contents(&self, key: &Key, network: &Network) -> Update {
        let cell = self.cells.get(key).expect("a held key");
        let mut out = Delta::default();
        for (partner, rows) in cell.state.iter() {
            let partner = partner.as_ref().filter(|_| self.rule.0.kind.keeps_right());
            let right = partner.map(|key| network.contents(self.right, key)).unwrap_or_default();
            for (row, tally) in rows.iter() {
                self.rule.pair(row, tally.copies, &right.delta.rows, &network.fuse, &mut out);
                self.rule.judge(row, tally.copies, tally.matches, &mut out);
            }
        }
        cell.contents(out.rows)
    }

    fn consulted(&self, key: &Key, found: &mut Vec<(NodeId, Key)>) {
        let partners = self.cells.get(key).expect("a held key").state.keys().flatten();
        found.push((self.left, key.clone()));
        found.extend(partners.map(|partner| (self.right, partner.clone())));
    }

    fn wants(&self, port: Port, key: &Key) -> Option<bool> {
        Some(match port {
            0 => self.cells.contains(key),
            _ => self.users(key).next().is_some(),
        })
    }

    fn apply(&mut self, [left, right, _]: Inbox, network: &mut Network) -> Vec<(Key, Update)> {
        let (mut batch, mut spent) = (Batch::default(), Vec::new());
        for (partner, change) in right {
            self.change_partner(partner, &change, &network.fuse, &mut batch);
        }
        for (key, update) in left {
            let out = self.change_left(&key, update, &mut spent, network);
            batch.entry(key).or_default().add(out);
        }
        spent.iter().for_each(|partner| network.release(self.right, partner));
        let pass = |(key, update)| {
            let update = self.pass(&key, update);
            (key, update)
        };
        batch.into_iter().map(pass).collect()
    }
}

impl Weigh for Join {
    fn weight(&self) -> usize {
        self.cells.weight() + self.users.weight()
    }
}

impl Tally {
    fn plus(&self, diff: i64, matches: i64) -> Tally {
        assert!(self.copies + diff >= 0, "a left row was retracted that was never there");
        Tally { copies: self.copies + diff, matches }
    }
}

impl Weigh for Tally {}

impl Slot for Tally {
    fn is_vacant(&self) -> bool {
        self.copies == 0
    }
}
