-- Each table of a managed publication, and each that it is to have, as a `Member`.
WITH RECURSIVE tree AS (
    SELECT oid AS root, oid FROM (:wanted) roots
    UNION ALL
    SELECT t.root, c.oid FROM tree t JOIN pg_inherits i ON i.inhparent = t.oid JOIN pg_class c ON c.oid = i.inhrelid WHERE c.relispartition
)
SELECT json_build_object(
    'oid', r.oid::int8,
    'name', format('%I.%I', n.nspname, r.relname),
    'is_own', pg_has_role(r.relowner, 'USAGE'),
    'is_partitioned', r.relkind = 'p',
    'is_listed', listings.own > 0,
    'is_root_listed', EXISTS (SELECT FROM pg_publication_rel JOIN pg_publication p ON p.oid = prpubid
                              WHERE prrelid = root AND pubname IN (:publications)),
    'is_listed_elsewhere', listings.total > listings.own,
    'identity', json_build_array(r.relreplident, (
        SELECT json_build_array(x.relname, indkey::text) FROM pg_index JOIN pg_class x ON x.oid = indexrelid WHERE indrelid = r.oid AND indisreplident)),
    'has_key', has_key,
    'is_keyed_as_root', r.relreplident = 'd' AND EXISTS (SELECT FROM pg_index WHERE indrelid = root AND indisprimary AND indisvalid),
    'has_stored_columns', EXISTS (SELECT FROM pg_attribute WHERE attrelid = r.oid AND attgenerated = 's' AND NOT attisdropped),
    'is_shared', is_shared,
    'refuses_whole_rows', refuses_whole_rows)
FROM tree JOIN pg_class r USING (oid) JOIN pg_namespace n ON n.oid = r.relnamespace, LATERAL (:identity) i, LATERAL (
    SELECT count(*) FILTER (WHERE pubname IN (:publications)) AS own, count(*) AS total
    FROM pg_publication_rel JOIN pg_publication p ON p.oid = prpubid WHERE prrelid = r.oid) listings
WHERE r.relkind IN ('r', 'p') AND r.relpersistence = 'p'
ORDER BY r.oid
