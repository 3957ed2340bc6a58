//! A watched query without its keys. All its watches share one plan, which follows the catalog by itself.
//!
//! Sessions share a shape only while it reads none of their settings. A migration can end that, and then each of its
//! watches [goes on alone](Shape::for_one).

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Semaphore;
use weir_log::Step;
use weir_plan::Catalog;
use weir_sql::{Environment, Statement};
use weir_txn::followed::FollowedTables;
use weir_txn::statement::{Binding, Source};
use weir_types::datetime::Zone;
use weir_types::{Budget, Error, Lease, Result, Type, Value, blocking};
use weir_views::ViewQuery;

use super::delta::Encoder;
use super::limits::FILLS_FOR_A_SHAPE;
use super::names::with_former_names;
use crate::admission::Identity;
use crate::configure::VisibleSettings;
use crate::literals;
use crate::settings::Values;

pub struct Shape {
    source: Arc<Source>,
    /// Those of the session that made it. Any that shares it has the same identity, search path, zone, style of
    /// intervals and staleness bound.
    settings: VisibleSettings,
    identity: Identity,
    zone: Zone,
    /// Unless it goes by the cluster's.
    pub max_staleness: Option<Duration>,
    /// Whether other sessions may use it.
    is_shared: bool,
    planned: Mutex<Arc<Planned>>,
    /// Held while it is bound again, so that its topics do not each do that.
    binding: tokio::sync::Mutex<()>,
    /// So that a costly shape delays no other.
    pub fills: Semaphore,
    bytes: usize,
    _lease: Lease,
}

/// A shape in one catalog.
pub struct Planned {
    pub number: u32,
    pub query: Arc<ViewQuery>,
    params: Vec<Type>,
    /// Its catalog, with the names that the text has for things.
    names: Arc<Catalog>,
    pub encoder: Encoder,
    followed: Option<Arc<FollowedTables>>,
}

impl Planned {
    fn of(binding: &Arc<Binding>, settings: &VisibleSettings) -> Result<Planned> {
        let binding = binding.form(true);
        let (Statement::Query { query, locking: false, .. }, Some(read)) =
            (&binding.statement, binding.view_read.as_ref().filter(|it| !it.program.reads_clock()))
        else {
            return Err(Error::unsupported("a watch of this statement").with_hint(
                "It must be a SELECT of tables or views that takes no locks, and whose answer changes \
                 only with their rows or with a view's window of time.",
            ));
        };
        let encoder =
            Encoder::new(&query.columns, &settings.values.zone, settings.values.has_iso_intervals)?;
        Ok(Planned {
            number: 0,
            query: read.clone(),
            params: binding.params.clone(),
            names: binding.catalog.clone(),
            encoder,
            followed: binding.followed.clone(),
        })
    }

    /// Fails unless each table that follows an upstream can be read at `step`. With `57P03`, it soon can.
    pub fn check_readable(&self, step: &Step) -> Result<()> {
        self.followed.as_ref().map_or(Ok(()), |tables| tables.check(step))
    }

    /// Whether every answer of `earlier` that is still true is this one's too.
    fn continues(&self, earlier: &Planned) -> bool {
        (&self.params, &self.encoder) == (&earlier.params, &earlier.encoder)
            && self.query.program.is_named_like(&earlier.query.program)
    }
}

impl Shape {
    pub fn new(
        source: Arc<Source>,
        binding: &Arc<Binding>,
        (mut settings, identity): (VisibleSettings, Identity),
        budget: &Budget,
    ) -> Result<Shape> {
        // A transaction's binding has `statement_timestamp()` as a constant, which hides that it reads the clock.
        if settings.statement_time.take().is_some() && binding.reads_settings() {
            let catalog = &binding.catalog;
            let timeless =
                source.bind_by_names(catalog, catalog.clone(), Default::default(), &settings)?;
            Planned::of(&Arc::new(timeless), &settings)?;
        }
        let (zone, bytes) = (settings.zone(), source.bytes + binding.bytes);
        Ok(Shape {
            planned: Mutex::new(Arc::new(Planned::of(binding, &settings)?)),
            max_staleness: settings.values.max_staleness,
            is_shared: !binding.reads_settings(),
            fills: Semaphore::new(FILLS_FOR_A_SHAPE),
            binding: Default::default(),
            bytes,
            _lease: budget.charge(bytes)?,
            source,
            settings,
            identity,
            zone,
        })
    }

