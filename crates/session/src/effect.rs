//! `SELECT` of a function that acts on the cluster or on a session, such as `setval` or `pg_sleep`.
//!
//! An expression can neither wait nor reach the session. So a query computes the arguments, and the
//! session makes the call, once for each of its rows.

use std::cell::RefCell;
use std::time::Duration;

use futures::FutureExt;
use tokio::time::sleep;
use weir_cluster::Command;
use weir_expr::Expr;
use weir_plan::{ObjectId, Plan, Privilege, Query, SearchPath};
use weir_sql::{Effect, Environment, Needs, Statement};
use weir_txn::outcome::{Outcome, Rows, after_effect};
use weir_txn::statement::{Prepared, query_of};
use weir_types::{Error, Lease, Result, Row, SequenceId, SqlState, Value};

use super::{Company, Session};
use crate::configure::VisibleSettings;

/// About what the dearest call costs.
const CALL_FUEL: u64 = 4096;
/// A year, which is as good as for ever and fits any clock.
const MAX_SLEEP_S: f64 = 365.0 * 86_400.0;

/// What a query of arguments has read of the settings. In PostgreSQL, each call of `set_config` sees those before it.
enum Reliance {
    /// It has one row, and can be run again before each call.
    Repeatable,
    /// It has read these, which only its last call may change.
    On(Vec<String>),
}

impl Reliance {
    fn is_on(&self, name: &Value) -> bool {
        let is_same = |read: &String| name.as_str().is_some_and(|it| it.eq_ignore_ascii_case(read));
        matches!(self, Reliance::On(names) if names.iter().any(is_same))
    }
}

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

fn reads_own_setting() -> Error {
    Error::unsupported("reading a setting that an earlier set_config of this query changes")
        .with_hint("Use a statement for each call.")
}

impl Session {
    pub(super) async fn perform(
        &mut self,
        statement: &Prepared,
        params: &[Value],
    ) -> Result<Outcome> {
        let binding = statement.last_binding();
        let Statement::Perform {
            effect,
            calls: count,
            arity,
            has_offset,
            ref arguments,
            ref columns,
        } = binding.statement
        else {
            unreachable!("a statement keeps its kind")
        };
        let is_write = matches!(effect, Effect::SetValue);
        // A local setting lasts for the statement at least, and an error undoes any setting.
        if effect.is_deferred() || effect == Effect::SetConfig {
            self.open_implicit();
        }
        // A watch's first answer has all that was acknowledged before it was asked for.
        if effect == Effect::Watch {
            self.floor = self.floor.max(self.guard.run(self.worker.latest()).await?.position);
        }
        let query = self.bind_part(arguments, statement).await?;
        // This is bound to today's schema, and from here on cannot change its columns without failing.
        let found = query.columns().expect("it is a query");
        let others = found.len() - count * arity - usize::from(has_offset);
        if found[..others] != columns[..columns.len() - count] {
            return Err(Prepared::outdated());
        }
        // All are computed and have their memory first, so that neither can fail after a call has taken effect.
        let (mut calls, _lease) = self.all_rows(&query, params, is_write).await?;
        if is_write {
            self.confirm_freshness().await?;
        }
        let skipped = match calls.first().and_then(|call| call.last()) {
            Some(&Value::Int(offset)) if has_offset => offset as usize,
            _ => 0,
        };
        let (mut left, reliance) =
            (calls.len() * count, self.reliance(effect, &query, calls.len())?);
        // Each call's result takes the place of its arguments.
        for (nth, call) in calls.iter_mut().enumerate() {
            let mut row = call[..others].to_vec();
            for first in (others..).step_by(arity).take(count) {
                if first > others && matches!(reliance, Reliance::Repeatable) {
                    let (mut again, _lease) = self.all_rows(&query, params, false).await?;
                    *call =
                        again.pop().filter(|_| again.is_empty()).ok_or_else(reads_own_setting)?;
                }
                left -= 1;
                if left > 0 && reliance.is_on(&call[first]) {
                    return Err(reads_own_setting());
                }
                let result = self.call(effect, &call[first..][..arity]).await;
                super::pace(CALL_FUEL).await;
                let has_written = is_write && (nth > 0 || row.len() > others);
                row.push(result.map_err(|it| if has_written { after_effect(it) } else { it })?);
            }
            *call = row.into();
        }
        Ok(Outcome::Rows(Rows::selected(calls.split_off(skipped.min(calls.len())))))
    }

