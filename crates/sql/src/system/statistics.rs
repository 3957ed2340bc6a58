//! The views of statistics for databases, tables and indexes. Tools use them as lists. Weir keeps no such counts, so all are NULL,
//! but for those of what it never does, such as to archive or to cancel a query for a standby.

use super::objects::{Kind, relations};
use super::{Declaration, Rows, Source, row};
use crate::viewpoint::Viewpoint;

const OF_TABLES: &str = "relid:oid schemaname:name relname:name seq_scan:int8=NULL idx_scan:int8=NULL
    n_tup_ins:int8=NULL n_tup_upd:int8=NULL n_tup_del:int8=NULL n_live_tup:int8=NULL n_dead_tup:int8=NULL
    last_vacuum:timestamptz=NULL last_autovacuum:timestamptz=NULL last_analyze:timestamptz=NULL
    last_autoanalyze:timestamptz=NULL seq_tup_read:int8=NULL idx_tup_fetch:int8=NULL n_tup_hot_upd:int8=NULL
    n_mod_since_analyze:int8=NULL vacuum_count:int8=NULL autovacuum_count:int8=NULL analyze_count:int8=NULL
    autoanalyze_count:int8=NULL";
const OF_DATABASES: &str = "datid:oid datname:name numbackends:int4=NULL xact_commit:int8=NULL xact_rollback:int8=NULL
    blks_read:int8=NULL blks_hit:int8=NULL tup_returned:int8=NULL tup_fetched:int8=NULL tup_inserted:int8=NULL
    tup_updated:int8=NULL tup_deleted:int8=NULL conflicts:int8=NULL temp_files:int8=NULL temp_bytes:int8=NULL
    deadlocks:int8=NULL stats_reset:timestamptz=NULL";
const OF_BLOCKS: &str =
    "relid:oid schemaname:name relname:name heap_blks_read:int8=NULL heap_blks_hit:int8=NULL
    idx_blks_read:int8=NULL idx_blks_hit:int8=NULL toast_blks_read:int8=NULL toast_blks_hit:int8=NULL
    tidx_blks_read:int8=NULL tidx_blks_hit:int8=NULL";
const OF_INDEXES: &str = "relid:oid indexrelid:oid schemaname:name relname:name indexrelname:name
    idx_scan:int8=NULL idx_tup_read:int8=NULL idx_tup_fetch:int8=NULL";

const OF_CONFLICTS: &str =
    "datid:oid datname:name confl_tablespace:int8=0 confl_lock:int8=0 confl_snapshot:int8=0
    confl_bufferpin:int8=0 confl_deadlock:int8=0";
const OF_WRITER: &str = "checkpoints_timed:int8=0 checkpoints_req:int8=0 checkpoint_write_time:float8=0
    checkpoint_sync_time:float8=0 buffers_checkpoint:int8=0 buffers_clean:int8=0 maxwritten_clean:int8=0 buffers_backend:int8=0
    buffers_backend_fsync:int8=0 buffers_alloc:int8=0 stats_reset:timestamptz=epoch";
const OF_ARCHIVER: &str = "archived_count:int8=0 last_archived_wal:text=NULL last_archived_time:timestamptz=NULL
    failed_count:int8=0 last_failed_wal:text=NULL last_failed_time:timestamptz=NULL stats_reset:timestamptz=epoch";

pub(super) static TABLES: &[Declaration] = &[
    Declaration(12030, "pg_stat_all_tables", OF_TABLES, Source::Catalog(tables)),
    Declaration(12031, "pg_stat_user_tables", OF_TABLES, Source::Catalog(tables)),
    Declaration(12032, "pg_statio_all_tables", OF_BLOCKS, Source::Catalog(tables)),
    Declaration(12033, "pg_statio_user_tables", OF_BLOCKS, Source::Catalog(tables)),
    Declaration(12034, "pg_stat_all_indexes", OF_INDEXES, Source::Catalog(indexes)),
    Declaration(12035, "pg_stat_user_indexes", OF_INDEXES, Source::Catalog(indexes)),
    Declaration(12036, "pg_stat_database", OF_DATABASES, Source::Catalog(databases)),
    Declaration(12037, "pg_stat_database_conflicts", OF_CONFLICTS, Source::Catalog(databases)),
    Declaration(12038, "pg_stat_bgwriter", OF_WRITER, Source::Catalog(|_| vec![Vec::new()])),
    Declaration(12039, "pg_stat_archiver", OF_ARCHIVER, Source::Catalog(|_| vec![Vec::new()])),
];

fn databases(at: &Viewpoint) -> Rows {
    at.catalog.namespaces().within(None).map(|it| row![it.id.0, &*it.name]).collect()
}

fn tables(at: &Viewpoint) -> Rows {
    let all = relations(at)
        .into_iter()
        .filter(|it| it.id().is_some() && matches!(it.letter(), "r" | "m"));
    all.map(|it| row![it.oid, at.name_of(it.belongs.schema), it.name]).collect()
}

fn indexes(at: &Viewpoint) -> Rows {
    let rows = relations(at).into_iter().filter_map(|it| {
        let Kind::Index(key) = it.kind else { return None };
        Some(row![key.on.oid(), it.oid, at.name_of(it.belongs.schema), key.on.name(), it.name])
    });
    rows.collect()
}
