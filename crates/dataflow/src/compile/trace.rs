//! Traces a key down through a plan to the indexes that can answer it.
//!
//! A partition of a whole view is traced in the same way, with a shard's number for its key.

use std::sync::Arc;

use weir_expr::Expr;
use weir_plan::{Catalog, Join, JoinKind, KeyPart, Leaf, LeafKey, Operator, Plan, Selection};
use weir_types::{HashMap, TableId};

use super::{WANTED_INDEX, build, chain, rewrite, whole};

/// How an operator's rows are to be divided among its keys.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) enum By {
    /// By the values of these columns.
    Key(Vec<usize>),
    /// By shard.
    Shard {
        /// A column whose equal values must fall together, if any.
        column: Option<usize>,
        /// Whether an index may be made just to bring them together.
        may_index: bool,
    },
}

impl By {
    /// The same demand on an input, if each column comes from one of its own.
    pub fn through(&self, source: impl Fn(usize) -> Option<usize>) -> Option<By> {
        Some(match *self {
            By::Key(ref key) => By::Key(key.iter().map(|&c| source(c)).collect::<Option<_>>()?),
            By::Shard { column: None, .. } => self.clone(),
            By::Shard { column: Some(column), may_index } => {
                By::Shard { column: Some(source(column)?), may_index }
            }
        })
    }

    /// The columns on which all rows of one key agree.
    pub fn key(&self) -> &[usize] {
        match self {
            By::Key(key) => key,
            By::Shard { .. } => &[],
        }
    }
}

pub(super) struct Tracer<'a> {
    pub catalog: &'a Catalog,
    /// Each order of a chain of joins traces its inputs again, and chains nest.
    traced: HashMap<(Plan, By, bool), Option<Arc<Operator>>>,
    /// Whether a join may keep its right side whole, if it cannot look it up.
    may_gather: bool,
}

impl<'a> Tracer<'a> {
    pub fn new(catalog: &'a Catalog) -> Self {
        Tracer { catalog, traced: HashMap::default(), may_gather: false }
    }

    /// Like [`Tracer::trace`], but parts may be kept whole, so long as the key narrows down another.
    pub fn trace_gathering(&mut self, plan: &Plan, by: &By) -> Option<Arc<Operator>> {
        self.may_gather = true;
        let root = self.trace(plan, by);
        self.may_gather = false;
        let is_keyed =
            |op: &Operator| matches!(op, Operator::Leaf(Leaf { by: LeafKey::Columns(_), .. }));
        root.filter(|root| root.operators().any(is_keyed))
    }

    /// All of `plan`, to be looked up by `key`, if this is allowed and is worth it.
    fn gather(&mut self, plan: &Plan, key: &[usize]) -> Option<Arc<Operator>> {
        std::mem::take(&mut self.may_gather).then_some(())?;
        let all = whole::gather(plan, key.is_empty(), self);
        self.may_gather = true;
        Some(build::narrow(all?, key.len(), Vec::new(), key.iter().copied().enumerate().collect()))
    }

    /// An operator that gives the rows of `plan` divided `by`, if no key of it needs a whole table.
    pub fn trace(&mut self, plan: &Plan, by: &By) -> Option<Arc<Operator>> {
        let question = (plan.clone(), by.clone(), self.may_gather);
        if let Some(known) = self.traced.get(&question) {
            return known.clone();
        }
        let operator = match by {
            By::Key(key) => self.bind(plan, key.len(), key.iter().copied().enumerate().collect()),
            By::Shard { .. } => self.descend(plan, by),
        };
        self.traced.insert(question, operator.clone());
        operator
    }

