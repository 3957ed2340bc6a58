//! A parsed statement, and how it is bound to a catalog.

use std::sync::{Arc, OnceLock, Weak};

use parking_lot::Mutex;
use weir_plan::{Catalog, Consulted, SearchPath};
use weir_sql::{Bound, Environment, Parsed, Statement};
use weir_types::datetime::Zone;
use weir_types::{Lease, Position, Result, Type, panics};
use weir_views::ViewQuery;

use super::binding::{
    Binding, Outline, constant_row, query_of, reads_data, reads_materialized_view,
};
use super::prepared::Signature;
use super::unverified;
use crate::followed::FollowedTables;
use crate::footprint;

/// A text keeps its bindings for so many search paths.
pub(super) const KEPT_PATHS: usize = 8;

/// The statements of one text; at least one.
pub type Script = Arc<[Arc<Source>]>;

/// A parsed statement, with the parameter types that its client declared.
pub struct Source {
    /// Its syntax tree.
    pub parsed: Parsed,
    /// The types that the client gave its parameters.
    pub declared: Vec<Type>,
    /// The zone of its literals, if it is one session's copy of a statement that was prepared in another.
    pub literal_zone: Option<Zone>,
    /// About what its tree takes.
    pub bytes: usize,
    /// Its latest binding for each of a few search paths, oldest first.
    pub(super) latest: Mutex<Vec<Arc<Binding>>>,
    /// That of the last statement that was prepared from it.
    pub(super) signature: Mutex<Weak<Signature>>,
    /// Its memory, from when a session first keeps it under a name.
    pub(super) kept: OnceLock<Lease>,
    shape: OnceLock<Arc<str>>,
}

impl Source {
    /// Its text without its values.
    pub fn shape(&self) -> Arc<str> {
        self.shape.get_or_init(|| weir_sql::shape_of(self.parsed.text()).into()).clone()
    }

    /// One that is bound in the session's time zone.
    pub fn new(parsed: Parsed, declared: Vec<Type>) -> Arc<Source> {
        Source::in_zone(parsed, declared, None)
    }

    /// One that is bound in a given time zone.
    pub fn in_zone(parsed: Parsed, declared: Vec<Type>, literal_zone: Option<Zone>) -> Arc<Source> {
        let bytes = weir_sql::footprint(parsed.text()) + size_of_val(&declared[..]);
        Arc::new(Source {
            parsed,
            declared,
            literal_zone,
            bytes,
            latest: Mutex::default(),
            signature: Mutex::default(),
            shape: OnceLock::new(),
            kept: OnceLock::new(),
        })
    }

    /// The binding that it has for `catalog`, if any.
    pub fn bound_to(
        &self,
        catalog: &Arc<Catalog>,
        zone: &Zone,
        path: &SearchPath,
    ) -> Option<Arc<Binding>> {
        self.latest.lock().iter().find(|binding| binding.suits(catalog, zone, path)).cloned()
    }

    /// Keeps `binding` for whoever runs it next.
    pub fn share(&self, binding: &Arc<Binding>) {
        let mut latest = self.latest.lock();
        latest.retain(|earlier| earlier.path != binding.path);
        if latest.len() == KEPT_PATHS {
            latest.remove(0);
        }
        latest.push(binding.clone());
    }

    /// Binds it to `catalog`, which is known to be in force from `since`.
    pub fn bind(
        &self,
        catalog: Arc<Catalog>,
        since: Position,
        environment: &dyn Environment,
    ) -> Result<Binding> {
        self.bind_by_names(&catalog.clone(), catalog, since, environment)
    }

    /// The same, but it finds its names in a copy of that catalog where some things have other `names`.
    pub fn bind_by_names(
        &self,
        names: &Catalog,
        catalog: Arc<Catalog>,
        since: Position,
        environment: &dyn Environment,
    ) -> Result<Binding> {
        let binding = panics::contain(|| self.try_bind(names, catalog, since, environment))?;
        unverified::check(&binding).map(|()| binding)
    }

