//! A statement that is bound to one catalog, with what can be told from its plan.

use std::ops::Deref;
use std::sync::Arc;

use weir_exec::PlanCache;
use weir_plan::{Catalog, Consulted, Delete, Insert, Plan, Query, Relations, SearchPath, Update};
use weir_sql::{Effects, Needs, Statement};
use weir_types::datetime::Zone;
use weir_types::{Lease, PackedRows, Packer, Position, Type};
use weir_views::ViewQuery;

use super::prepared::PREPARED_BYTES;
use crate::followed::FollowedTables;
use crate::outcome::Tag;
use crate::writes;

/// A statement bound to one catalog.
pub struct Binding {
    /// The catalog that its names were resolved in.
    pub catalog: Arc<Catalog>,
    /// What the binder has read of the catalog.
    pub consulted: Consulted,
    /// Present if it is a query whose answers can be cached.
    pub view_read: Option<Arc<ViewQuery>>,
    /// Present instead if it would be, but that it calls `now()`.
    pub timed_read: Option<Arc<ViewQuery>>,
    /// Its one row, if that is of short literals. Pools test their connections with `SELECT 1`.
    pub constant: Option<PackedRows>,
    /// The plans that its runs share, if it has no `view_read`.
    pub plans: Option<Arc<PlanCache>>,
    /// What is run instead, unless it is a transaction of its own. See [`Bound::without_ties`].
    pub without_ties: Option<Arc<Binding>>,
    /// All the rest.
    pub outline: Outline,
}

/// The part of a [`Binding`] that keeps no catalog alive. It describes the statement, but cannot be run.
#[derive(Clone)]
pub struct Outline {
    /// A position at which the catalog is in force. Reads must not be from before it.
    pub since: Position,
    /// The session's time zone, if the statement depends on it.
    pub(super) zone: Option<Zone>,
    pub(super) path: SearchPath,
    pub(super) reads_settings: bool,
    /// Whether it asks about the schema, as `to_regclass` does.
    pub reads_catalog: bool,
    /// What it does.
    pub statement: Statement,
    /// The types of its parameters.
    pub params: Vec<Type>,
    /// The privileges that it takes.
    pub needs: Needs,
    /// The relations that it uses, each in the mode in which it is to be locked.
    pub relations: Relations,
    /// What it does besides giving rows and changing them.
    pub effects: Effects,
    /// See [`weir_sql::Bound::styles`].
    pub styles: weir_expr::Styles,
    /// Those of its relations that subscriptions write, if any.
    pub followed: Option<Arc<FollowedTables>>,
    /// Whether it is a query that names a table or a view. That follows from its text, so it holds in
    /// every catalog: a view that reads no table may be replaced by one that does.
    pub reads_data: bool,
    /// Whether it is a query of a materialized view, among other things or not.
    pub reads_materialized_view: bool,
    /// About what its binding takes.
    pub bytes: usize,
    /// For those bytes, if they are too many for the cache and far more than its text would suggest.
    pub lease: Option<Arc<Lease>>,
}

/// What a prepared statement keeps of its last binding. Another thread may release that at any time.
#[derive(Clone)]
pub enum LastBinding {
    /// All of it.
    Whole(Arc<Binding>),
    /// Its catalog was too old to keep, so the statement must be bound again before it is run.
    Released(Arc<Outline>),
}

impl LastBinding {
    /// The binding, unless it has been released.
    #[inline]
    pub fn whole(&self) -> Option<&Arc<Binding>> {
        match self {
            LastBinding::Whole(binding) => Some(binding),
            LastBinding::Released(_) => None,
        }
    }
}

impl From<Arc<Binding>> for LastBinding {
    fn from(binding: Arc<Binding>) -> LastBinding {
        LastBinding::Whole(binding)
    }
}

impl Deref for LastBinding {
    type Target = Outline;

    #[inline]
    fn deref(&self) -> &Outline {
        match self {
            LastBinding::Whole(binding) => binding,
            LastBinding::Released(outline) => outline,
        }
    }
}

impl Deref for Binding {
    type Target = Outline;

    #[inline]
    fn deref(&self) -> &Outline {
        &self.outline
    }
}

impl Binding {
    /// Whether it is right for `catalog`, in a session with this `zone` and `path`.
    pub fn suits(&self, catalog: &Arc<Catalog>, zone: &Zone, path: &SearchPath) -> bool {
        Arc::ptr_eq(&self.catalog, catalog)
            && !self.reads_settings
            && self.path == *path
            && self.zone.as_ref().is_none_or(|own| own == zone)
    }

    /// The form of it to run. Only a statement that is a transaction of its own may leave ties.
    pub fn form(self: &Arc<Self>, is_alone: bool) -> &Arc<Binding> {
        self.without_ties.as_ref().filter(|_| !is_alone).unwrap_or(self)
    }

