-- For each table whose REPLICA IDENTITY FULL is Weir's doing, by oid: the clause that gives it back its own identity.
-- `recorded` is the JSON in the publication's comment. What the trigger has noted is newer.
SELECT coalesce(jsonb_object_agg(r.oid, CASE WHEN former ->> 0 = 'n' THEN 'NOTHING' ELSE coalesce((
    -- An index can be renamed, and a rebuild changes its oid. Its columns stay.
    SELECT format('USING INDEX %I', x.relname) FROM pg_index JOIN pg_class x ON x.oid = indexrelid
    WHERE indrelid = r.oid AND indkey::text = former -> 1 ->> 1
      AND indisunique AND indimmediate AND indisvalid AND indpred IS NULL
      AND NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = r.oid AND attnum = ANY (indkey[0 : indnkeyatts - 1]) AND NOT attnotnull)
    ORDER BY x.relname <> former -> 1 ->> 0, x.oid LIMIT 1), 'DEFAULT') END ORDER BY is_noted), '{}')
FROM (
    SELECT key, value, false FROM jsonb_each(recorded)
    UNION ALL
    SELECT substring(proname, '[0-9]+'), jsonb_build_array(split_part(prosrc, '''', 2)), true
    FROM pg_proc JOIN pg_namespace n ON n.oid = pronamespace WHERE nspname = :schema::name AND proname ~ '^identity_of_[0-9]+$'
) records (id, former, is_noted) JOIN pg_class r ON r.oid = id::oid
WHERE r.relreplident = 'f'