    fn try_bind(
        &self,
        names: &Catalog,
        catalog: Arc<Catalog>,
        since: Position,
        environment: &dyn Environment,
    ) -> Result<Binding> {
        let path = environment.path();
        let earlier = self.latest.lock().iter().find(|earlier| earlier.path == path).cloned();
        if let Some(earlier) = &earlier
            && earlier.suits(&earlier.catalog, &environment.zone(), &path)
            && let Some(carried) = earlier.carried_to(&catalog, since)
        {
            return Ok(carried);
        }
        let (bound, consulted) =
            Consulted::by(|| weir_sql::bind(&self.parsed, names, &self.declared, environment));
        let Bound {
            statement,
            without_ties,
            params,
            zone,
            reads_settings,
            reads_catalog,
            needs,
            relations,
            effects,
            styles,
        } = bound?;
        let binding_of =
            |statement: Statement, earlier: Option<Arc<Binding>>, params, needs, relations| {
                let query = query_of(&statement);
                let earlier = earlier.filter(|earlier| query_of(&earlier.statement) == query);
                let carried = earlier.and_then(|earlier| {
                    earlier.view_read.as_ref().or(earlier.timed_read.as_ref())?.carried_to(&catalog)
                });
                let mut view_read =
                    carried.or_else(|| ViewQuery::of(query?, &catalog)).map(Arc::new);
                let timed_read = view_read.take_if(|read| read.program.calls_now());
                Binding {
                    catalog: catalog.clone(),
                    consulted: consulted.clone(),
                    constant: constant_row(&statement, &needs),
                    plans: None,
                    without_ties: None,
                    outline: Outline {
                        bytes: footprint::of_statement(&statement, &catalog),
                        lease: None,
                        followed: FollowedTables::of(&relations, &catalog),
                        reads_data: reads_data(&statement, &needs),
                        reads_materialized_view: reads_materialized_view(
                            &statement,
                            view_read.as_deref(),
                            &catalog,
                        ),
                        since,
                        zone: zone.clone(),
                        path: path.clone(),
                        reads_settings,
                        reads_catalog,
                        statement,
                        params,
                        needs,
                        relations,
                        effects,
                        styles,
                    },
                    timed_read,
                    view_read,
                }
            };
        let without_ties = without_ties.map(|statement| {
            let earlier = earlier.as_ref().and_then(|earlier| earlier.without_ties.clone());
            Arc::new(binding_of(
                statement,
                earlier,
                params.clone(),
                needs.clone(),
                relations.clone(),
            ))
        });
        let mut binding = binding_of(statement, earlier, params, needs, relations);
        binding.outline.bytes += without_ties.as_ref().map_or(0, |other| other.bytes);
        Ok(Binding { without_ties, ..binding })
    }
}

#[test]
fn a_binding_outlasts_only_the_changes_that_do_not_concern_it() {
    use crate::testing::{NoSettings, statements};

    let after = |catalog: &Catalog, script: &str| {
        let apply = |catalog: Catalog, ddl: &weir_sql::ddl::Ddl| {
            ddl.apply(&catalog, 0, weir_exec::advise).unwrap().catalog
        };
        Arc::new(statements(script).iter().fold(catalog.clone(), apply))
    };
    let schema =
        "CREATE TYPE mood AS ENUM ('glad'); CREATE TABLE other (id int PRIMARY KEY, n int);
        CREATE TABLE t (id int PRIMARY KEY, k int, m mood);
        CREATE MATERIALIZED VIEW v WITH (key = 'k') AS TABLE t";
    let catalog = after(&Catalog::default(), schema);
    let read = "SELECT id, abs(k), m FROM v WHERE k = $1 ORDER BY m LIMIT 3";
    let source = Source::new(weir_sql::parse(read).unwrap().remove(0), Vec::new());
    let binding = source.bind(catalog.clone(), Position(1), &NoSettings).unwrap();
    for (change, is_carried) in [
        ("CREATE INDEX ON other (n)", true),
        ("ALTER TABLE other ADD COLUMN more text", true),
        ("CREATE MATERIALIZED VIEW w AS SELECT n, count(*) FROM other GROUP BY n", true),
        ("CREATE INDEX ON t (k, m)", false),
        ("ALTER MATERIALIZED VIEW v RENAME TO w", false),
        ("ALTER TYPE mood RENAME VALUE 'glad' TO 'sad'", false),
        ("CREATE FUNCTION abs(text) RETURNS int LANGUAGE sql RETURN 1", false),
        ("CREATE ROLE guest", false),
    ] {
        let carried = binding.carried_to(&after(&catalog, change), Position(2));
        assert_eq!(carried.is_some(), is_carried, "{change}");
    }
}
