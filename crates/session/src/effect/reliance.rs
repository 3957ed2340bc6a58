//! In PostgreSQL the arguments of `set_config` and `setval` see what the calls before them have done. A query that has
//! computed all its arguments first is refused, if any of them could have.

use std::cell::RefCell;

use weir_expr::Expr;
use weir_plan::{Plan, SearchPath};
use weir_sql::{Effect, Environment, Parsed};
use weir_txn::statement::{Prepared, plan_of};
use weir_types::{Error, Result, Value};

use crate::Session;
use crate::configure::VisibleSettings;

/// Notes the names of the settings that the binder asks for.
struct Recorder {
    settings: VisibleSettings,
    names: RefCell<Vec<String>>,
}

impl Environment for Recorder {
    fn setting(&self, name: &str) -> Option<String> {
        self.names.borrow_mut().push(name.to_owned());
        self.settings.setting(name)
    }

    fn path(&self) -> SearchPath {
        self.settings.path()
    }
}

impl Session {
    /// Fails if `query` reads what any but the last of the calls in its `rows` would change. `subjects` are their first
    /// arguments.
    pub(super) fn check_calls_are_unseen(
        &self,
        effect: Effect,
        query: &Prepared,
        subjects: &[&Value],
        rows: usize,
    ) -> Result<()> {
        let [earlier @ .., _] = subjects else { return Ok(()) };
        let what = match effect {
            _ if earlier.is_empty() => return Ok(()),
            Effect::SetConfig if self.reads_settings(query, earlier, rows)? => {
                "reading a setting that an earlier set_config of this query changes"
            }
            Effect::SetValue if uses_sequences(query, earlier) => {
                "using a sequence that an earlier setval of this query changes"
            }
            _ => return Ok(()),
        };
        Err(Error::unsupported(what).with_hint("Use a statement for each call."))
    }

    fn reads_settings(&self, query: &Prepared, names: &[&Value], rows: usize) -> Result<bool> {
        let read_by = |parsed: &Parsed| -> Result<Vec<String>> {
            let recorder =
                Recorder { settings: self.visible_settings(), names: RefCell::default() };
            let bound =
                weir_sql::bind(parsed, &query.last_binding().catalog, query.params(), &recorder)?;
            let zone = bound.zone.filter(|_| std::ptr::eq(parsed, &query.source.parsed));
            Ok(recorder
                .names
                .into_inner()
                .into_iter()
                .chain(zone.map(|_| "timezone".to_owned()))
                .collect())
        };
        let all = read_by(&query.source.parsed)?;
        // What is computed before the first call cannot see any, in PostgreSQL either.
        let before = query.source.parsed.fenced_sources().filter(|_| rows == 1);
        let before = before.and_then(|it| read_by(&it).ok()).unwrap_or_default();
        let count = |read: &[String], name: &str| {
            read.iter().filter(|it| it.eq_ignore_ascii_case(name)).count()
        };
        Ok(names
            .iter()
            .filter_map(|name| name.as_str())
            .any(|name| count(&all, name) > count(&before, name)))
    }
}

fn uses_sequences(query: &Prepared, oids: &[&Value]) -> bool {
    let uses = |expr: &Expr| match expr {
        Expr::NextValue(id) => oids.contains(&&Value::Int(id.0.into())),
        Expr::Call(function, args) if function.is_volatile() && expr.reads_last_draw() => {
            args.first().and_then(Expr::as_literal).is_none_or(|oid| oids.contains(&oid))
        }
        _ => false,
    };
    let statement = &query.last_binding().statement;
    let plans = statement.shared().iter().map(|it| &it.plan).chain(plan_of(statement));
    plans.flat_map(Plan::operators).flat_map(Plan::exprs).any(|expr| expr.contains(&uses))
}
