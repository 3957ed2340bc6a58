//! Expands a `GROUP BY`, with its `GROUPING SETS`, `ROLLUP` and `CUBE`, into a list of sets of keys.

use pg_query::protobuf::{CoercionForm, GroupingSetKind, SelectStmt};
use pg_query::{Node, NodeEnum};
use weir_expr::{Expr, Typed};
use weir_types::{Result, Type};

use super::Binder;
use super::deferred::{Deferred, Kind};
use super::select::{Targets, check_count};
use crate::ast::{self, bail};
use crate::limits::size;
use crate::symbol::as_deferred;

/// PostgreSQL's limits.
const MAX_SETS: usize = 4096;
const MAX_GROUPING_ARGUMENTS: usize = 31;

type Sets = Vec<Vec<Expr>>;

impl Binder<'_> {
    /// The sets that `select` groups by. A plain `GROUP BY` is one set, and so is none.
    pub(super) fn grouping_sets(
        &mut self,
        select: &SelectStmt,
        targets: &mut Targets,
    ) -> Result<Sets> {
        let sets = self.sets_of_all(&select.group_clause, targets)?;
        if !select.group_distinct {
            return Ok(sets);
        }
        let (mut distinct, is_within) =
            (Sets::new(), |a: &[Expr], b: &[Expr]| a.iter().all(|it| b.contains(it)));
        for set in sets {
            self.budget.charge(distinct.len() * set.len() / 16)?;
            if !distinct.iter().any(|other| is_within(other, &set) && is_within(&set, other)) {
                distinct.push(set);
            }
        }
        Ok(distinct)
    }

    /// `GROUPING(args)`.
    pub(super) fn grouping(&mut self, args: &[Node]) -> Result<Typed> {
        if args.len() > MAX_GROUPING_ARGUMENTS {
            bail!(TOO_MANY_ARGUMENTS, "GROUPING must have fewer than 32 arguments");
        }
        let args = self.exprs(args)?.into_iter().map(|(expr, _)| expr).collect();
        Ok((self.defer(Kind::Grouping, args)?, Type::Int4))
    }

    /// `value`, which grouping sets are to tell from the same value with another `label` or none.
    pub(super) fn labelled(&mut self, value: Expr, label: impl ToString) -> Result<Expr> {
        self.charge_unlabelled(&value)?;
        self.defer(Kind::First, vec![value, Expr::literal(&*label.to_string())])
    }

    /// Whether the expression that is being bound may be a key of grouping sets, or be matched with one.
    pub(super) fn may_be_key(&self) -> bool {
        self.scopes.last().is_some_and(|it| it.has_grouping_sets && it.may_be_grouped)
    }

    /// A `value` that no longer shows the `form` it was written in. To grouping sets, `n::bigint` is another key than `n`.
    pub(super) fn written_as(&mut self, value: Expr, form: impl ToString) -> Result<Expr> {
        if !self.may_be_key() || value.is_volatile() {
            return Ok(value);
        }
        self.charge_unlabelled(&value)?;
        if self.unlabelled(&value).is_constant() { Ok(value) } else { self.labelled(value, form) }
    }

    /// Pays for [`unlabelled`](Self::unlabelled) before it is made: a label is one node, but stands for all of its value.
    fn charge_unlabelled(&self, expr: &Expr) -> Result<()> {
        self.budget.charge_made(expr)?;
        let mut mentioned = Vec::new();
        expr.visit(&mut |node| mentioned.extend(as_deferred(node)));
        mentioned.into_iter().try_for_each(|it| match &self.deferred[it] {
            Deferred { args, kind: Kind::First } => self.charge_unlabelled(&args[0]),
            _ => Ok(()),
        })
    }

    /// `expr` without its [labels](Self::labelled).
    pub(super) fn unlabelled(&self, expr: &Expr) -> Expr {
        let mut bare = expr.clone();
        bare.visit_mut(&mut |node| {
            if let Some(Deferred { args, kind: Kind::First }) =
                as_deferred(node).map(|it| &self.deferred[it])
            {
                *node = self.unlabelled(&args[0]);
            }
        });
        bare
    }

    fn sets_of_all(&mut self, items: &[Node], targets: &mut Targets) -> Result<Sets> {
        items.iter().try_fold(vec![Vec::new()], |sets, item| {
            let more = self.sets_of(item, targets)?;
            self.product(sets, &more)
        })
    }

    fn sets_of(&mut self, item: &Node, targets: &mut Targets) -> Result<Sets> {
        let set = match ast::node(item)? {
            // `ROW(a, b)` is one key, which a set has or lacks as a whole.
            NodeEnum::RowExpr(row)
                if row.row_format() != CoercionForm::CoerceExplicitCall
                    || !self.scope().has_grouping_sets =>
            {
                return self.sets_of_all(&row.args, targets);
            }
            NodeEnum::GroupingSet(set) => set,
            _ => return Ok(vec![vec![self.group_key(item, targets)?]]),
        };
        let is_list = set.kind() == GroupingSetKind::GroupingSetSets;
        let mut sets = if is_list { Sets::new() } else { vec![Vec::new()] };
        for part in &set.content {
            let mut part = self.sets_of(part, targets)?;
            match set.kind() {
                GroupingSetKind::GroupingSetRollup => {
                    let longer = self.product(vec![sets[0].clone()], &part)?;
                    sets.splice(..0, longer);
                }
                GroupingSetKind::GroupingSetCube => {
                    part.push(Vec::new());
                    sets = self.product(sets, &part)?;
                }
                _ => sets.append(&mut part),
            }
        }
        Ok(sets)
    }

    /// Each of `sets`, with each of `more`.
    fn product(&mut self, sets: Sets, more: &Sets) -> Result<Sets> {
        if sets.len() * more.len() > MAX_SETS {
            bail!(STATEMENT_TOO_COMPLEX, "too many grouping sets present (maximum {MAX_SETS})");
        }
        let nodes = |sets: &Sets| sets.iter().flatten().map(size).sum::<usize>();
        if more.len() > 1 || sets.len() > 1 {
            self.budget.charge(nodes(&sets) * more.len() + nodes(more) * sets.len())?;
        }
        let mut product = Sets::new();
        for set in sets {
            for (mut set, added) in std::iter::repeat_n(set, more.len()).zip(more) {
                set.extend_from_slice(added);
                check_count(set.len())?;
                product.push(set);
            }
        }
        Ok(product)
    }
}
