//! The operators, one to a file. Each opens with its law, and with what it does at a hole.

mod aggregate;
mod gather;
mod join;
mod leaf;
mod narrow;
mod prefix;
mod recipe;
mod shortcut;
mod source;
mod stateless;
mod top_k;
mod unary;
mod window;

use weir_plan::Operator;

pub(crate) use self::aggregate::Grouping;
pub(crate) use self::leaf::{Held, Leaf, Shape};
pub use self::prefix::Leaders;
pub(crate) use self::prefix::{First, Prefix};
pub(crate) use self::recipe::{LeafRecipe, Recipe};
use self::stateless::{Stateless, Step};
use self::unary::Unary;
pub(crate) use self::unary::split_by;
pub(crate) use self::window::{Window, bound_at};
use crate::network::{Node, NodeId};

/// The node that runs `operator`, given the nodes that run its inputs. It holds no key yet.
pub(crate) fn start(
    id: NodeId,
    operator: &Operator,
    inputs: &[NodeId],
    time: i64,
    shards: u16,
) -> Box<dyn Node> {
    let stateless = |step| Box::new(Stateless::new(inputs.to_vec(), step));
    match operator.clone() {
        Operator::Leaf(leaf) => Box::new(Leaf::new(id, leaf)),
        Operator::Exchange(_) => Box::new(source::Source::default()),
        Operator::Gather(_) => Box::new(gather::Gather::new(inputs[0], shards)),
        Operator::Constant(rows) => Box::new(source::Source::constant(&rows)),
        Operator::Map { filter, project, .. } => stateless(Step::Map { filter, project }),
        Operator::FlatMap { function, .. } => stateless(Step::FlatMap(function)),
        Operator::Union(_) => stateless(Step::Pass),
        Operator::Join(join) => Box::new(join::Join::new(join, inputs[0], inputs[1])),
        Operator::Aggregate { group, aggregates, .. } => {
            Box::new(Unary::new(inputs[0], aggregate::Grouping { group, aggregates }))
        }
        Operator::TopK { partition, cut, .. } => {
            Box::new(Unary::new(inputs[0], top_k::TopK { partition, cut: cut.into() }))
        }
        Operator::Narrow(narrow) => Box::new(narrow::Narrow::new(narrow, inputs[0])),
        Operator::Shortcut(shortcut) => {
            Box::new(shortcut::Shortcut::new(shortcut, [inputs[0], inputs[1], inputs[2]]))
        }
        Operator::Window(window) => Box::new(window::Window::new(window, inputs[0], time)),
    }
}
