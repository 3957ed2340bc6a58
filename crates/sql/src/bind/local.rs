//! Plain views and defaults, as they are for the statement at hand.
//!
//! The catalog has each as it was bound for its maker. It is bound again if it depends on the time zone or the session,
//! or calls a routine with a quoted body, whose names go by the caller's `search_path`, or may need [subplans](super::subplan).

use std::borrow::Cow;
use std::mem::take;

use weir_expr::{Expr, Styles};
use weir_plan::{Column, Definition, Inlined, Object, SearchPath, View};
use weir_types::{Error, Result, SqlState};

use super::order::Order;
use super::{Binder, Text};

/// Whose names the quoted bodies in a definition go by, when it is used.
#[derive(Clone)]
pub(super) struct Caller<'a> {
    pub path: SearchPath,
    /// If that is a materialized view, which looks for them once, what it has found before.
    pub found: Option<&'a [Inlined]>,
}

impl<'a> Binder<'a> {
    /// What `column` gets when a statement gives it no value.
    pub(super) fn default_of(&mut self, column: &Column) -> Result<Expr> {
        let column = self.catalog.default_source(column);
        let Some(default) = column.default.as_ref().filter(|_| !column.dropped) else {
            return Ok(Expr::NULL);
        };
        let is_restyled = self.is_restyled([default], column.default_definition.as_ref());
        let is_local = |it: &&Definition| {
            self.is_foreign(it) || is_restyled || self.is_caller() && it.goes_by_path(self.catalog)
        };
        let Some(definition) = column.default_definition.as_ref().filter(is_local) else {
            return Ok(default.clone());
        };
        // A long INSERT asks for each of its rows.
        if let Some((_, local)) = self.local_defaults.iter().find(|(known, _)| known == column) {
            return Ok(local.clone());
        }
        let mut binder = self.local_binder(definition);
        let local = match binder.define(Text::Kept(definition), |it, node| it.default(node, column))
        {
            // A name that is not on the path matters only if the statement gives the column no value.
            Err(error) if error.code.as_str().starts_with("42") => Expr::Fail(error),
            bound => bound?.0,
        };
        self.answer_for_bodies(binder);
        self.local_defaults.push((column.clone(), local.clone()));
        Ok(local)
    }

    /// Puts the query of the plain view `wanted` in `plain_views`.
    pub(super) fn load_plain_view(&mut self, wanted: &'a View) -> Result<()> {
        self.resolver.used_zone |= wanted.definition.uses_zone;
        if wanted.definition.uses_session {
            self.session()?;
        }
        if self.plain_views.contains_key(&wanted.id) {
            return Ok(());
        }
        if self.caller.is_some() {
            // A body has found another view than its maker's did. The binder above loads that, and tries again.
            self.missing_view = Some(wanted);
            return Err(circular(wanted));
        }
        self.note_volatile_reads(wanted);
        let may_go_by_path = self.is_caller() && self.catalog.goes_by_path(wanted);
        // Lowest first, and without recursion, since views can be stacked to any height.
        let mut waiting = vec![wanted];
        while let Some(&view) = waiting.last() {
            match self.load(view, may_go_by_path && self.catalog.goes_by_path(view))? {
                Some(first) if waiting.iter().any(|it| it.id == first.id) => {
                    return Err(circular(first));
                }
                Some(first) => waiting.push(first),
                None => _ = waiting.pop(),
            }
        }
        Ok(())
    }

