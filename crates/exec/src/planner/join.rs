//! Choosing which side of a join drives it, and whether the other is probed or gathered.

use tokio::sync::OnceCell;
use weir_expr::Expr;
use weir_plan::{JoinKey, JoinKind, Plan};
use weir_types::Result;

use super::{Planned, Planner, carry};
use crate::step::{Binding, Join, Method, Step, Wanted};

/// One input of a join.
struct Side<'a> {
    plan: &'a Plan,
    key: Vec<usize>,
    wanted: Vec<Binding>,
}

impl Planner<'_> {
    pub(super) fn join(
        &mut self,
        kind: JoinKind,
        [left, right]: [&Plan; 2],
        on: &[JoinKey],
        residual: Option<Expr>,
        wanted: &[Binding],
    ) -> Result<Planned> {
        let [left, right] = sides(kind, left, right, on, wanted);
        let whole_left = self.plan(left.plan, &left.wanted, false)?;
        let probed_right = self.probe(&right, &left)?;
        let whole_right = match self.tries_left {
            0 => None,
            _ => Some(self.plan(right.plan, &right.wanted, false)?),
        };
        // A semi join that is driven from the right finds a left row once for each distinct key.
        let reversible = kind == JoinKind::Inner || (kind == JoinKind::Semi && residual.is_none());
        let mut unused_left = None;
        let (driver, other, swapped) = match whole_right {
            None => (whole_left, Other::new(probed_right, None), false),
            Some(whole) if reversible && (whole.cost < whole_left.cost || !probed_right.probed) => {
                let probed_left = self.probe(&left, &right)?;
                if probed_left.probed && probed_left.cost < whole_left.cost {
                    unused_left = (!whole_left.probed).then_some(whole_left.step);
                    (whole, Other::Probed(probed_left), true)
                } else {
                    (whole_left, Other::new(probed_right, Some(whole)), false)
                }
            }
            whole => (whole_left, Other::new(probed_right, whole), false),
        };
        let (ours, theirs) = if swapped { (right, left) } else { (left, right) };
        let (method, cost, probed, other) = match other {
            Other::Probed(other) => (
                Method::Probe,
                driver.cost * (1.0 + other.cost.min(1e3)) + other.cost,
                false,
                other,
            ),
            Other::Whole(other) => {
                let method =
                    if other.probed { Method::Gather } else { Method::Keep(OnceCell::new()) };
                (method, driver.cost + other.cost, other.probed, other)
            }
        };
        let probed = probed || driver.probed;
        let strict = on.iter().zip(&ours.key).filter(|(key, _)| !key.null_safe);
        let join = Join {
            kind,
            driver: driver.step,
            other: other.step,
            method,
            swapped,
            whole_left: unused_left,
            not_null: strict.map(|(_, &column)| column).collect(),
            driver_key: ours.key,
            other_key: theirs.key,
            residual,
            other_width: theirs.plan.width(),
        };
        let step = match (kind, swapped) {
            (JoinKind::Semi, true) => reverse_semi(join),
            _ => Step::Join(Box::new(join)),
        };
        Ok(Planned { step, cost, probed })
    }

    /// Plans `side` to find the partners of rows of `driver`.
    fn probe(&mut self, side: &Side, driver: &Side) -> Result<Planned> {
        let mut wanted = without_probe(&side.wanted);
        let pairs = side.key.iter().zip(&driver.key);
        wanted
            .extend(pairs.map(|(&column, &from)| Binding { column, wanted: Wanted::Probe(from) }));
        self.plan(side.plan, &wanted, false)
    }
}

/// The side of a join that does not drive it.
enum Other {
    Probed(Planned),
    Whole(Planned),
}

impl Other {
    fn new(probed: Planned, whole: Option<Planned>) -> Other {
        match whole {
            Some(whole) if !probed.probed || whole.cost <= probed.cost => Other::Whole(whole),
            _ if probed.probed => Other::Probed(probed),
            _ => Other::Whole(probed),
        }
    }
}

fn sides<'a>(
    kind: JoinKind,
    left: &'a Plan,
    right: &'a Plan,
    on: &[JoinKey],
    wanted: &[Binding],
) -> [Side<'a>; 2] {
    let width = left.width();
    let mut on_left = carry(wanted, |column| (column < width).then_some(column));
    let mut on_right = Vec::new();
    // Leaving out right rows of any other join would change which left rows count as unmatched.
    if matches!(kind, JoinKind::Inner | JoinKind::Semi) {
        on_right = carry(wanted, |column| column.checked_sub(width));
        let from_right = carry(&on_right, |c| on.iter().find(|k| k.right == c).map(|k| k.left));
        on_right.extend(carry(&on_left, |c| on.iter().find(|k| k.left == c).map(|k| k.right)));
        on_left.extend(from_right);
    }
    [
        Side { plan: left, key: on.iter().map(|key| key.left).collect(), wanted: on_left },
        Side { plan: right, key: on.iter().map(|key| key.right).collect(), wanted: on_right },
    ]
}

/// Turns a semi join whose right side drives into an inner join on that side's distinct keys.
fn reverse_semi(mut join: Join) -> Step {
    // Each distinct key is put back in its columns, which is where the probe looks for it.
    let (group, width) =
        (join.driver_key.clone(), join.driver_key.iter().max().map_or(0, |c| c + 1));
    let place = |column| group.iter().position(|&c| c == column).map_or(Expr::NULL, Expr::Column);
    let exprs = (0..width).map(place).collect();
    let keys = Step::Aggregate { input: Box::new(join.driver), group, aggregates: Vec::new() };
    join.driver = Step::Project { input: Box::new(keys), exprs };
    join.kind = JoinKind::Inner;
    let exprs = (0..join.other_width).map(Expr::Column).collect();
    Step::Project { input: Box::new(Step::Join(Box::new(join))), exprs }
}

pub(super) fn without_probe(wanted: &[Binding]) -> Vec<Binding> {
    wanted.iter().filter(|binding| matches!(binding.wanted, Wanted::Values(_))).cloned().collect()
}
