//! What the sessions of one worker share.

use std::ops::Deref;
use std::sync::Arc;

use weir_jobs::Migrations;
use weir_txn::Gateway;
use weir_upstream::Upstreams;

use crate::Recalled;
use crate::listen::{Channels, Topics};
use crate::past::Moments;
use crate::temporary::Claims;

/// A node that serves SQL. Clones share everything.
#[derive(Clone)]
pub struct Worker(Arc<Parts>);

struct Parts {
    gateway: Gateway,
    migrations: Migrations,
    upstreams: Upstreams,
    recalled: Recalled,
    channels: Arc<Channels>,
    topics: Arc<Topics>,
    claims: Arc<Claims>,
    moments: Arc<Moments>,
}

impl Worker {
    /// A worker whose sessions commit through `gateway`, change the schema through `migrations`, and subscribe through `upstreams`.
    pub fn new(gateway: Gateway, migrations: Migrations, upstreams: Upstreams) -> Worker {
        let topics = Arc::new(Topics::new(gateway.clone(), upstreams.clone()));
        let claims = Claims::start(&gateway, &migrations);
        let (recalled, channels) = Default::default();
        Worker(Arc::new(Parts {
            moments: Moments::start(&gateway),
            gateway,
            migrations,
            upstreams,
            recalled,
            channels,
            topics,
            claims,
        }))
    }

    pub(crate) fn migrations(&self) -> &Migrations {
        &self.0.migrations
    }

    pub(crate) fn upstreams(&self) -> &Upstreams {
        &self.0.upstreams
    }

    pub(crate) fn channels(&self) -> &Arc<Channels> {
        &self.0.channels
    }

    pub(crate) fn topics(&self) -> &Arc<Topics> {
        &self.0.topics
    }

    pub(crate) fn claims(&self) -> &Arc<Claims> {
        &self.0.claims
    }

    pub(crate) fn moments(&self) -> &Moments {
        &self.0.moments
    }

    pub(crate) fn recalled(&self) -> &Recalled {
        &self.0.recalled
    }
}

impl Deref for Worker {
    type Target = Gateway;

    fn deref(&self) -> &Gateway {
        &self.0.gateway
    }
}