    /// The same, for one of the sessions that have shared it.
    pub fn for_one(&self, mut settings: VisibleSettings, budget: &Budget) -> Result<Shape> {
        settings.statement_time = None;
        Ok(Shape {
            source: self.source.clone(),
            settings,
            identity: self.identity,
            zone: self.zone.clone(),
            max_staleness: self.max_staleness,
            is_shared: false,
            planned: Mutex::new(self.planned.lock().clone()),
            binding: Default::default(),
            fills: Semaphore::new(FILLS_FOR_A_SHAPE),
            bytes: self.bytes,
            _lease: budget.charge(self.bytes)?,
        })
    }

    pub fn text(&self) -> &str {
        self.source.parsed.text()
    }

    /// Whether a session may use it for a `source` with the same text.
    pub fn suits(&self, source: &Source, settings: &Values, identity: Identity) -> bool {
        let own = &self.settings.values;
        self.is_shared
            && self.identity == identity
            && self.source.declared == source.declared
            && (&own.zone, &own.path) == (&settings.zone, &settings.path)
            && own.has_iso_intervals == settings.has_iso_intervals
            && own.max_staleness == settings.max_staleness
    }

    /// The followed tables of its last plan.
    pub fn followed(&self) -> Option<Arc<FollowedTables>> {
        self.planned.lock().followed.clone()
    }

    /// Its plan at `step`, if its role may still run it. A plan that [continues](Planned::continues) the last keeps
    /// that one's number.
    pub async fn at(&self, step: &Step) -> Result<Arc<Planned>> {
        let _binding = self.binding.lock().await;
        let (last, catalog) = (self.planned.lock().clone(), &step.state.catalog);
        self.identity.check(catalog)?;
        if Arc::ptr_eq(last.query.program.catalog(), catalog) {
            return Ok(last);
        }
        let (binding, names) = blocking::if_long(|| self.bind(step, &last)).await?;
        binding.needs.check(binding.path().role, catalog)?;
        if self.is_shared && binding.reads_settings() {
            return Err(no_longer_shared());
        }
        let mut next = Planned { names, ..Planned::of(&Arc::new(binding), &self.settings)? };
        next.number = last.number + u32::from(!next.continues(&last));
        let next = Arc::new(next);
        *self.planned.lock() = next.clone();
        Ok(next)
    }

    /// Binds it as a plain read would be, or else by the names that it had `last`. Gives those that have served.
    fn bind(&self, step: &Step, last: &Planned) -> Result<(Binding, Arc<Catalog>)> {
        let catalog = &step.state.catalog;
        let by = |names: Arc<Catalog>| -> Result<_> {
            let binding = self.source.bind_by_names(
                &names,
                catalog.clone(),
                step.position,
                &self.settings,
            )?;
            Ok((binding, names))
        };
        by(catalog.clone()).or_else(|error| {
            let earlier = (&*last.names, &**last.query.program.catalog());
            let names =
                with_former_names(catalog, earlier, (self.text(), self.settings.path().role))?;
            by(Arc::new(names)).map_err(|_| error)
        })
    }

    /// The keys that were lifted out of `text`, as `planned` takes them.
    pub fn keys(&self, text: &str, planned: &Planned) -> Result<Vec<Value>> {
        let literals = literals::lift(text).unwrap_or_default().literals;
        let typed = planned.params.iter().zip(literals);
        typed.map(|(ty, literal)| Value::parse_text_in(ty, literal, &self.zone)).collect()
    }
}

/// Ends the topics of a shared shape that has come to read a setting. No client is sent this.
pub fn no_longer_shared() -> Error {
    Error::unsupported("sharing a watch that reads a setting")
}
