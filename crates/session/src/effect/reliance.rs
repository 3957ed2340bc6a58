//! In PostgreSQL the arguments of `set_config` and `setval` see what the calls before them have done. A query that has
//! computed all its arguments first is refused, if any of them could have.

use std::cell::RefCell;
use std::sync::Arc;

use weir_expr::Expr;
use weir_plan::{Catalog, JoinKind, Plan, SearchPath};
use weir_sql::{Bound, Effect, Environment, Parsed, Statement, SystemTable};
use weir_txn::statement::{Binding, Prepared, Source, plan_of};
use weir_types::datetime::Zone;
use weir_types::{Error, HashSet, Result, Value};

use crate::Session;
use crate::configure::VisibleSettings;

/// Which calls of a statement have had their arguments computed by its query.
#[derive(Clone, Copy)]
pub(super) struct Shape {
    pub rows: usize,
    /// How many calls of each row have.
    pub together: usize,
    /// Whether more calls follow those, each with a query of its own.
    pub has_later: bool,
}

impl Shape {
    /// Whether PostgreSQL would compute any part of the query after this `call` of this `row`.
    pub fn has_arguments_after(self, row: usize, call: usize) -> bool {
        row + 1 < self.rows || call + 1 < self.together
    }
}

/// Notes the names of the settings that the binder asks for. A plan has no other way to learn of any.
struct Recorder<'a> {
    settings: &'a VisibleSettings,
    path: SearchPath,
    names: RefCell<Vec<String>>,
}

impl Environment for Recorder<'_> {
    fn setting(&self, name: &str) -> Option<String> {
        self.names.borrow_mut().push(name.to_ascii_lowercase());
        self.settings.setting(name)
    }

    fn settings(&self) -> Vec<(&'static str, String)> {
        let all = self.settings.settings();
        self.names.borrow_mut().extend(all.iter().map(|(name, _)| name.to_ascii_lowercase()));
        all
    }

    fn path(&self) -> SearchPath {
        self.path.clone()
    }

    fn zone(&self) -> Zone {
        self.settings.zone()
    }

    fn literal_zone(&self) -> Option<Zone> {
        self.settings.literal_zone()
    }
}

/// Binds `parsed`, which is `query` or a part of it. Also gives the name of each setting, as often as it was read.
fn record(
    (parsed, query): (&Parsed, &Prepared),
    catalog: &Catalog,
    settings: &VisibleSettings,
    path: SearchPath,
) -> Result<(Bound, Vec<String>)> {
    let recorder = Recorder { settings, path, names: RefCell::default() };
    let bound = weir_sql::bind(parsed, catalog, query.params(), &recorder)?;
    Ok((bound, recorder.names.into_inner()))
}

fn plans_of(statement: &Statement) -> impl Iterator<Item = &Plan> {
    statement.shared().iter().map(|it| &it.plan).chain(plan_of(statement))
}

fn refusal(what: &str) -> Error {
    Error::unsupported(what).with_hint("Use a statement for each call.")
}

/// What the rows of a query have taken from the settings, and no `set_config` before the last may change.
pub(super) struct Reliance {
    catalog: Arc<Catalog>,
    settings: VisibleSettings,
    names: Vec<String>,
    statement: Statement,
    /// The latest role and search path that are known to give that statement.
    path: SearchPath,
}

impl Reliance {
    fn of(
        query: &Prepared,
        catalog: Arc<Catalog>,
        settings: VisibleSettings,
        rows: usize,
    ) -> Result<Reliance> {
        let (parsed, path) = (&query.source.parsed, settings.path());
        let (bound, mut names) = record((parsed, query), &catalog, &settings, path.clone())?;
        // What is computed before the first call cannot see any, in PostgreSQL either.
        let before = [parsed.fenced_sources().filter(|_| rows == 1), parsed.listed_settings()];
        let before = before.into_iter().flatten();
        let before =
            before.filter_map(|it| record((&it, query), &catalog, &settings, path.clone()).ok());
        for name in before.flat_map(|(_, names)| names) {
            if let Some(at) = names.iter().position(|it| *it == name) {
                names.swap_remove(at);
            }
        }
        names.extend(bound.zone.map(|_| "timezone".to_owned()));
        Ok(Reliance { catalog, settings, names, statement: bound.statement, path })
    }

