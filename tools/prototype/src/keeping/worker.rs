//! One worker, which keeps the keys that it is asked for in any of the ways that are compared.

use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::rc::Rc;

use super::cells::{Cells, Row, Version};
use super::store::{Change, Index, List, Order, Store};
use super::{Design, Key, PAGE, Shape};
use crate::cluster::{Map, decode, map_bytes};
use crate::site::Text;

/// The counted costs by which a key chooses, in about nanoseconds: a cell or a row that a computation
/// uses, a pushed change that alters an answer, and one that falls below its last row.
const USE_COST: i32 = 40;
const PATCH_COST: i32 = 60;
const SKIP_COST: i32 = 8;

/// Grace is counted as Weir counts it, since it depends on the fuel of Weir's evaluator and not on ours.
const GRACE_FACTOR: u64 = 128;
const USE_FUEL: u64 = 500;
const FETCH_FUEL: u64 = 20_000;
const LONG_GRACE_MICROS: u64 = 50_000;

/// A row of an answer. Its texts are shared with the cells, so a pushed change moves few bytes.
#[derive(Clone)]
struct Line {
    order: Order,
    texts: [Option<Rc<Text>>; 2],
}

#[derive(Default)]
enum Body {
    #[default]
    Absent,
    Checked(Box<[u8]>, Box<[Version]>),
    Pushed(Vec<Line>),
}

#[derive(Default)]
struct Answer {
    body: Body,
    since: u64,
    upto: u64,
    grace_ends: u64,
    /// What it cost to compute, and what pushing would lately have saved.
    cost: i32,
    credit: i32,
    /// The sum of its lists' patches when it was computed.
    patches: u32,
}

/// All that a push needs in order to pass over an answer. These lie together, apart from the answers.
#[derive(Default)]
struct Gate {
    lowest: Order,
    generation: u32,
    /// What may still be spent on it before its next read.
    budget: i32,
}

pub struct Worker {
    pub cells: Cells,
    pub design: Design,
    shape: Shape,
    slots: Map<Key, u32>,
    answers: Vec<Answer>,
    gates: Vec<Gate>,
    micros: u64,
    /// The rows of the last read, as they are sent.
    pub reply: Vec<u8>,
    /// What the last computation made, and the cells that it used: the viewer's own, lists, and texts.
    lines: Vec<Line>,
    used: [Vec<u32>; 3],
    /// Room that each computation uses again.
    lists: Vec<List>,
    heap: BinaryHeap<(Order, u32, u32)>,
}

fn pack(lines: &[Line], reply: &mut Vec<u8>) {
    for line in lines {
        reply.extend_from_slice(&line.order.to_be_bytes());
        line.texts.iter().flatten().for_each(|text| reply.extend_from_slice(&**text));
    }
}

/// The list that has the text which is joined to a row of `list`.
fn partner(store: &Store, list: List, order: Order) -> Option<List> {
    match list.index {
        Index::Uploads => Some(Index::ChannelName.list(list.key)),
        Index::Ranking if !store.copies_titles => Some(Index::Title.list(order as u32)),
        _ => None,
    }
}

fn lowest(lines: &[Line]) -> Order {
    lines.get(PAGE - 1).map_or(0, |line| line.order)
}

impl Worker {
    pub fn new(cells: Cells, design: Design, shape: Shape) -> Worker {
        let (slots, answers, gates, reply, lines, used, lists, heap) = Default::default();
        let micros = 0;
        Worker {
            cells,
            design,
            shape,
            slots,
            answers,
            gates,
            micros,
            reply,
            lines,
            used,
            lists,
            heap,
        }
    }

