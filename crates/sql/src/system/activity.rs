//! `pg_stat_activity`. Everyone may read it, but only superusers and members of its role see what a session is doing.

use weir_expr::Expr;
use weir_plan::{Catalog, Plan, RoleId};

use super::{Declaration, Source, SystemTable};

const NAME: &str = "pg_stat_activity";
/// The columns that are shown to all.
const PUBLIC: [&str; 6] = ["datid", "datname", "pid", "usesysid", "usename", "application_name"];

pub(super) static TABLES: &[Declaration] = &[Declaration(
    12226,
    NAME,
    "datid:oid datname:name pid:int4 leader_pid:int4=NULL usesysid:oid usename:name application_name:text
     client_addr:inet client_hostname:text=NULL client_port:int4 backend_start:timestamptz xact_start:timestamptz
     query_start:timestamptz state_change:timestamptz wait_event_type:text wait_event:text state:text
     backend_xid:oid=NULL backend_xmin:oid=NULL query_id:int8=NULL query:text backend_type:text",
    Source::Worker,
)];

impl SystemTable {
    /// Whether it is `pg_stat_activity`.
    pub(crate) fn lists_sessions(&self) -> bool {
        self.name == NAME
    }

    /// Its `rows`, with what `viewer` may not know of them left out.
    pub(crate) fn seen_by(&self, viewer: RoleId, rows: Plan, catalog: &Catalog) -> Plan {
        let viewer = catalog.roles().get(viewer);
        if viewer.is_some_and(|role| role.superuser) {
            return rows;
        }
        let owner = self
            .columns
            .iter()
            .position(|column| column.name == "usesysid")
            .expect("it is declared");
        let roles = viewer.into_iter().flat_map(|role| catalog.roles().memberships(role));
        let is_own =
            Expr::or(roles.map(|role| Expr::Column(owner).not_distinct(Expr::literal(role.id.0))));
        let shown = self.columns.iter().enumerate().map(|(nth, column)| match column.name {
            name if PUBLIC.contains(&name) => Expr::Column(nth),
            "query" => Expr::when(
                is_own.clone(),
                Expr::Column(nth),
                Expr::literal("<insufficient privilege>"),
            ),
            _ => Expr::when(is_own.clone(), Expr::Column(nth), Expr::NULL),
        });
        rows.project(shown.collect())
    }
}