    /// An operator with a key of `arity` columns, where each pair is a column of the key and a
    /// column of `plan` that equals it. What cannot be traced is narrowed, as late as can be.
    pub fn bind(
        &mut self,
        plan: &Plan,
        arity: usize,
        pairs: Vec<(usize, usize)>,
    ) -> Option<Arc<Operator>> {
        let identifying = self.identifying_columns(plan, &pairs);
        let (mut coarse, mut columns, mut matches) = (Vec::new(), Vec::new(), Vec::new());
        for (position, column) in pairs {
            let is_wanted = identifying.is_none_or(|enough| enough.contains(&column));
            if is_wanted && reaches_table(plan, column) && !columns.contains(&column) {
                coarse.push(position);
                columns.push(column);
            } else {
                matches.push((position, column));
            }
        }
        Some(build::narrow(self.descend(plan, &By::Key(columns))?, arity, coarse, matches))
    }

    /// Some of a table's key columns that find one row already, so the rest need no new index.
    fn identifying_columns(&self, plan: &Plan, pairs: &[(usize, usize)]) -> Option<&'a [usize]> {
        let Plan::Table { id, .. } = plan else { return None };
        let primary = &self.catalog.primary_key(self.catalog.table(*id)?).columns;
        primary.iter().all(|column| pairs.iter().any(|(_, c)| c == column)).then_some(primary)
    }

    fn descend(&mut self, plan: &Plan, by: &By) -> Option<Arc<Operator>> {
        match plan {
            Plan::View { .. } => None,
            Plan::Table { id, width } => self.leaf(*id, *width, by),
            Plan::Constant { rows, .. } => {
                let By::Key(key) = by else { return None };
                let matches = key.iter().copied().enumerate().collect();
                Some(build::narrow(build::constant(rows), key.len(), Vec::new(), matches))
            }
            Plan::Filter { input, .. }
            | Plan::Project { input, .. }
            | Plan::FlatMap { input, .. } => {
                let input = self.trace(input, &by.through(|column| source(plan, column))?)?;
                Some(build::row_by_row(plan, input))
            }
            Plan::Union(inputs) => {
                let inputs = inputs.iter().map(|input| self.trace(input, by));
                Some(Arc::new(Operator::Union(inputs.collect::<Option<_>>()?)))
            }
            Plan::Aggregate { input, group, aggregates } => {
                let one_group = !group.is_empty() && by.key().len() == group.len();
                if one_group
                    && let Some(plan) = rewrite::extremes_as_first_rows(input, group, aggregates)
                {
                    return self.trace(&plan, by);
                }
                let input =
                    self.together(input, group, by.through(|column| source(plan, column))?)?;
                Some(build::aggregate(input, group, aggregates))
            }
            Plan::TopK { input, top } => {
                let input = self.together(
                    input,
                    &top.partition,
                    by.through(|column| source(plan, column))?,
                )?;
                let partition = top.partition.iter().filter(|column| !by.key().contains(column));
                Some(build::top_k(
                    input,
                    partition.copied().collect(),
                    build::cut(top),
                    self.catalog,
                ))
            }
            Plan::Join { kind: JoinKind::Inner, .. } => chain::trace(self, plan, by),
            Plan::Join { kind, left, right, on, residual } => {
                let by = by.through(|column| source(plan, column))?;
                let part = |column| match by.key().iter().position(|&c| c == column) {
                    Some(position) => KeyPart::Key(position),
                    None => KeyPart::Column(column),
                };
                let lookup = Partner {
                    left_width: left.width(),
                    parts: on.iter().map(|key| (key.right, part(key.left))).collect(),
                    not_null: on.iter().filter(|key| !key.null_safe).map(|key| key.left).collect(),
                };
                let left = self.trace(left, &by)?;
                self.join(*kind, left, right, lookup, residual.clone())
            }
        }
    }

    /// Traces `plan` so that rows that agree on `columns` have the same key.
    fn together(&mut self, plan: &Plan, columns: &[usize], by: By) -> Option<Arc<Operator>> {
        let By::Shard { column: None, may_index } = by else { return self.trace(plan, &by) };
        [false, may_index].into_iter().find_map(|may_index| {
            let by = |&column| By::Shard { column: Some(column), may_index };
            columns.iter().find_map(|column| self.trace(plan, &by(column)))
        })
    }

    /// `left`, joined to the rows of `right` that each of its own looks up.
    pub fn join(
        &mut self,
        kind: JoinKind,
        left: Arc<Operator>,
        right: &Plan,
        mut partner: Partner,
        residual: Option<Expr>,
    ) -> Option<Arc<Operator>> {
        // One order, however the condition was written, so that views share the right side.
        partner.parts.sort_by_key(|(column, _)| *column);
        partner.parts.dedup();
        let (columns, parts): (Vec<_>, _) = partner.parts.into_iter().unzip();
        let looked_up = self.trace(right, &By::Key(columns.clone()));
        Some(Arc::new(Operator::Join(Join {
            kind,
            left,
            right: looked_up.or_else(|| self.gather(right, &columns))?,
            partner: parts,
            not_null: partner.not_null,
            residual,
            left_width: partner.left_width,
            right_width: right.width(),
        })))
    }

    fn leaf(&self, table: TableId, width: usize, by: &By) -> Option<Arc<Operator>> {
        let (by, index) = match *by {
            By::Key(ref key) if key.is_empty() => return None,
            By::Key(ref key) => {
                let mut indexes = self.catalog.indexes_of(table).iter();
                (LeafKey::Columns(key.clone()), indexes.find(|i| i.ready && i.leads_with(key)))
            }
            By::Shard { column: None, .. } => {
                let primary = self.catalog.primary_key(self.catalog.table(table)?);
                (LeafKey::Shard(primary.columns[0]), Some(primary))
            }
            By::Shard { column: Some(column), may_index } => {
                let index = self.catalog.index_leading_with(table, &[column]);
                (index.is_some() || may_index).then_some((LeafKey::Shard(column), index))?
            }
        };
        let index_order = match (&by, index) {
            (LeafKey::Columns(key), Some(index)) => {
                let lead = index.columns[..key.len()].iter();
                lead.filter_map(|column| key.iter().position(|c| c == column)).collect()
            }
            (LeafKey::Columns(key), None) => (0..key.len()).collect(),
            (LeafKey::Shard(_), _) => Vec::new(),
        };
        let index = index.map_or(WANTED_INDEX, |index| index.id);
        let selection = Selection { project: Some(build::columns(width)), ..Selection::default() };
        let leaf = Leaf { table, index, by, index_order, selection: Arc::new(selection) };
        Some(Arc::new(Operator::Leaf(leaf)))
    }
}