    /// Fails if `query` could have other rows under the settings that there are `now`. The error undoes those.
    pub fn check(&mut self, now: &VisibleSettings, query: &Prepared) -> Result<()> {
        let binds_alike = |settings| {
            record((&query.source.parsed, query), &self.catalog, settings, now.path())
                .is_ok_and(|(bound, _)| plans_of(&bound.statement).eq(plans_of(&self.statement)))
        };
        // The values of `pg_settings` are asked for even if only its names are used.
        let has_changed = |name: &String| now.setting(name) != self.settings.setting(name);
        if self.names.iter().any(has_changed) && !binds_alike(now)
            || now.path() != self.path && !binds_alike(&self.settings)
        {
            return Err(refusal(
                "reading a setting that an earlier set_config of this query changes",
            ));
        }
        self.path = now.path();
        Ok(())
    }
}

impl Session {
    /// Binds the `arguments` of a later call of `statement`, which began with the settings that there were `before`.
    /// PostgreSQL has read all its literals and looked up all its names by then.
    pub(super) async fn bind_later_call(
        &mut self,
        (arguments, statement): (&Parsed, &Prepared),
        before: &VisibleSettings,
    ) -> Result<Arc<Prepared>> {
        let mut now = self.visible_settings();
        let zone =
            statement.zone_other_than(&before.zone()).cloned().unwrap_or_else(|| before.zone());
        now.literal_zone = Some(zone.clone());
        // `current_user` gives the new role.
        let old = SearchPath { role: now.path().role, ..before.path() };
        if old != now.path() {
            let catalog = self.catalog();
            let bound = |path| record((arguments, statement), &catalog, &now, path);
            let ((old, names), new) = (bound(old)?, bound(now.path()));
            let asks_for_path = names.iter().any(|it| it == "search_path");
            let is_alike = |new: &Bound| plans_of(&new.statement).eq(plans_of(&old.statement));
            // `current_schema` is meant to differ.
            if !new.is_ok_and(|(new, _)| {
                is_alike(&new) || asks_for_path && new.relations == old.relations
            }) {
                return Err(refusal(
                    "a name that an earlier set_config of this query gives another meaning",
                ));
            }
        }
        self.bind(&Source::in_zone(arguments.clone(), statement.params().to_vec(), Some(zone)))
            .await
    }

    /// Refuses `query` if it may have missed what one of its calls does, or gives what to check after each. `subjects` are
    /// the first arguments that it has computed.
    pub(super) fn reliance(
        &self,
        effect: Effect,
        (query, binding): (&Prepared, &Binding),
        subjects: &[&Value],
        shape: Shape,
    ) -> Result<Option<Box<Reliance>>> {
        let operators = || plans_of(&binding.statement).flat_map(Plan::operators);
        let reads_clock = |expr: &Expr| matches!(expr, Expr::Call(function, _) if function.name() == "clock_timestamp");
        match effect {
            _ if shape.rows == 0 || !shape.has_arguments_after(0, 0) => Ok(None),
            Effect::SetConfig => Ok(Some(Box::new(Reliance::of(
                query,
                binding.catalog.clone(),
                self.visible_settings(),
                shape.rows,
            )?))),
            Effect::SetValue if uses_sequences(operators(), subjects, shape) => {
                Err(refusal("using a sequence that an earlier setval of this query changes"))
            }
            Effect::Sleep
                if operators().flat_map(Plan::exprs).any(|it| it.contains(&reads_clock)) =>
            {
                Err(refusal("clock_timestamp after an earlier pg_sleep of this query"))
            }
            _ => Ok(None),
        }
    }
}

/// Whether any of `operators` may draw from a sequence after it has been `set`, or read its `currval` or its last value.
fn uses_sequences<'a>(
    mut operators: impl Iterator<Item = &'a Plan>,
    set: &[&Value],
    shape: Shape,
) -> bool {
    let is_set = |oid: &Value| shape.has_later || set[..set.len() - 1].contains(&oid);
    let uses = |expr: &Expr| match expr {
        Expr::NextValue(id) => is_set(&Value::Int(id.0.into())),
        Expr::Call(function, args) if function.is_volatile() && expr.reads_last_draw() => {
            args.first().and_then(Expr::as_literal).is_none_or(is_set)
        }
        _ => false,
    };
    let lists = |it: &Plan| matches!(it, Plan::Table { id, .. } if SystemTable::with_id(*id).is_some_and(|it| it.shows_sequences()));
    // A query may go through the list of sequences, and set each once.
    let sets_each_once =
        shape.together == 1 && !shape.has_later && HashSet::from_iter(set).len() == set.len();
    let mut lists_read = 0;
    operators.any(|operator| {
        lists_read += usize::from(lists(operator));
        lists_read > usize::from(sets_each_once)
            || matches!(operator, Plan::Join { kind: JoinKind::Left, right, .. } if right.operators().any(lists))
            || operator.exprs().iter().any(|expr| expr.contains(&uses))
    })
}
