//! Runs the appliers on the worker that the cluster's state gives them to.
//!
//! None is handed over. When the state names another worker, one stops and the other starts from what the log says.

use std::collections::BTreeMap;
use std::sync::Arc;

use tokio::sync::mpsc;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep};
use weir_cluster::{ConnectionString, Subscription, SubscriptionCommand};
use weir_log::Step;
use weir_net::Address;
use weir_plan::SubscriptionId;
use weir_types::{Error, Result, SqlState};

use crate::follow::SlotFailures;
use crate::limits::{DRIVER_INTERVAL, MAX_WAITERS, RESTART_PAUSE};
use crate::status::Metrics;
use crate::term::{self, Term, superseded};
use crate::{Upstreams, Waiter, cutover, follow};

/// The worker that applies every subscription.
pub fn applier_at(step: &Step) -> Option<&Address> {
    let placement = &step.state.placement;
    Some(placement.address(*placement.up_workers().iter().min()?))
}

/// What a subscription's task was started for. It is replaced once that changes, since it may be waiting for a server that hangs.
#[derive(PartialEq)]
struct Job {
    is_ending: bool,
    connection: ConnectionString,
}

impl Job {
    fn of(subscription: &Subscription) -> Job {
        Job {
            is_ending: subscription.is_ending,
            connection: subscription.definition.connection.clone(),
        }
    }
}

impl Upstreams {
    pub(crate) fn applies_at(&self, step: &Step) -> bool {
        applier_at(step) == Some(self.0.gateway.endpoint().address())
    }

    /// It goes by a timer, and not by entries, so that a cluster with no subscription pays nothing for each commit.
    pub(crate) async fn drive(self) {
        let mut running = BTreeMap::<SubscriptionId, (Job, JoinHandle<()>)>::new();
        let metrics = Metrics::new(self.0.gateway.host());
        loop {
            sleep(DRIVER_INTERVAL).await;
            let head = self.0.gateway.stream().head();
            metrics.observe(&head);
            // An applier finds rows by indexes, which release 0.2 may have left wrong.
            let may_apply = self.applies_at(&head) && head.state.is_verified();
            let own = head.state.subscriptions.iter().filter(|_| may_apply);
            let jobs = BTreeMap::from_iter(own.map(|(id, it)| (id, Job::of(it))));
            for (id, (_, task)) in running.extract_if(.., |id, (job, _)| jobs.get(id) != Some(job))
            {
                self.0.appliers.lock().remove(&id);
                task.abort();
            }
            for (id, job) in jobs {
                running.entry(id).or_insert_with(|| {
                    let (sender, waiters) = mpsc::channel(MAX_WAITERS);
                    self.0.appliers.lock().insert(id, sender);
                    let task = Box::pin(self.clone().persist(id, job.is_ending, waiters));
                    (job, tokio::spawn(self.0.gateway.blocking_pool().movable(None, task)))
                });
            }
        }
    }

    /// Begins one term after another, until the subscription has ended or is no longer this worker's.
    async fn persist(
        self,
        id: SubscriptionId,
        is_ending: bool,
        mut waiters: mpsc::Receiver<Waiter>,
    ) {
        let (mut pause, mut failures) = (RESTART_PAUSE.0, SlotFailures::default());
        loop {
            let began = Instant::now();
            let outcome = if is_ending {
                async {
                    self.update_marks(id).await?;
                    cutover::run(&self, id).await
                }
                .await
            } else {
                self.follow(id, &mut waiters, &mut failures).await
            };
            let Err(error) = outcome else { return };
            if error.code != SqlState::SERIALIZATION_FAILURE {
                // What an earlier release has followed does not go unmarked for as long as the upstream is away.
                let _ = self.update_marks(id).await;
            }
            self.report(id, error).await;
            pause = if began.elapsed() > RESTART_PAUSE.1 {
                RESTART_PAUSE.0
            } else {
                (2 * pause).min(RESTART_PAUSE.1)
            };
            sleep(pause).await;
        }
    }

    async fn follow(
        &self,
        id: SubscriptionId,
        waiters: &mut mpsc::Receiver<Waiter>,
        failures: &mut SlotFailures,
    ) -> Result<()> {
        let subscription_at =
            |step: &Step| step.state.subscriptions.get(id).cloned().ok_or_else(superseded);
        // No term is claimed while the upstream is away.
        let known = subscription_at(&self.0.gateway.stream().head())?;
        let primary = Term::join(self, id, &known).server()?.best_primary(&self.0.gateway).await?;
        let (mut term, step) = Term::claim(self, id, false).await?;
        let (subscription, history) = (subscription_at(&step)?, primary.history);
        if (&subscription.definition.connection, &subscription.slot)
            != (&known.definition.connection, &known.slot)
        {
            return Err(superseded());
        }
        term.choice = Arc::new(primary.into());
        let Err(error) = follow::follow(&term, &subscription, history, (waiters, failures)).await;
        Err(error)
    }

    /// Has `weir_subscriptions` show a failure, unless it does already, or the failure is only a lost race.
    async fn report(&self, id: SubscriptionId, error: Error) {
        let state = self.0.gateway.stream().head().state.clone();
        let Some(subscription) = state.subscriptions.get(id) else { return };
        let is_known =
            subscription.is_failing && subscription.last_error.as_deref() == Some(&error);
        if !is_known && error.code != SqlState::SERIALIZATION_FAILURE {
            tracing::warn!(subscription = subscription.definition.name, %error, "a subscription will be tried again");
            let _ = term::submit(&self.0.gateway, id, SubscriptionCommand::Fail(error)).await;
        }
    }
}
