-- Every sequence, as an `UpstreamSequence`.
SELECT q.oid, json_build_object(
    'schema', n.nspname,
    'name', q.relname,
    'type_name', format_type(s.seqtypid, NULL),
    'options', format('INCREMENT %s MINVALUE %s MAXVALUE %s START %s %s', s.seqincrement, s.seqmin, s.seqmax, s.seqstart,
                      CASE WHEN s.seqcycle THEN 'CYCLE' END)) AS sequence
FROM pg_sequence s JOIN pg_class q ON q.oid = s.seqrelid JOIN pg_namespace n ON n.oid = q.relnamespace
