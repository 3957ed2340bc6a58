-- A `Shape` for each published table. It takes no lock on any of them, so no migration at the upstream holds it up.
WITH RECURSIVE publication AS (
    SELECT oid, concat(oid, '.', xmin) AS version, puballtables FROM pg_publication WHERE pubname IN (:publications)
), listed AS (
    SELECT r.*, concat(p.version, '.', r.oid) AS version FROM publication p JOIN pg_publication_rel r ON r.prpubid = p.oid
), member AS (
    SELECT oid, string_agg(version, ' ' ORDER BY version) AS versions, bool_and(is_filtered) AS is_filtered
    FROM (SELECT prrelid AS oid, version, prqual IS NOT NULL AS is_filtered FROM listed
          UNION ALL
          SELECT c.oid, p.version, false FROM publication p, pg_class c WHERE p.puballtables
          UNION ALL
          SELECT c.oid, concat(p.version, '.', n.oid), false
          FROM publication p JOIN pg_publication_namespace n ON n.pnpubid = p.oid JOIN pg_class c ON c.relnamespace = n.pnnspid
         ) ways JOIN pg_class c USING (oid)
    WHERE oid >= 16384 AND c.relkind IN ('r', 'p') AND c.relpersistence = 'p'
    GROUP BY oid
), tree AS (
    SELECT oid AS root, oid, '' AS attached_by FROM member
    UNION ALL
    SELECT t.root, i.inhrelid, i.xmin::text
    FROM tree t JOIN pg_inherits i ON i.inhparent = t.oid JOIN pg_class c ON c.oid = i.inhrelid
    WHERE c.relispartition AND NOT i.inhdetachpending
), part AS (
    SELECT t.root, t.attached_by, c.xmin, c.* FROM tree t JOIN pg_class c USING (oid)
), domain AS (
    SELECT oid, typbasetype AS base, typtypmod AS modifier FROM pg_type WHERE typtype = 'd'
    UNION ALL
    SELECT d.oid, t.typbasetype, t.typtypmod FROM domain d JOIN pg_type t ON t.oid = d.base WHERE t.typtype = 'd'
), base AS (
    SELECT d.* FROM domain d JOIN pg_type t ON t.oid = d.base WHERE t.typtype <> 'd'
), nested AS (
    SELECT atttypid AS root, atttypid AS oid FROM pg_attribute WHERE attrelid IN (SELECT oid FROM member) AND atttypid >= 16384
    UNION
    SELECT n.root, inside.oid FROM nested n JOIN pg_type t USING (oid), LATERAL (
        VALUES (t.typelem), (t.typbasetype)
        UNION ALL SELECT atttypid FROM pg_attribute WHERE attrelid = t.typrelid
        UNION ALL SELECT rngsubtype FROM pg_range WHERE t.oid IN (rngtypid, rngmultitypid)) inside (oid)
    WHERE inside.oid >= 16384
)
SELECT json_build_object(
    'schema', n.nspname,
    'table', c.relname,
    'oid', c.oid::int8,
    'lineage', concat(m.versions, ' ', k.oid),
    'is_filtered', m.is_filtered,
    'is_partitioned', c.relkind = 'p',
    'width', c.relnatts,
    'primary_key', coalesce(k.conkey, '{}'),
    'primary_key_name', k.conname,
    'column_versions', (SELECT sum(xmin::text::int8) FROM pg_attribute WHERE attrelid = c.oid),
    'logged_since', CASE WHEN c.oid IN (SELECT prrelid FROM listed) THEN 0
                         ELSE coalesce(nullif(c.reltoastrelid, 0), c.relfilenode)::int8 END,
    'columns', ARRAY(
        SELECT json_build_object(
            'number', a.attnum,
            'name', a.attname,
            'type_oid', t.oid::int8,
            'type_name', format_type(t.oid, coalesce(b.modifier, a.atttypmod)),
            'type_versions', (
                SELECT coalesce(sum(v.xmin::text::int8), 0) FROM nested x JOIN pg_type i USING (oid), LATERAL (
                    SELECT xmin FROM pg_enum WHERE enumtypid = i.oid
                    UNION ALL SELECT xmin FROM pg_attribute WHERE attrelid = i.typrelid) v
                WHERE a.atttypid >= 16384 AND x.root = a.atttypid),
            'is_ascii', a.attcollation IN (SELECT oid FROM pg_collation WHERE collname IN ('C', 'POSIX')),
            'not_null', a.attnotnull,
            'is_generated', a.attgenerated <> '',
            'missing', ARRAY(
                SELECT DISTINCT array_to_string(v.attmissingval, '')
                FROM part p JOIN pg_attribute v ON v.attrelid = p.oid AND v.attname = a.attname
                WHERE (a.atthasmissing OR c.relkind = 'p') AND p.root = c.oid AND v.atthasmissing),
            'enumeration', (
                SELECT json_build_object(
                    'schema', en.nspname,
                    'name', e.typname,
                    'versions', ARRAY(SELECT json_build_array(oid::int8, xmin::text::int8) FROM pg_enum WHERE enumtypid = e.oid ORDER BY oid),
                    'labels', ARRAY(
                        SELECT json_build_array(oid::int8, enumlabel) FROM pg_enum WHERE enumtypid = e.oid ORDER BY enumsortorder))
                FROM pg_type e JOIN pg_namespace en ON en.oid = e.typnamespace
                WHERE e.oid IN (t.oid, t.typelem) AND e.typtype = 'e'))
        FROM pg_attribute a LEFT JOIN base b ON b.oid = a.atttypid JOIN pg_type t ON t.oid = coalesce(b.base, a.atttypid)
        WHERE a.attrelid = c.oid AND a.attnum > 0 AND NOT a.attisdropped
          AND NOT EXISTS (SELECT FROM listed WHERE prrelid = c.oid AND a.attnum <> ALL (prattrs::int2[]))
        ORDER BY a.attnum),
    'parts', ARRAY(
        SELECT json_build_object(
            'oid', p.oid::int8, 'attached_by', p.attached_by, 'file', p.relfilenode::int8, 'written_by', p.xmin::text::int8)
        FROM part p WHERE p.root = c.oid ORDER BY p.oid),
    'logs_whole_rows', EXISTS (SELECT FROM part p WHERE p.root = c.oid AND p.relkind = 'r' AND p.relreplident = 'f'),
    'logged_keys', (
        SELECT coalesce(json_agg(DISTINCT key), '[]')
        FROM part p JOIN pg_index i ON i.indrelid = p.oid, LATERAL (
            SELECT array_agg(a.attnum ORDER BY a.attnum) AS key
            FROM pg_attribute v JOIN pg_attribute a ON a.attrelid = c.oid AND a.attname = v.attname
            WHERE v.attrelid = p.oid AND v.attnum = ANY ((i.indkey::int2[])[0:i.indnkeyatts - 1])) keys
        WHERE p.root = c.oid AND p.relkind = 'r' AND i.indimmediate
          AND CASE p.relreplident WHEN 'd' THEN i.indisprimary WHEN 'i' THEN i.indisreplident END),
    'obstacle', CASE
        WHEN c.relkind = 'r' AND EXISTS (SELECT FROM pg_inherits WHERE inhparent = c.oid)
            THEN 'other tables inherit from it'
        WHEN EXISTS (SELECT FROM part p WHERE p.root = c.oid AND (p.relkind = 'f' OR p.relpersistence <> 'p'))
            THEN 'it has a foreign or an unlogged partition'
        WHEN EXISTS (SELECT FROM part p JOIN listed l ON l.prrelid = p.oid
                     WHERE p.root = c.oid AND p.oid <> c.oid AND (l.prqual IS NOT NULL OR l.prattrs IS NOT NULL))
            THEN 'one of its partitions is published with a filter or a list of columns'
        END)
FROM member m
JOIN pg_class c USING (oid)
JOIN pg_namespace n ON n.oid = c.relnamespace
LEFT JOIN pg_constraint k ON k.conrelid = c.oid AND k.contype = 'p' AND NOT k.condeferrable
WHERE NOT EXISTS (SELECT FROM tree t WHERE t.oid = c.oid AND t.root <> c.oid)
ORDER BY c.oid
