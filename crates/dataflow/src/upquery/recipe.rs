//! A [`Route`], laid out to be followed [in place](super::in_place): with no look at the catalog, and no column that is not read.

use std::collections::BTreeSet;
use std::sync::Arc;

use weir_expr::Expr;
use weir_plan::{Carried, Catalog, Derivation, Given, Reduce, Route, Selection, Way};
use weir_types::{IndexId, Value};

/// Gives the rows that a route's selection has filtered and projected, but not reduced.
pub(super) enum Recipe {
    Rows(Box<Rows>),
    /// See [`Way::Referrers`].
    Referrers {
        route: Arc<Route>,
        partner: Box<Ingredient>,
        then: Box<Recipe>,
    },
}

/// The rows of one table or materialization.
pub(super) struct Rows {
    /// Where they may be at hand, and how those are computed that are not.
    pub lookup: Option<Lookup>,
    pub derived: Option<(Arc<Derivation>, Derived)>,
    /// The columns that are read. The rest of this refers to them by their places here.
    pub wanted: Vec<usize>,
    pub missing: Vec<Value>,
    /// Each is a column, and the pin whose value it must have.
    pub tests: Vec<(usize, usize)>,
    pub filter: Option<Expr>,
    /// Absent if it is just the columns that are read.
    pub project: Option<Vec<Expr>>,
}

pub(super) struct Lookup {
    pub index: IndexId,
    pub key: Vec<Given>,
    pub is_single: bool,
}

/// See [`Carried`].
pub(super) struct Ingredient {
    pub places: Vec<usize>,
    pub recipe: Recipe,
}

/// As [`Way`] has them.
pub(super) enum Derived {
    Groups { source: Ingredient, reduce: Selection },
    Join { root: Ingredient, partners: Vec<(usize, Recipe)>, known: Vec<usize>, pins: usize },
    Pairs { nth: usize, first: Ingredient, second: Ingredient },
}

impl Recipe {
    /// That of `route`, unless it scans, reads the time, or has a pin to compute. A row that is wanted by its primary key is
    /// looked for before it is computed, if it `may_be_held`.
    pub fn of(route: &Arc<Route>, catalog: &Catalog, may_be_held: bool) -> Option<Recipe> {
        (!route.is_timed).then_some(())?;
        let inner = |route| Recipe::of(route, catalog, true);
        let carried = |Carried { places, route }: &Carried| {
            Some(Ingredient { places: places.clone(), recipe: Recipe::of(route, catalog, true)? })
        };
        let derived = match &route.way {
            Way::Index(access) => {
                let (index, key) = (catalog.index(access.index)?, access.key.clone());
                let is_single = index.unique && key.len() == index.columns.len();
                let lookup =
                    (!key.is_empty()).then_some(Lookup { index: index.id, key, is_single });
                return Rows::of(route, &access.untested, Some(lookup?), None);
            }
            Way::Referrers(referring) => {
                let (partner, then) = (carried(&referring.partner)?, inner(&referring.then)?);
                let (route, partner, then) = (route.clone(), partner.into(), then.into());
                return Some(Recipe::Referrers { route, partner, then });
            }
            Way::Either([usual, _]) => return Recipe::of(usual, catalog, may_be_held),
            Way::Each(_) => return None,
            Way::Groups(source) => {
                let reduce = source.route.selection.reduce.clone();
                matches!(reduce, Reduce::Aggregate { .. }).then_some(())?;
                let reduce = Selection { reduce, ..Selection::default() };
                Derived::Groups { source: carried(source)?, reduce }
            }
            Way::Join(joining) => {
                let partners = joining.rounds.iter().flatten();
                Derived::Join {
                    root: carried(&joining.root)?,
                    partners: partners
                        .map(|(nth, it)| Some((*nth, inner(it)?)))
                        .collect::<Option<_>>()?,
                    known: joining.known.clone(),
                    pins: route.pins.len(),
                }
            }
            Way::Pairs(pairing) => Derived::Pairs {
                nth: pairing.nth,
                first: carried(&pairing.first)?,
                second: carried(&pairing.second)?,
            },
        };
        let (primary, pins) = (catalog.primary_key(&route.table), 0..route.pins.len());
        let is_by_primary =
            route.pins.iter().map(Expr::as_column).eq(primary.columns.iter().copied().map(Some));
        let lookup = (may_be_held && is_by_primary).then(|| Lookup {
            index: primary.id,
            key: pins.clone().map(Given::Pin).collect(),
            is_single: true,
        });
        let derived = (route.table.derivation.clone()?, derived);
        Rows::of(route, &Vec::from_iter(pins), lookup, Some(derived))
    }

    /// How many columns it gives.
    pub fn width(&self) -> usize {
        match self {
            Recipe::Rows(rows) => rows.project.as_ref().map_or(rows.wanted.len(), Vec::len),
            Recipe::Referrers { then, .. } => then.width(),
        }
    }
}

impl Rows {
    fn of(
        route: &Route,
        tested_pins: &[usize],
        lookup: Option<Lookup>,
        derived: Option<(Arc<Derivation>, Derived)>,
    ) -> Option<Recipe> {
        let (Selection { filter, project, .. }, columns) =
            (&*route.selection, &route.table.columns);
        let tests = tested_pins.iter().map(|&pin| Some((route.pins[pin].as_column()?, pin)));
        let tests = tests.collect::<Option<Vec<_>>>()?;
        let mut wanted = BTreeSet::from_iter(tests.iter().map(|&(column, _)| column));
        wanted.extend(filter.iter().chain(project.iter().flatten()).flat_map(Expr::columns));
        wanted.extend((0..columns.len()).filter(|_| project.is_none()));
        let wanted = Vec::from_iter(wanted);
        let place = |column| wanted.partition_point(|&it| it < column);
        let narrowed = |expr: &Expr| expr.replace_columns(|column| Expr::Column(place(column)));
        let is_as_read = |exprs: &&Vec<Expr>| {
            exprs.iter().map(Expr::as_column).eq(wanted.iter().copied().map(Some))
        };
        Some(Recipe::Rows(Box::new(Rows {
            lookup,
            derived,
            missing: columns.iter().map(|column| column.missing.clone()).collect(),
            tests: tests.into_iter().map(|(column, pin)| (place(column), pin)).collect(),
            filter: filter.as_ref().map(narrowed),
            project: (project.as_ref().filter(|it| !is_as_read(it)))
                .map(|exprs| exprs.iter().map(narrowed).collect()),
            wanted,
        })))
    }
}