    /// The same for another `catalog`, if it is a cached query that would be bound and planned no differently there.
    /// Most changes of the schema concern few statements, and to bind them all again would hold up every reader.
    pub(super) fn carried_to(&self, catalog: &Arc<Catalog>, since: Position) -> Option<Binding> {
        let read = self.view_read.as_ref()?;
        self.consulted.is_alike_in(&self.catalog, catalog).then_some(())?;
        Some(Binding {
            view_read: Some(Arc::new(read.carried_to(catalog)?)),
            without_ties: match &self.without_ties {
                Some(form) => Some(Arc::new(form.carried_to(catalog, since)?)),
                None => None,
            },
            catalog: catalog.clone(),
            consulted: self.consulted.clone(),
            timed_read: None,
            constant: None,
            plans: None,
            outline: Outline {
                followed: FollowedTables::of(&self.relations, catalog),
                since,
                ..self.outline.clone()
            },
        })
    }
}

impl Outline {
    /// The database, role and search path that it is for.
    pub fn path(&self) -> &SearchPath {
        &self.path
    }

    /// Whether it has asked about its session, and so is good for one run only.
    pub fn reads_settings(&self) -> bool {
        self.reads_settings
    }

    /// Whether it is a query with `FOR UPDATE` or the like.
    pub fn is_locking(&self) -> bool {
        matches!(self.statement, Statement::Query { locking: true, .. })
    }

    /// The tag with which a statement that returns rows says that it has no more.
    pub fn tag_of_no_rows(&self) -> Tag {
        use Statement::{Chain, Delete, Explain, Fetch, Insert, Show, Update};
        match &self.statement {
            write @ (Insert(_) | Update(_) | Delete(_) | Chain { .. }) => {
                Tag::counted(writes::verb(write), 0)
            }
            Fetch { .. } => Tag::counted("FETCH", 0),
            Show(_) => Tag { verb: "SHOW", count: None },
            Explain(..) => Tag { verb: "EXPLAIN", count: None },
            _ => Tag::counted("SELECT", 0),
        }
    }
}

pub(super) fn reads_data(statement: &Statement, needs: &Needs) -> bool {
    let is_relation = |plan: &Plan| matches!(plan, Plan::Table { .. } | Plan::View { .. });
    matches!(statement, Statement::Query { .. } | Statement::CopyOut { .. })
        && (needs.names_a_relation() || operators_of(statement).any(is_relation))
}

pub(super) fn reads_materialized_view(
    statement: &Statement,
    view_read: Option<&ViewQuery>,
    catalog: &Catalog,
) -> bool {
    let is_kept = |plan: &Plan| matches!(plan, Plan::View { id, .. } if catalog.view(*id).is_none_or(|it| it.materialized));
    match view_read {
        Some(read) => !read.program.is_of_tables(),
        None => operators_of(statement).any(is_kept),
    }
}

pub(super) fn constant_row(statement: &Statement, needs: &Needs) -> Option<PackedRows> {
    let is_plain = matches!(statement, Statement::Query { locking: false, .. });
    let exprs = match &query_of(statement)
        .filter(|_| is_plain && !needs.names_a_relation() && !needs.names_schema())?
        .plan
    {
        Plan::Constant { rows, .. } if rows.len() == 1 => &rows[0],
        Plan::Project { input, exprs } if **input == Plan::unit() => exprs,
        _ => return None,
    };
    let row =
        exprs.iter().map(|expr| expr.as_literal().cloned()).collect::<Option<weir_types::Row>>()?;
    let mut packer = Packer::default();
    (row.heap_size() <= PREPARED_BYTES).then(|| packer.pack(&row)).map(|()| packer.finish())
}

/// The operators of a query. Other statements have none.
fn operators_of(statement: &Statement) -> impl Iterator<Item = &Plan> {
    let queries = match statement {
        Statement::Query { query, shared, .. } | Statement::CopyOut { query, shared, .. } => {
            Some(shared.iter().chain([query]))
        }
        _ => None,
    };
    queries.into_iter().flatten().flat_map(|query| query.plan.operators())
}

/// The query of a statement that is no more than that, and so may have its answers cached.
pub fn query_of(statement: &Statement) -> Option<&Query> {
    match statement {
        Statement::Query { query, shared, .. } | Statement::CopyOut { query, shared, .. } => {
            shared.is_empty().then_some(query)
        }
        _ => None,
    }
}

/// The rows that a statement starts from.
pub fn plan_of(statement: &Statement) -> Option<&Plan> {
    match statement {
        Statement::Query { query, .. } | Statement::CopyOut { query, .. } => Some(&query.plan),
        Statement::LockRows(locking) => Some(&locking.query.plan),
        Statement::Insert(Insert { source, .. })
        | Statement::Update(Update { source, .. })
        | Statement::Delete(Delete { source, .. }) => Some(source),
        _ => None,
    }
}
