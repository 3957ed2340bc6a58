//! `SELECT` of a function that acts on the cluster or on a session, such as `setval` or `pg_sleep`.
//!
//! An expression can neither wait nor reach the session. So a query computes the arguments, and the
//! session makes the call, once for each of its rows.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use tokio::time::sleep;
use weir_cluster::Command;
use weir_plan::{ObjectId, Privilege, Role};
use weir_sql::{Effect, Environment, Statement};
use weir_txn::outcome::{Outcome, Rows, after_effect};
use weir_txn::statement::Prepared;
use weir_types::{Error, Result, Row, SequenceId, SqlState, Value};

use super::{Company, Session};

/// About what the dearest call costs.
const CALL_FUEL: u64 = 4096;
/// A year, which is as good as for ever and fits any clock.
const MAX_SLEEP_S: f64 = 365.0 * 86_400.0;

impl Session {
    pub(super) async fn perform(
        &mut self,
        statement: &Prepared,
        params: &[Value],
    ) -> Result<Outcome> {
        let binding = statement.last_binding();
        let Statement::Perform { effect, calls: count, arity, ref arguments, ref columns } =
            binding.statement
        else {
            unreachable!("a statement keeps its kind")
        };
        let is_write = matches!(effect, Effect::SetValue);
        if effect.is_deferred() {
            self.open_implicit();
        }
        // A watch's first answer has all that was acknowledged before it was asked for.
        if effect == Effect::Watch {
            self.floor = self.floor.max(self.guard.run(self.worker.latest()).await?.position);
        }
        let query = self.bind_part(arguments, statement).await?;
        // This is bound to today's schema, and from here on cannot change its columns without failing.
        let found = query.columns().expect("it is a query");
        let (width, others) = (found.len(), found.len() - count * arity);
        if found[..others] != columns[..columns.len() - count] {
            return Err(Prepared::outdated());
        }
        // The arguments of a write must be as fresh as a locking read.
        let mut rows = self.query(&query, params, is_write, Company::Alone).await?;
        // All are computed and have their memory first, so that neither can fail after a call has taken effect.
        let (mut lease, mut calls) = (self.lease(), Vec::<Row>::new());
        while let Some(call) = self.next_row(&mut rows, width).await? {
            lease.hold(std::slice::from_ref(calls.push_mut(call)))?;
        }
        if is_write {
            self.confirm_freshness().await?;
        }
        // Each call's result takes the place of its arguments.
        for (nth, call) in calls.iter_mut().enumerate() {
            let mut row = call[..others].to_vec();
            for arguments in call[others..].chunks(arity) {
                let result = self.call(effect, arguments).await;
                super::pace(CALL_FUEL).await;
                let has_written = is_write && (nth > 0 || row.len() > others);
                row.push(result.map_err(|it| if has_written { after_effect(it) } else { it })?);
            }
            *call = row.into();
        }
        Ok(Outcome::Rows(Rows::selected(calls)))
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
                // A local value lasts for the statement at least.
                if flag {
                    self.open_implicit();
                }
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
        let may_set =
            |role: &Arc<Role>| catalog.allows(role, ObjectId::Sequence(id), Privilege::Update);
        if !catalog.roles().get(self.role()).is_some_and(may_set) {
            let message = format!("permission denied for sequence {}", sequence.name);
            return Err(Error::new(SqlState::INSUFFICIENT_PRIVILEGE, message));
        }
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
