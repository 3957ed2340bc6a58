//! `WITH` clauses. Each reference to one of their queries gets a copy, to be optimized where it stands.

use std::rc::Rc;

use pg_query::NodeEnum;
use pg_query::protobuf::{CommonTableExpr, CteMaterialize, WithClause};
use weir_types::Result;

use super::Binder;
use super::query::{Rows, shield};
use super::recursion::SelfReference;
use crate::ast::{self, bail, cast, refuse};
use crate::limits;

const MAX_CTES: usize = 1024;
/// How many queries of `WITH RECURSIVE` clauses may be in the middle of being bound.
const MAX_UNFINISHED: usize = 16;

/// A query of a `WITH` clause.
pub(super) struct Cte {
    pub name: String,
    pub state: State,
}

pub(super) enum State {
    /// Under `RECURSIVE`, one is in reach before its turn. Its clause sees so many scopes and `WITH` queries.
    Unbound {
        query: Rc<CommonTableExpr>,
        scopes: usize,
        ctes: usize,
    },
    /// Under `RECURSIVE`, one is in reach of itself.
    Binding(SelfReference),
    Bound(Bound),
}

pub(super) struct Bound {
    /// Absent for a write with no `RETURNING`.
    rows: Option<Rows>,
    used: bool,
    /// The steps that a reference to it reads.
    reads: Vec<usize>,
    /// If it is volatile, the level from which it is the same for all rows.
    fixed_from: Option<usize>,
}

impl Binder<'_> {
    /// Runs `bind` with the queries of a `WITH` clause in reach.
    pub(super) fn with<T>(
        &mut self,
        clause: &Option<WithClause>,
        bind: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        let may_write = std::mem::take(&mut self.is_outermost);
        let Some(clause) = clause else { return bind(self) };
        let (first, mut queries) = (self.ctes.len(), Vec::<&CommonTableExpr>::new());
        let (scopes, ctes) = (self.scopes.len(), first + clause.ctes.len());
        if ctes > MAX_CTES {
            return Err(limits::too_complex());
        }
        for query in &clause.ctes {
            let query: &CommonTableExpr = cast!(query, CommonTableExpr);
            let name = query.ctename.clone();
            if queries.iter().any(|earlier| earlier.ctename == name) {
                bail!(DUPLICATE_ALIAS, "WITH query name \"{name}\" specified more than once");
            }
            if writes(query)? && !may_write {
                bail!(
                    FEATURE_NOT_SUPPORTED,
                    "WITH clause containing a data-modifying statement must be at the top level"
                );
            }
            queries.push(query);
            if clause.recursive {
                let state = State::Unbound { query: Rc::new(query.clone()), scopes, ctes };
                self.ctes.push(Cte { name, state });
            }
        }
        for (at, query) in (first..).zip(queries) {
            if clause.recursive {
                self.bind_if_unbound(at)?;
            } else {
                let state = State::Bound(self.with_query(query)?);
                self.ctes.push(Cte { name: query.ctename.clone(), state });
            }
        }
        let result = bind(self);
        self.ctes.truncate(first);
        result
    }

    /// Binds a query of a `WITH RECURSIVE`, with only what its clause has in reach.
    fn bind_if_unbound(&mut self, at: usize) -> Result<()> {
        let State::Unbound { ref query, scopes, ctes } = self.ctes[at].state else { return Ok(()) };
        let query = query.clone();
        let waiting: usize = self.self_references().map(|it| 1 + it.suspensions).max().unwrap_or(0);
        if waiting > MAX_UNFINISHED {
            return Err(limits::too_complex());
        }
        let (inner_scopes, inner_ctes) = (self.scopes.split_off(scopes), self.ctes.split_off(ctes));
        self.self_references().filter(|it| it.clause == ctes).for_each(|it| it.suspensions += 1);
        self.ctes[at].state = State::Binding(SelfReference::new(query.clone(), at, ctes));
        let bound = self.with_query(&query);
        self.scopes.extend(inner_scopes);
        self.ctes.extend(inner_ctes);
        self.ctes[at].state = State::Bound(bound?);
        self.self_references().filter(|it| it.clause == ctes).for_each(|it| it.suspensions -= 1);
        Ok(())
    }

    fn with_query(&mut self, cte: &CommonTableExpr) -> Result<Bound> {
        refuse(cte.search_clause.is_some() || cte.cycle_clause.is_some(), "SEARCH or CYCLE")?;
        let (query, steps) = (ast::required(&cte.ctequery)?, self.steps.len());
        let ((mut rows, fixed_from), reads) = self.reading(|binder| match writes(cte)? {
            true => Ok((binder.write_in_with(query)?, None)),
            false => binder.once(|binder| binder.subselect(query)).map(|(r, at)| (Some(r), at)),
        })?;
        self.steps[steps..].iter_mut().for_each(|step| step.is_fenced = true);
        rows.iter_mut().try_for_each(|rows| name_columns(rows, cte))?;
        if cte.ctematerialized() == CteMaterialize::Always {
            rows = rows.map(|rows| Rows { plan: shield(rows.plan), ..rows });
        }
        let rows = rows.map(|rows| Rows { plan: self.with_effects_fenced(rows.plan), ..rows });
        Ok(Bound { rows, used: false, reads, fixed_from })
    }

    pub(super) fn cte(&mut self, name: &str) -> Result<Option<Rows>> {
        let Some(at) = self.ctes.iter().rposition(|cte| cte.name == name) else { return Ok(None) };
        self.bind_if_unbound(at)?;
        let cte = match &mut self.ctes[at].state {
            State::Bound(bound) => bound,
            State::Binding(reference) => return reference.working_table().map(Some),
            State::Unbound { .. } => unreachable!("it has just been bound"),
        };
        let Some(Rows { plan, order, columns }) = &cte.rows else {
            bail!(FEATURE_NOT_SUPPORTED, "WITH query \"{name}\" does not have a RETURNING clause");
        };
        let is_repeated = std::mem::replace(&mut cte.used, true);
        let plan = if is_repeated { self.budget.repeat(plan)? } else { self.budget.copy(plan)? };
        let rows = Rows { plan, order: order.clone(), columns: columns.clone() };
        self.steps_read.extend(&cte.reads);
        self.sharing.fix_from(cte.fixed_from);
        self.self_references().filter(|_| is_repeated).for_each(|it| it.note_copy_of(&rows.plan));
        Ok(Some(rows))
    }

    /// Those of the queries that are being bound under `RECURSIVE`.
    pub(super) fn self_references(&mut self) -> impl Iterator<Item = &mut SelfReference> {
        self.ctes.iter_mut().filter_map(|cte| match &mut cte.state {
            State::Binding(reference) => Some(reference),
            _ => None,
        })
    }
}

fn writes(cte: &CommonTableExpr) -> Result<bool> {
    Ok(!matches!(ast::required(&cte.ctequery)?.node, Some(NodeEnum::SelectStmt(_))))
}

/// Gives `rows` the names that `cte` lists for its columns.
pub(super) fn name_columns(rows: &mut Rows, cte: &CommonTableExpr) -> Result<()> {
    let (name, available, specified) = (&cte.ctename, rows.columns.len(), cte.aliascolnames.len());
    if specified > available {
        bail!(
            INVALID_COLUMN_REFERENCE,
            "WITH query \"{name}\" has {available} columns available but {specified} columns specified"
        );
    }
    for (column, alias) in rows.columns.iter_mut().zip(ast::names(&cte.aliascolnames)?) {
        column.name = alias.to_owned();
    }
    Ok(())
}
