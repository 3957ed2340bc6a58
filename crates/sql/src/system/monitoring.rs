//! The tables that tell what the cluster is doing, and who may see what of them.
//!
//! Everyone may list sessions, statements and sizes, but sees the details only of the roles that it is a member of. A member of
//! `pg_monitor` sees all of those, and Weir's own tables too, less whatever could quote a row that it may not read.

use weir_expr::Expr;
use weir_plan::{ObjectId, Plan, Privilege, View};

use super::{Declaration, Source, SystemTable};
use crate::viewpoint::Viewpoint;

const ACTIVITY: &str = "pg_stat_activity";
const STATEMENTS: &str = "pg_stat_statements";
/// The columns of sessions that are shown to all.
const PUBLIC: [&str; 6] = ["datid", "datname", "pid", "usesysid", "usename", "application_name"];

#[rustfmt::skip]
pub(super) static TABLES: &[Declaration] = &[
    Declaration(12226, ACTIVITY, "datid:oid datname:name pid:int4 leader_pid:int4=NULL usesysid:oid usename:name
        application_name:text client_addr:inet client_hostname:text=NULL client_port:int4 backend_start:timestamptz
        xact_start:timestamptz query_start:timestamptz state_change:timestamptz wait_event_type:text wait_event:text state:text
        backend_xid:oid=NULL backend_xmin:oid=NULL query_id:int8=NULL query:text backend_type:text", Source::Worker),
    Declaration(12540, STATEMENTS, "userid:oid dbid:oid toplevel:bool=t queryid:int8 query:text plans:int8=0
        total_plan_time:float8=0 min_plan_time:float8=0 max_plan_time:float8=0 mean_plan_time:float8=0 stddev_plan_time:float8=0
        calls:int8 total_exec_time:float8 min_exec_time:float8 max_exec_time:float8 mean_exec_time:float8
        stddev_exec_time:float8=NULL rows:int8=NULL shared_blks_hit:int8=0 shared_blks_read:int8=0 shared_blks_dirtied:int8=0
        shared_blks_written:int8=0 local_blks_hit:int8=0 local_blks_read:int8=0 local_blks_dirtied:int8=0
        local_blks_written:int8=0 temp_blks_read:int8=0 temp_blks_written:int8=0 blk_read_time:float8=0 blk_write_time:float8=0
        temp_blk_read_time:float8=0 temp_blk_write_time:float8=0 wal_records:int8=NULL wal_fpi:int8=NULL wal_bytes:numeric=NULL",
        Source::Worker),
    Declaration(12541, "weir_sizes", "oid:oid is_database:bool table_bytes:int8 index_bytes:int8", Source::Worker),
];

impl SystemTable {
    /// Whether it tells of the running cluster, and is closed to a plain role. The map of replicas is for applications,
    /// and gives away no address.
    pub(crate) fn is_for_operators(&self) -> bool {
        matches!(self.source, Source::Worker)
            && !matches!(
                self.name,
                "weir_homes" | "weir_sizes" | "pg_locks" | ACTIVITY | STATEMENTS
            )
    }

    /// Whether a monitor may read it all the same. A backup has every role's password.
    pub(crate) fn is_for_monitors(&self) -> bool {
        self.is_for_operators() && self.name != "weir_backup"
    }

    /// Its `rows`, without what the session may not know of them.
    pub(crate) fn seen_from(&self, at: &Viewpoint, rows: Plan) -> Plan {
        if !matches!(self.source, Source::Worker) || at.is_superuser() {
            return rows;
        }
        let (roles, viewer) = (at.catalog.roles(), at.catalog.roles().get(at.path.role));
        let column = |name| Expr::Column(self.place_of(name));
        let is_among = |name, oids: Vec<u32>| {
            let oids = Expr::literal(Vec::from_iter(oids.into_iter().map(weir_types::Value::from)));
            Expr::Any(weir_expr::Comparison::Eq, column(name).into(), oids.into())
        };
        let is_own = |name| {
            let groups = viewer.into_iter().flat_map(|role| roles.memberships(role));
            is_among(name, groups.map(|it| it.id.0).collect())
        };
        let is_monitor = viewer.is_some_and(|role| roles.monitors(role));
        let denial = || Expr::literal("<insufficient privilege>");
        let shown = |name: &'static str| {
            let (test, otherwise) = match (self.name, name) {
                (ACTIVITY | STATEMENTS, _) if is_monitor => return column(name),
                (ACTIVITY, "query") => (is_own("usesysid"), denial()),
                (ACTIVITY, _) if !PUBLIC.contains(&name) => (is_own("usesysid"), Expr::NULL),
                (STATEMENTS, "query") => (is_own("userid"), denial()),
                (STATEMENTS, "queryid") => (is_own("userid"), Expr::NULL),
                ("weir_hot_keys", "value") => {
                    let views = at.catalog.views().filter(|it| may_read(it, at)).map(|it| it.id);
                    (is_among(".view", views.map(|id| id.0).collect()), denial())
                }
                // The errors of a subscription may quote the upstream's rows.
                ("weir_subscriptions", "last_error") | ("weir_subscription_tables", "error") => {
                    (column(name).is_null(), denial())
                }
                ("weir_health", "problems") => return column(".plain_problems"),
                _ => return column(name),
            };
            Expr::when(test, column(name), otherwise)
        };
        rows.project(self.columns.iter().map(|it| shown(it.name)).collect())
    }
}

/// Whether the viewer could connect to the database of `view`, name it and select from it.
fn may_read(view: &View, at: &Viewpoint) -> bool {
    let schema = view.belongs.schema;
    let database = at.catalog.namespaces().get(schema).and_then(|it| it.database);
    crate::needs::allows(at.path.role, ObjectId::View(view.id), Privilege::Select, at.catalog)
        && at.may(Privilege::Usage, schema)
        && database.is_some_and(|id| at.may(Privilege::Connect, id))
}