    /// Puts the answer for `key` in `reply`, and gives the first and the last position at which it is true.
    pub fn read(&mut self, store: &Store, key: Key, floor: u64) -> (u64, u64) {
        let position = self.cells.position;
        self.reply.clear();
        if self.design == Design::Pull {
            self.compute(store, key);
            pack(&self.lines, &mut self.reply);
            return (position, position);
        }
        let slot = *self.slots.entry(key).or_insert_with(|| {
            self.answers.push(Answer::default());
            self.gates.push(Gate::default());
            self.answers.len() as u32 - 1
        }) as usize;
        let answer = &mut self.answers[slot];
        match &answer.body {
            Body::Pushed(lines) => {
                self.gates[slot].budget = answer.cost;
                pack(lines, &mut self.reply);
                return (position, position);
            }
            Body::Checked(bytes, versions) => {
                if answer.upto < position {
                    let end = versions.iter().map(|end| end.get()).fold(position + 1, u64::min);
                    answer.upto = answer.upto.max(end.saturating_sub(1));
                }
                let is_current = answer.upto == position;
                if is_current || (answer.upto >= floor && self.micros < answer.grace_ends) {
                    self.cells.counts.stale += u64::from(!is_current);
                    self.reply.extend_from_slice(bytes);
                    return (answer.since, answer.upto);
                }
            }
            Body::Absent => {}
        }
        self.fill(store, key, slot);
        (self.answers[slot].since, position)
    }

    /// Merges the first page of `key` from cells into `lines`, and then looks up its texts.
    fn compute(&mut self, store: &Store, (key, lang): Key) {
        let Worker { cells, lists, lines, heap, used: [own, merged, texts], .. } = self;
        cells.counts.computed += 1;
        lists.clear();
        match self.shape {
            Shape::Count => lists.push(Index::Count.list(key)),
            Shape::Ranked => lists.push(List { index: Index::Ranking, key, lang }),
            shape => {
                let index = if shape == Shape::Merge { Index::Uploads } else { Index::Ranking };
                cells.find(store, &[Index::Follows.list(key)], own);
                let follows = &cells.all[own[0] as usize].rows;
                lists.extend(follows.iter().map(|row| index.list(row.order as u32)));
            }
        }
        cells.find(store, lists, merged);
        let next = |slot: u32, at: u32| {
            Some((cells.all[slot as usize].rows.get(at as usize)?.order, slot, at))
        };
        heap.clear();
        heap.extend(merged.iter().filter_map(|&slot| next(slot, 0)));
        lists.clear();
        lines.clear();
        while lines.len() < PAGE
            && let Some(mut top) = heap.peek_mut()
        {
            let (order, slot, at) = *top;
            let cell = &cells.all[slot as usize];
            lines.push(Line { order, texts: [cell.rows[at as usize].text.clone(), None] });
            lists.extend(partner(store, cell.list, order));
            match next(slot, at + 1) {
                Some(row) => *top = row,
                None => _ = PeekMut::pop(top),
            }
        }
        cells.find(store, lists, texts);
        for (line, &slot) in lines.iter_mut().zip(&*texts) {
            line.texts[1] = cells.all[slot as usize].rows[0].text.clone();
        }
    }

    /// Computes an answer, and chooses how to keep it.
    fn fill(&mut self, store: &Store, key: Key, slot: usize) {
        let rounds = self.cells.counts.rounds;
        self.compute(store, key);
        pack(&self.lines, &mut self.reply);
        let answer = &mut self.answers[slot];
        let cell = |slot: &u32| &self.cells.all[*slot as usize];
        let uses = self.used.iter().map(Vec::len).sum::<usize>() + self.lines.len();
        answer.since = self.used.iter().flatten().map(|slot| cell(slot).since).max().unwrap_or(0);
        answer.upto = self.cells.position;
        let fuel = USE_FUEL * uses as u64 + FETCH_FUEL * (self.cells.counts.rounds - rounds);
        answer.grace_ends = match self.design {
            Design::Grace => self.micros + GRACE_FACTOR * fuel / 1000,
            Design::LongGrace => self.micros + LONG_GRACE_MICROS,
            _ => 0,
        };
        if self.design == Design::Choose {
            // The lists' counters tell what pushing would have cost since the last computation.
            let patches = self.used[1].iter().map(|slot| cell(slot).page_patches).sum::<u32>();
            let missed = patches.wrapping_sub(answer.patches).min(1 << 20) as i32;
            let saved = if answer.cost == 0 { 0 } else { answer.cost - missed * PATCH_COST };
            (answer.patches, answer.cost) = (patches, USE_COST * uses as i32);
            answer.credit = (answer.credit + saved).max(0);
        }
        // Joining the lists of dependents costs about one computation, which must have been saved first.
        if self.design == Design::Push || answer.credit > answer.cost {
            answer.credit = 0;
            return self.subscribe(slot);
        }
        self.used[2].dedup();
        let mut versions = Vec::with_capacity(self.used.iter().map(Vec::len).sum());
        versions.extend(self.used.iter().flatten().map(|slot| cell(slot).version.clone()));
        answer.body = Body::Checked(self.reply[..].into(), versions.into());
    }