/// How a join finds the right rows for a left one.
pub(super) struct Partner {
    /// How many columns the left side has.
    pub left_width: usize,
    /// Columns of the right side, and what each must equal.
    pub parts: Vec<(usize, KeyPart)>,
    /// Columns of the left side that must not be NULL.
    pub not_null: Vec<usize>,
}

/// The column of a plan's first input that can be restricted instead of its own `column`.
pub(super) fn source(plan: &Plan, column: usize) -> Option<usize> {
    match plan {
        Plan::Project { exprs, .. } => exprs[column].as_column(),
        Plan::Aggregate { group, .. } => group.get(column).copied(),
        Plan::TopK { top, .. } => top.partition.contains(&column).then_some(column),
        _ => (column < plan.children().first()?.width()).then_some(column),
    }
}

/// Whether restricting `column` can be left to an index.
fn reaches_table(plan: &Plan, column: usize) -> bool {
    match plan {
        Plan::Table { .. } | Plan::Constant { .. } => true,
        Plan::Union(inputs) => inputs.iter().all(|input| reaches_table(input, column)),
        Plan::Join { kind: JoinKind::Inner, left, right, on, .. } => {
            match column.checked_sub(left.width()) {
                None => {
                    reaches_table(left, column)
                        || on
                            .iter()
                            .any(|key| key.left == column && reaches_table(right, key.right))
                }
                Some(column) => {
                    reaches_table(right, column)
                        || on.iter().any(|key| key.right == column && reaches_table(left, key.left))
                }
            }
        }
        _ => source(plan, column).is_some_and(|column| reaches_table(plan.children()[0], column)),
    }
}
