//! The tables of `pg_catalog` for things that Weir has none of. Tools ask them all the same.

use super::Declaration;
use super::Source::Empty;

#[rustfmt::skip]
pub(super) static TABLES: &[Declaration] = &[
    Declaration(2600, "pg_aggregate", "aggfnoid:oid aggkind:char", Empty),
    Declaration(2602, "pg_amop", "oid:oid amopfamily:oid amopopr:oid amopmethod:oid", Empty),
    Declaration(2603, "pg_amproc", "oid:oid amprocfamily:oid amproc:oid", Empty),
    Declaration(2605, "pg_cast", "oid:oid castsource:oid casttarget:oid castfunc:oid castcontext:char castmethod:char", Empty),
    Declaration(2607, "pg_conversion", "oid:oid conname:name connamespace:oid conowner:oid", Empty),
    Declaration(3466, "pg_event_trigger", "oid:oid evtname:name evtevent:name evtowner:oid evtfoid:oid evtenabled:char
        evttags:text[]", Empty),
    Declaration(2328, "pg_foreign_data_wrapper", "oid:oid fdwname:name fdwowner:oid fdwhandler:oid fdwvalidator:oid fdwacl:text[]
        fdwoptions:text[]", Empty),
    Declaration(1417, "pg_foreign_server", "oid:oid srvname:name srvowner:oid srvfdw:oid srvtype:text srvversion:text
        srvacl:text[] srvoptions:text[]", Empty),
    Declaration(3118, "pg_foreign_table", "ftrelid:oid ftserver:oid ftoptions:text[]", Empty),
    Declaration(2611, "pg_inherits", "inhrelid:oid inhparent:oid inhseqno:int4 inhdetachpending:bool", Empty),
    Declaration(3394, "pg_init_privs", "objoid:oid classoid:oid objsubid:int4 privtype:char initprivs:text[]", Empty),
    Declaration(2995, "pg_largeobject_metadata", "oid:oid lomowner:oid lomacl:text[]", Empty),
    Declaration(2617, "pg_operator", "oid:oid oprname:name oprnamespace:oid oprowner:oid oprkind:char oprleft:oid
        oprright:oid oprresult:oid oprcode:oid oprcom:oid oprnegate:oid oprrest:oid oprjoin:oid oprcanmerge:bool oprcanhash:bool", Empty),
    Declaration(2753, "pg_opfamily", "oid:oid opfmethod:oid opfname:name opfnamespace:oid opfowner:oid", Empty),
    Declaration(6243, "pg_parameter_acl", "oid:oid parname:text paracl:text[]", Empty),
    Declaration(3350, "pg_partitioned_table", "partrelid:oid partstrat:char partnatts:int2 partdefid:oid partattrs:int2vector
        partclass:oid[] partexprs:text", Empty),
    Declaration(3256, "pg_policy", "oid:oid polname:name polrelid:oid polcmd:char polpermissive:bool polroles:oid[]
        polqual:text polwithcheck:text", Empty),
    Declaration(12010, "pg_policies", "schemaname:name tablename:name policyname:name permissive:text roles:name[] cmd:text
        qual:text with_check:text", Empty),
    Declaration(12011, "pg_prepared_xacts", "gid:text prepared:timestamptz owner:name database:name", Empty),
    Declaration(6104, "pg_publication", "oid:oid pubname:name pubowner:oid puballtables:bool pubinsert:bool pubupdate:bool
        pubdelete:bool pubtruncate:bool pubviaroot:bool", Empty),
    Declaration(6237, "pg_publication_namespace", "oid:oid pnpubid:oid pnnspid:oid", Empty),
    Declaration(6106, "pg_publication_rel", "oid:oid prpubid:oid prrelid:oid prqual:text prattrs:int2vector", Empty),
    Declaration(12012, "pg_seclabels", "objoid:oid classoid:oid objsubid:int4 provider:text label:text", Empty),
    Declaration(3592, "pg_shseclabel", "objoid:oid classoid:oid provider:text label:text", Empty),
    Declaration(3381, "pg_statistic_ext", "oid:oid stxrelid:oid stxname:name stxnamespace:oid stxowner:oid stxstattarget:int4
        stxkeys:int2vector stxkind:char[]", Empty),
    Declaration(6100, "pg_subscription", "oid:oid subdbid:oid subname:name subowner:oid subenabled:bool subbinary:bool
        substream:bool subtwophasestate:char subdisableonerr:bool subconninfo:text
        subslotname:name subsynccommit:text subpublications:text[]", Empty),
    Declaration(3576, "pg_transform", "oid:oid trftype:oid trflang:oid trffromsql:oid trftosql:oid", Empty),
    Declaration(2620, "pg_trigger", "oid:oid tgrelid:oid tgparentid:oid tgname:name tgfoid:oid tgtype:int2 tgenabled:char
        tgisinternal:bool tgconstraint:oid
        tgconstrrelid:oid tgdeferrable:bool tginitdeferred:bool tgnargs:int2 tgattr:int2vector
        tgargs:bytea tgqual:text tgoldtable:name tgnewtable:name", Empty),
    Declaration(3602, "pg_ts_config", "oid:oid cfgname:name cfgnamespace:oid cfgowner:oid cfgparser:oid", Empty),
    Declaration(3600, "pg_ts_dict", "oid:oid dictname:name dictnamespace:oid dictowner:oid dicttemplate:oid
        dictinitoption:text", Empty),
    Declaration(3601, "pg_ts_parser", "oid:oid prsname:name prsnamespace:oid prsstart:oid prstoken:oid prsend:oid
        prsheadline:oid prslextype:oid", Empty),
    Declaration(3764, "pg_ts_template", "oid:oid tmplname:name tmplnamespace:oid tmplinit:oid tmpllexize:oid", Empty),
    Declaration(12013, "pg_rules", "schemaname:name tablename:name rulename:name definition:text", Empty),
    Declaration(12014, "pg_publication_tables", "pubname:name schemaname:name tablename:name", Empty),
    Declaration(12015, "pg_replication_slots", "slot_name:name plugin:name slot_type:text database:name active:bool active_pid:int4
        temporary:bool restart_lsn:text confirmed_flush_lsn:text wal_status:text safe_wal_size:int8", Empty),
    Declaration(12016, "pg_stats", "schemaname:name tablename:name attname:name null_frac:float4 avg_width:int4
        n_distinct:float4 most_common_vals:text[] most_common_freqs:float4[] histogram_bounds:text[] correlation:float4", Empty),
    Declaration(3596, "pg_seclabel", "objoid:oid classoid:oid objsubid:int4 provider:text label:text", Empty),
    Declaration(12040, "pg_stat_gssapi", "pid:int4 gss_authenticated:bool principal:text encrypted:bool", Empty),
    Declaration(12041, "pg_stat_replication", "pid:int4 usesysid:oid usename:name application_name:text client_addr:inet
        client_hostname:text client_port:int4 backend_start:timestamptz backend_xmin:oid state:text sent_lsn:text write_lsn:text
        flush_lsn:text replay_lsn:text write_lag:interval flush_lag:interval replay_lag:interval sync_priority:int4
        sync_state:text reply_time:timestamptz", Empty),
    Declaration(12042, "pg_stat_user_functions", "funcid:oid schemaname:name funcname:name calls:int8 total_time:float8
        self_time:float8", Empty),
    Declaration(12017, "pg_user_mappings", "umid:oid srvid:oid srvname:name umuser:oid usename:name umoptions:text[]", Empty),
];
