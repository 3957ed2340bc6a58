//! What the sessions of one worker share.

use std::ops::Deref;
use std::sync::Arc;

use weir_jobs::Migrations;
use weir_txn::Gateway;
use weir_upstream::Upstreams;

use crate::Recalled;

/// A node that serves SQL. Clones share everything.
#[derive(Clone)]
pub struct Worker(Arc<Parts>);

struct Parts {
    gateway: Gateway,
    migrations: Migrations,
    upstreams: Upstreams,
    recalled: Recalled,
}

impl Worker {
    /// A worker whose sessions commit through `gateway`, change the schema through `migrations`, and subscribe through `upstreams`.
    pub fn new(gateway: Gateway, migrations: Migrations, upstreams: Upstreams) -> Worker {
        Worker(Arc::new(Parts { gateway, migrations, upstreams, recalled: Recalled::default() }))
    }

    pub(crate) fn migrations(&self) -> &Migrations {
        &self.0.migrations
    }

    pub(crate) fn upstreams(&self) -> &Upstreams {
        &self.0.upstreams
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
