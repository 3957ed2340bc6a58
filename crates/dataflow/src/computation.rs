//! Computes a small key once, straight from the store, with no cell.
//!
//! Most keys that miss are read once or twice, and never changed while they are held. Building their
//! cells, passing replies through them and taking them down again costs several times what the answer
//! does. A computation needs nothing of its graph but a recipe, so it runs outside the graph, at one
//! position, and ends as a [frozen](crate::frozen) key. It gives up on a key that is large or that
//! fails, and leaves that to cells, which can keep it up to date.

use std::sync::Arc;

use weir_plan::{Found, Lookup};
use weir_types::{HashMap, Key, Position, Row, fuel};

use crate::fuse::Fuse;
use crate::network::NodeId;
use crate::operators::{LeafRecipe, Recipe};
use crate::output::OutputId;
use crate::routes::Tripwire;

/// A key that consults more keys of leaves is worth keeping up to date.
const MAX_LOOKUPS: usize = 96;
/// Likewise one whose operators are called more often, or make more bytes of rows.
const MAX_STEPS: usize = 2048;
const MAX_BYTES: usize = 256 << 10;

/// What the store can say of a lookup without waiting.
pub enum AtHand {
    /// The answer.
    Found(Found),
    /// That it would have to be asked for.
    Absent,
    /// That it reads many rows.
    Costly,
}

/// How far a [`Computation`] has come.
pub enum Progress {
    /// It has its answer, for [`Graph::conclude`](crate::Graph::conclude).
    Done,
    /// It can go on when it has been [supplied](Computation::supply) with the answers to these.
    Needs(Vec<Lookup>),
    /// The key must be pinned instead.
    GivenUp,
}

/// One key of one output, being computed at one position.
pub struct Computation {
    /// The output.
    pub output: OutputId,
    /// The key.
    pub key: Key,
    /// The position at which every lookup must be answered.
    pub at: Position,
    pub(crate) recipe: Arc<Recipe>,
    pub(crate) tripwires: Vec<Tripwire>,
    pub(crate) rows: Option<Vec<Row>>,
    replies: Replies,
    asked: Vec<(Arc<LeafRecipe>, Key)>,
}

/// The keys of leaves that have been consulted. Those that have been asked for have no rows yet.
type Replies = HashMap<(NodeId, Key), Option<Vec<(Row, i64)>>>;

/// Why a recipe yields no rows.
pub(crate) enum Halt {
    Waiting,
    GivenUp,
}

/// Rows, each with a positive count.
pub(crate) type Yield = Result<Vec<(Row, i64)>, Halt>;

/// One run of a recipe from its start, as far as the answers so far allow.
pub(crate) struct Attempt<'a> {
    computation: &'a mut Computation,
    store: &'a mut dyn FnMut(&Lookup) -> AtHand,
    needs: Vec<Lookup>,
    steps: usize,
    pub fuse: Fuse,
}

impl Computation {
    pub(crate) fn new(output: OutputId, key: Key, at: Position, recipe: Arc<Recipe>) -> Self {
        let (tripwires, replies, asked) = Default::default();
        Computation { output, key, at, recipe, tripwires, rows: None, replies, asked }
    }

    /// Goes as far as it can with what the `store` has at hand.
    pub fn run(&mut self, mut store: impl FnMut(&Lookup) -> AtHand) -> Progress {
        assert!(self.asked.is_empty(), "a computation is supplied before it goes on");
        let (recipe, key) = (self.recipe.clone(), self.key.clone());
        let mut fuse = Fuse::rated(MAX_BYTES).with_fuel(fuel::PAGE);
        fuse.meter();
        let mut attempt =
            Attempt { computation: self, store: &mut store, needs: Vec::new(), steps: 0, fuse };
        match recipe.rows(&key, &mut attempt) {
            // Rows were left out when it blew.
            _ if attempt.fuse.is_blown() => Progress::GivenUp,
            Err(Halt::GivenUp) => Progress::GivenUp,
            Err(Halt::Waiting) => Progress::Needs(attempt.needs),
            Ok(rows) => {
                let copies = |(row, count): (Row, i64)| std::iter::repeat_n(row, count as usize);
                self.rows = Some(rows.into_iter().flat_map(copies).collect());
                Progress::Done
            }
        }
    }

    /// Takes the answers that it needs, in order, and says whether it can go on.
    pub fn supply(&mut self, found: Vec<Found>) -> bool {
        assert_eq!(found.len(), self.asked.len(), "an answer for each lookup");
        self.asked.drain(..).zip(found).all(|((leaf, key), found)| {
            let Ok(rows) = leaf.load(found) else { return false };
            self.replies.insert((leaf.id, key), Some(rows));
            true
        })
    }
}

impl Attempt<'_> {
    /// Counts a call of an operator.
    pub fn step(&mut self) -> Result<(), Halt> {
        self.steps += 1;
        if self.steps > MAX_STEPS { Err(Halt::GivenUp) } else { Ok(()) }
    }

    /// The rows that `leaf` has for `key`.
    pub fn look_up(&mut self, leaf: &Arc<LeafRecipe>, key: &Key) -> Yield {
        let Computation { output, replies, tripwires, asked, .. } = &mut *self.computation;
        let name = (leaf.id, key.clone());
        if let Some(reply) = replies.get(&name) {
            return reply.clone().ok_or(Halt::Waiting);
        }
        if replies.len() == MAX_LOOKUPS {
            return Err(Halt::GivenUp);
        }
        tripwires.push(Tripwire::on(*output, &leaf.spec, key));
        let lookup = leaf.lookup(key);
        let rows = match (self.store)(&lookup) {
            AtHand::Found(found) => Some(leaf.load(found)?),
            AtHand::Costly => return Err(Halt::GivenUp),
            AtHand::Absent => {
                self.needs.push(lookup);
                asked.push((leaf.clone(), key.clone()));
                None
            }
        };
        replies.insert(name, rows.clone());
        rows.ok_or(Halt::Waiting)
    }
}