    /// Loads one `view`, or else gives another that must be loaded first.
    fn load(&mut self, view: &'a View, goes_by_path: bool) -> Result<Option<&'a View>> {
        let may_need_subplans = self.subplans.is_some() && self.has_effect(&view.query.plan);
        let is_restyled = self.is_restyled(
            view.query.plan.operators().flat_map(weir_plan::Plan::exprs),
            Some(&view.definition),
        );
        if !self.is_foreign(&view.definition) && !is_restyled && !goes_by_path && !may_need_subplans
        {
            if self.is_caller() {
                self.uses_of_bodies.extend(self.catalog.read_by_quoted_bodies(view));
            }
            let order = Order::of_view(&view.query.order, &view.key_origins);
            self.plain_views.insert(view.id, (Cow::Borrowed(&view.query), order));
            return Ok(None);
        }
        // Its `uses` have what the bodies named for its maker too, which they may not name now.
        let mut named = view.definition.vocabulary.iter().filter_map(|it| {
            match self.catalog.object(it.of)? {
                Object::View(used) if !used.materialized && view.uses.contains(&it.of) => {
                    Some(&**used)
                }
                _ => None,
            }
        });
        if let Some(first) = named.find(|used| !self.plain_views.contains_key(&used.id)) {
            return Ok(Some(first));
        }
        let mut binder = self.local_binder(&view.definition);
        (binder.plain_views, binder.subplans) = (take(&mut self.plain_views), self.subplans.take());
        let bound =
            binder.define(Text::Kept(&view.definition), |it, node| it.view_query(node, false));
        (self.plain_views, self.subplans) = (take(&mut binder.plain_views), binder.subplans.take());
        if binder.missing_view.is_some() {
            return Ok(binder.missing_view);
        }
        let (local, _) = bound?;
        self.has_eager_effect |= binder.has_eager_effect;
        self.answer_for_bodies(binder);
        let order = Order::of_view(&local.query.order, &local.key_origins);
        self.plain_views.insert(view.id, (Cow::Owned(local.query), order));
        Ok(None)
    }

    /// Whether what was bound for `definition` depends on a zone or a session other than this binder's.
    fn is_foreign(&mut self, definition: &Definition) -> bool {
        self.resolver.used_zone |= definition.uses_zone;
        self.reads_settings |= definition.uses_session;
        definition.uses_zone && definition.zone != self.resolver.zone
            || definition.uses_session && self.session.is_some()
    }

    /// Whether the `stored` expressions of `definition` may print an interval otherwise than this binder's session would.
    fn is_restyled<'e>(
        &mut self,
        stored: impl IntoIterator<Item = &'e Expr>,
        definition: Option<&Definition>,
    ) -> bool {
        let mut prints = false;
        for expr in stored {
            prints |= expr.prints_interval();
            self.resolver.used_styles |= Styles::of_expr(expr);
        }
        self.resolver.used_interval_style |= prints;
        // A constant has been printed already, which only a new binding can tell.
        prints && self.resolver.has_iso_intervals
            || self.session.is_some() && definition.is_some_and(|it| it.uses_zone)
    }

    /// Whether what it binds will be run as it is. A plain view leaves the names in bodies to its readers.
    fn is_caller(&self) -> bool {
        !self.may_lack_session
    }

    /// A binder for `definition`, which has the same zone, session and path as this one.
    fn local_binder<'b>(&self, definition: &'b Definition) -> Binder<'b>
    where
        'a: 'b,
    {
        let mut binder = Binder::for_text(Text::Kept(definition), self.catalog);
        binder.resolver.zone = self.resolver.zone.clone();
        binder.resolver.has_iso_intervals = self.resolver.has_iso_intervals;
        (binder.session, binder.has_eager_effect) = (self.session, self.has_eager_effect);
        let found = self.environment.is_none().then_some(self.inlined_before);
        let mut path = self.viewpoint.path.clone();
        if self.environment.is_none() && self.vocabulary.is_some() {
            // A text that the catalog has kept has no path.
            path.setting = "".into();
        }
        binder.caller = Some(Caller { path, found });
        binder
    }

    /// What the names in a quoted body mean can be changed by its caller's path, and by any role that owns or makes an object.
    /// So the caller reads what `binder` has found for them by its own rights, and not by those of the definition's owner.
    fn answer_for_bodies(&mut self, mut binder: Binder) {
        if self.is_caller() && binder.inlined.values().any(|body| body.is_quoted(self.catalog)) {
            self.uses_of_bodies.append(&mut binder.uses_of_bodies);
            binder.inlined.values().for_each(|body| self.note_reads_of(body));
        }
        self.resolver.used_zone |= binder.resolver.used_zone;
        self.resolver.used_interval_style |= binder.resolver.used_interval_style;
        self.resolver.used_styles |= binder.resolver.used_styles;
        self.reads_settings |= binder.reads_settings;
        *self.reads_catalog.get_mut() |= binder.reads_catalog.get();
        if self.is_caller() {
            binder
                .inlined
                .into_iter()
                .for_each(|(id, body)| _ = self.inlined.entry(id).or_insert(body));
        }
    }

    /// Takes note of what the volatile routines in `view` and beneath it read.
    fn note_volatile_reads(&mut self, view: &'a View) {
        let plain = self.catalog.views_from(view).filter(|it| !it.materialized);
        plain.flat_map(|it| &it.definition.inlined).for_each(|body| self.note_reads_of(body));
    }

    fn note_reads_of(&mut self, body: &Inlined) {
        if self.catalog.routine(body.routine).is_some_and(|it| it.volatility == "volatile") {
            let read = body.vocabulary.iter().filter(|it| it.of.is_relation());
            read.for_each(|it| self.volatile_reads.add_read(it.of, self.catalog));
        }
    }
}

fn circular(view: &View) -> Error {
    let message = format!("view \"{}\" reads itself through a function", view.name);
    Error::new(SqlState::STATEMENT_TOO_COMPLEX, message)
}
