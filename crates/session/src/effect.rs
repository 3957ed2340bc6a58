//! `SELECT` of a function that acts on the cluster or on a session, such as `setval` or `pg_sleep`.
//!
//! An expression can neither wait nor reach the session. So a query computes the arguments, and the
//! session makes the call, once for each of its rows.

mod reliance;

use std::time::Duration;

use futures::FutureExt;
use tokio::time::sleep;
use weir_cluster::Command;
use weir_plan::{ObjectId, Privilege};
use weir_sql::{Effect, Environment, Needs, Parsed, Statement};
use weir_txn::outcome::{Outcome, Rows, after_effect};
use weir_txn::statement::Prepared;
use weir_types::{Error, Lease, Result, Row, SequenceId, SqlState, Value};

use self::reliance::Shape;
use super::{Company, Session};
use crate::configure::VisibleSettings;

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
        // The calls of a bare select list each have a query of their own, and so see what those before them have done.
        let is_seen = matches!(effect, Effect::SetConfig | Effect::SetValue) && count > 1;
        let list =
            arguments.as_select_list().filter(|_| is_seen && !binding.needs.names_a_relation());
        let (first, later) = match list {
            Some((items, part)) => {
                let second = items - (count - 1) * arity;
                (
                    part(0..second),
                    Vec::from_iter((second..items).step_by(arity).map(|at| part(at..at + arity))),
                )
            }
            None => (arguments.clone(), Vec::new()),
        };
        let (query, together) = (self.bind_part(&first, statement).await?, count - later.len());
        self.make_ready_for(&query).await?;
        // This is bound to today's schema, and from here on cannot change its columns without failing.
        let found = query.columns().expect("it is a query");
        let others = found.len() - together * arity - usize::from(has_offset);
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
        let subjects =
            calls.iter().flat_map(|call| call[others..].iter().step_by(arity).take(together));
        let shape = Shape { rows: calls.len(), together, has_later: !later.is_empty() };
        let ran = self.whole_binding(&query).await?;
        let mut reliance =
            self.reliance(effect, (&query, &ran), &Vec::from_iter(subjects), shape)?;
        let before = self.visible_settings();
        // Each call's result takes the place of its arguments.
        for (nth, call) in calls.iter_mut().enumerate() {
            let mut row = call[..others].to_vec();
            for at in 0..count {
                let result = match at.checked_sub(together) {
                    None => self.call(effect, &call[others + at * arity..][..arity]).await,
                    Some(at) => {
                        Box::pin(self.call_with(effect, (&later[at], statement), &before, params))
                            .await
                    }
                };
                super::pace(CALL_FUEL).await;
                let has_written = is_write && (nth > 0 || row.len() > others);
                row.push(result.map_err(|it| if has_written { after_effect(it) } else { it })?);
                if let Some(reliance) =
                    reliance.as_mut().filter(|_| shape.has_arguments_after(nth, at))
                {
                    reliance.check(&self.visible_settings(), &query)?;
                }
            }
            *call = row.into();
        }
        Ok(Outcome::Rows(Rows::selected(calls.split_off(skipped.min(calls.len())))))
    }

    /// Does for the `query` of some calls' arguments what comes before a statement.
    async fn make_ready_for(&mut self, query: &Prepared) -> Result<()> {
        if self.has_shortcuts() {
            self.leave_shortcuts(query).await?;
        }
        // The locks that it takes must outlast the calls.
        let effects = query.last_binding().effects;
        if effects.calls_locks || effects.locks_rows {
            self.promote_batch();
            self.open_implicit();
        }
        self.note_draws(effects);
        Ok(())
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

    /// Makes one call, with the `arguments` that a part of `statement` gives now.
    async fn call_with(
        &mut self,
        effect: Effect,
        part: (&Parsed, &Prepared),
        before: &VisibleSettings,
        params: &[Value],
    ) -> Result<Value> {
        let query = self.bind_later_call(part, before).await?;
        let (rows, _lease) = self.all_rows(&query, params, false).await?;
        match &rows[..] {
            [only] => self.call(effect, only).await,
            _ => Err(Error::unsupported(
                "a set-returning function in any but the first of several such calls",
            )),
        }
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
            (Effect::ResetStatements, &Value::Int(role), &Value::Int(database))
                if let Value::Int(id) = call[2] =>
            {
                let (worker, which) =
                    (&self.worker, weir_txn::queries::Reset { role, database, id });
                self.guard.run(worker.system_tables().reset_statements(worker, which)).await?;
                Value::text("")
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
        let used = [(ObjectId::Sequence(id), weir_plan::LockMode::AccessShare)];
        self.lock_sequences(&used.into_iter().collect()).await?;
        // Its bounds may have changed since the snapshot, or during that wait.
        let is_own = self.snapshot_catalog().is_some_and(|it| it.sequence(id) != Some(sequence));
        let head = self.worker.stream().head().state.catalog.clone();
        let latest = head.sequence(id).filter(|_| !is_own).unwrap_or(sequence);
        let state = latest.state_at(value, is_called)?;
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