    /// The rows of `query`, and their memory. Those for a write must be as fresh as a `locking` read.
    async fn all_rows(
        &mut self,
        query: &Prepared,
        params: &[Value],
        locking: bool,
    ) -> Result<(Vec<Row>, Lease)> {
        let mut rows = self.query(query, params, locking, Company::Alone).await?;
        let (mut all, mut lease) = (Vec::new(), self.lease());
        while let Some(row) =
            self.next_row(&mut rows, query.columns().map_or(0, <[_]>::len)).await?
        {
            lease.hold(std::slice::from_ref(all.push_mut(row)))?;
        }
        Ok((all, lease))
    }

    /// How `query`, which has given so many `rows` of arguments, relies on what their calls may change.
    fn reliance(&self, effect: Effect, query: &Prepared, rows: usize) -> Result<Reliance> {
        let binding = query.last_binding();
        if effect != Effect::SetConfig || !binding.reads_settings() {
            return Ok(Reliance::On(Vec::new()));
        }
        let is_stable =
            |query: &Query| !query.plan.operators().flat_map(Plan::exprs).any(Expr::is_volatile);
        if rows == 1
            && !binding.needs.names_a_relation()
            && query_of(&binding.statement).is_some_and(is_stable)
        {
            return Ok(Reliance::Repeatable);
        }
        let recorder = Recorder { settings: self.visible_settings(), names: RefCell::default() };
        weir_sql::bind(&query.source.parsed, &binding.catalog, query.params(), &recorder)?;
        Ok(Reliance::On(recorder.names.into_inner()))
    }

    async fn call(&mut self, effect: Effect, call: &[Value]) -> Result<Value> {
        let flag = call.get(2).is_none_or(Value::is_true);
        Ok(match (effect, &call[0], call.get(1).unwrap_or(&Value::Null)) {
            (Effect::Sleep, &Value::Float(seconds), _) => {
                let pause = Duration::try_from_secs_f64(seconds.clamp(0.0, MAX_SLEEP_S));
                self.guard.run(sleep(pause.unwrap_or_default()).map(Ok)).await?;
                Value::text("")
            }
            (Effect::CancelBackend, &Value::Int(pid), _) => self.signal(pid, None).await?.into(),
            (Effect::TerminateBackend, &Value::Int(pid), wait) if !call.contains(&Value::Null) => {
                let wait_ms = if let Value::Int(ms) = *wait { ms } else { 0 };
                self.signal(pid, Some(wait_ms)).await?.into()
            }
            (Effect::Notify, channel, payload) => {
                self.notify(channel.as_str(), payload.as_str().unwrap_or_default())?;
                Value::text("")
            }
            (Effect::Watch, Value::Text(channel), Value::Text(query)) => {
                self.guard.check()?;
                Box::pin(self.watch(channel, query)).await?.into()
            }
            (Effect::Unwatch, &Value::Int(id), _) => self.unwatch(id)?.into(),
            (Effect::SetConfig, Value::Text(name), value) => {
                let name = name.to_ascii_lowercase();
                self.set(&name, value.as_str(), flag)?;
                self.visible_settings().setting(&name).into()
            }
            (Effect::SetValue, &Value::Int(oid), &Value::Int(value))
                if !call.contains(&Value::Null) =>
            {
                self.set_value(SequenceId(oid as u32), value, flag).await?;
                value.into()
            }
            _ => Value::Null,
        })
    }

    /// As in PostgreSQL, no rollback undoes it.
    async fn set_value(&mut self, id: SequenceId, value: i64, is_called: bool) -> Result<()> {
        self.check_writable("setval()")?;
        let catalog = self.catalog();
        let Some(sequence) = catalog.sequence(id) else {
            return Err(Error::new(
                SqlState::WRONG_OBJECT_TYPE,
                "the argument of setval is not a sequence",
            ));
        };
        self.authorize(&Needs::only(vec![(ObjectId::Sequence(id), Privilege::Update)]), &catalog)?;
        let state = sequence.state_at(value, is_called)?;
        if !self.executor().is_some_and(|transaction| transaction.restart_private(sequence, state))
        {
            let restart = self.command(Command::Restart { sequence: id, state }).await?;
            self.worker.restart_sequence(restart).await?;
        }
        if is_called {
            self.last_values.set(id, value);
        }
        Ok(())
    }
}