    /// Has changes pushed to the answer that was just computed. Texts never change here, so it is spared
    /// a place among their dependents.
    fn subscribe(&mut self, slot: usize) {
        let (answer, gate) = (&mut self.answers[slot], &mut self.gates[slot]);
        answer.body = Body::Pushed(self.lines.clone());
        (gate.lowest, gate.budget) = (lowest(&self.lines), answer.cost);
        let (generation, gates) = (gate.generation, &self.gates);
        for &cell in self.used[..2].iter().flatten() {
            let dependents = &mut self.cells.all[cell as usize].dependents;
            if self.design == Design::Choose && dependents.len() == dependents.capacity() {
                dependents.retain(|&(slot, joined)| gates[slot as usize].generation == joined);
                dependents.reserve(dependents.len() / 2);
            }
            dependents.push((slot as u32, generation));
        }
    }

    /// Turns every answer into a pushed one, as it would be had it been pushed to all along.
    pub fn start_pushing(&mut self, store: &Store) {
        self.design = Design::Push;
        for (key, slot) in self.slots.clone() {
            self.fill(store, key, slot as usize);
        }
    }

    pub fn follow(&mut self, store: &Store, entry: &[u8], micros: u64) {
        self.cells.position += 1;
        self.micros = micros;
        // A push may fetch a cell, which has the whole entry already. So all patches come first.
        let patch = |change| Some((self.cells.patch(&change)?, change));
        let due = Vec::from_iter(decode(entry).filter_map(patch));
        for (cell, change) in due {
            let mut dependents = std::mem::take(&mut self.cells.all[cell as usize].dependents);
            self.cells.counts.pushes += dependents.len() as u64;
            let mut line = None;
            dependents.retain(|&(slot, joined)| {
                self.gates[slot as usize].generation == joined
                    && self.push(store, slot as usize, &change, &mut line)
            });
            self.cells.all[cell as usize].dependents = dependents;
        }
    }

    /// Pushes a change to one answer, and says whether that is still pushed to. The new `line` is made
    /// when the first answer needs it.
    fn push(
        &mut self,
        store: &Store,
        slot: usize,
        change: &Change,
        line: &mut Option<Line>,
    ) -> bool {
        let (gate, order) = (&mut self.gates[slot], change.after.order);
        let is_below = order < gate.lowest;
        if self.design == Design::Choose {
            gate.budget -= if is_below { SKIP_COST } else { PATCH_COST };
        }
        if gate.budget < 0 || change.list.index == Index::Follows {
            gate.generation += 1;
            self.answers[slot].body = Body::Absent;
            return false;
        }
        if is_below {
            return true;
        }
        let Body::Pushed(lines) = &mut self.answers[slot].body else { unreachable!("it joined") };
        let to = lines.iter().position(|line| line.order < order).unwrap_or(lines.len());
        let old =
            change.before.and_then(|old| lines[to..].iter().position(|line| line.order == old));
        if let Some(distance) = old {
            lines[to + distance].order = order;
            lines[to..=to + distance].rotate_right(1);
        } else {
            let line = line.get_or_insert_with(|| {
                let joined = partner(store, change.list, order).and_then(|list| {
                    self.cells.find(store, &[list], &mut self.used[2]);
                    self.cells.all[self.used[2][0] as usize].rows[0].text.clone()
                });
                Line { order, texts: [Row::from(&change.after).text, joined] }
            });
            lines.truncate(PAGE - 1);
            lines.insert(to, line.clone());
        }
        gate.lowest = lowest(lines);
        true
    }

    /// The memory that its answers take, and that of its cells.
    pub fn bytes(&self) -> (usize, usize) {
        let of_answer = |answer: &Answer| match &answer.body {
            Body::Absent => 0,
            Body::Checked(bytes, versions) => bytes.len() + size_of_val(&**versions),
            Body::Pushed(lines) => lines.capacity() * size_of::<Line>(),
        };
        let (cells, dependents) = self.cells.bytes();
        let tables = map_bytes(&self.slots) + self.answers.len() * size_of::<(Answer, Gate)>();
        (tables + dependents + self.answers.iter().map(of_answer).sum::<usize>(), cells)
    }
}
