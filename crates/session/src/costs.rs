//! Tells the worker what a session's statements cost, and tells a client who asks by `EXPLAIN ANALYZE`.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;
use weir_sql::{Parsed, Statement};
use weir_txn::queries::SLOW_STATEMENT;
use weir_txn::statement::{Binding, LastBinding, Prepared, Source};
use weir_types::{Result, Type, Value};

use crate::{Company, Input, Outcome, Session};

impl Session {
    /// The time, if the next statement is to be a sample. Other hits have no time to read the clock.
    #[inline]
    pub(super) fn start_of_sample(&self) -> Option<Instant> {
        (self.statement_sampler.is_due() || self.known_threshold.times_hits()).then(Instant::now)
    }

    /// Notes a read that was answered at once, or by a fill that was started ahead of its turn.
    #[inline]
    pub(super) fn note_hit(
        &mut self,
        statement: &Prepared,
        binding: &Binding,
        began: Option<Instant>,
    ) {
        let own = began.map_or(Duration::ZERO, |began| began.elapsed());
        let (queries, waited) = (self.worker.queries(), own + std::mem::take(&mut self.waited));
        let calls = calls_for(self.statement_sampler.weigh(&queries.pace), waited);
        if calls > 0 {
            queries.note((&statement.source, binding), calls, waited, true);
        }
        if began.is_some() || self.known_threshold.may_be_reached(waited, &binding.catalog) {
            self.log_if_slow(&statement.source, waited, None);
        }
    }

    /// Notes a read that was shed or stopped without having come to [`execute`](Self::execute).
    pub fn note_failed_read(&mut self, statement: &Prepared) {
        self.note_run(statement, Instant::now(), None);
    }

    /// Notes a statement that `began` then. The rows of its `outcome` may be yet to be computed.
    pub(super) fn note_run(
        &mut self,
        statement: &Prepared,
        began: Instant,
        mut outcome: Option<&mut Outcome>,
    ) {
        let time = began.elapsed() + self.waited;
        // An `EXECUTE` is noted as what it runs.
        if statement.executes().is_some() {
            return;
        }
        self.log_if_slow(&statement.source, time, outcome.as_deref_mut());
        let LastBinding::Whole(binding) = statement.last_binding() else { return };
        let weight = self.statement_sampler.weigh(&self.worker.queries().pace);
        self.waited = Duration::ZERO;
        let rows = match outcome {
            Some(Outcome::Rows(rows)) => Some(rows),
            _ => None,
        };
        let is_cached = rows.as_ref().is_some_and(|rows| rows.is_cached());
        match rows.filter(|_| !is_cached && matches!(binding.statement, Statement::Query { .. })) {
            Some(rows) => {
                let (worker, source) = (self.worker.clone(), statement.source.clone());
                rows.when_done(move |more| match calls_for(weight, time + more) {
                    0 => {}
                    calls => worker.queries().note((&source, &binding), calls, time + more, false),
                });
            }
            None if let calls @ 1.. = calls_for(weight, time) => {
                self.worker.queries().note((&statement.source, &binding), calls, time, is_cached);
            }
            None => {}
        }
    }

    /// Runs `query` as a client would, drops its rows, and says in a few lines how that went.
    pub(super) async fn analyze(
        &mut self,
        query: &Parsed,
        types: &[Type],
        params: &[Value],
    ) -> Result<String> {
        let began = Instant::now();
        let statement = self.bind(&Source::new(query.clone(), types.to_vec())).await?;
        let (planning, input) = (began.elapsed(), Input::Params(params.into()));
        let Outcome::Rows(mut rows) =
            Box::pin(self.run(&statement, &input, Company::Alone)).await?
        else {
            unreachable!("a query has rows")
        };
        let (is_cached, mut count) = (rows.is_cached(), 0);
        loop {
            while rows.next_row().is_some() {
                count += 1;
            }
            if rows.is_finished() {
                break;
            }
            self.fetch(&mut rows).await?;
        }
        let (execution, binding) = (began.elapsed() - planning, statement.last_binding());
        let forms =
            binding.whole().into_iter().flat_map(|it| [it].into_iter().chain(&it.without_ties));
        let reads = forms
            .filter_map(|form: &Arc<Binding>| form.view_read.as_ref().or(form.timed_read.as_ref()));
        let how = match reads.map(|read| read.take_fills()).max() {
            _ if !is_cached => "computed from a snapshot".to_owned(),
            Some((1.., read)) => format!("a miss, which read {read} rows"),
            _ => "a hit".to_owned(),
        };
        let [planning, execution] = [planning, execution].map(|time| time.as_secs_f64() * 1e3);
        Ok(format!(
            "Actual rows: {count}, {how}\nPlanning Time: {planning:.3} ms\nExecution Time: {execution:.3} ms\n"
        ))
    }
}

/// How many calls a run stands for, if as a sample it would have this `weight`. Each slow one stands for itself.
fn calls_for(weight: u32, time: Duration) -> u32 {
    if time >= SLOW_STATEMENT { 1 } else { weight }
}
