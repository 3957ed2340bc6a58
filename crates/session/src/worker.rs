//! What the sessions of one worker share.

use std::ops::Deref;
use std::sync::Arc;

use weir_jobs::Migrations;
use weir_txn::Gateway;

use crate::Recalled;

/// A node that serves SQL. Clones share everything.
#[derive(Clone)]
pub struct Worker(Arc<Parts>);

struct Parts {
    gateway: Gateway,
    migrations: Migrations,
    recalled: Recalled,
}

impl Worker {
    /// A worker whose sessions commit through `gateway`, and change the schema through `migrations`.
    pub fn new(gateway: Gateway, migrations: Migrations) -> Worker {
        Worker(Arc::new(Parts { gateway, migrations, recalled: Recalled::default() }))
    }

    pub(crate) fn migrations(&self) -> &Migrations {
        &self.0.migrations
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
