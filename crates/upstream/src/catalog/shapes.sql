-- A `Shape` for each published table. It takes no lock on any of them, so no migration at the upstream holds it up.
WITH RECURSIVE publication AS (
    SELECT oid, concat(oid, '.', xmin) AS version, puballtables, pubviaroot, to_jsonb(p) ->> 'pubgencols' = 's' AS sends_generated
    FROM pg_publication p WHERE pubname IN (:publications)
), listed AS (
    SELECT r.*, p.pubviaroot, p.sends_generated, concat(p.version, '.', r.oid) AS version FROM publication p JOIN pg_publication_rel r ON r.prpubid = p.oid
), way AS (
    -- Once any publication sends a table's changes as its root's, the upstream goes only by those that do.
    SELECT ways.*, c.relkind = 'r' OR pubviaroot = bool_or(pubviaroot) OVER (PARTITION BY oid) AS counts
    FROM (SELECT prrelid AS oid, version, NULL::xid AS moved_by, pubviaroot, sends_generated, prqual IS NOT NULL AS is_filtered,
                 prattrs::int2[] AS list FROM listed
          UNION ALL
          SELECT c.oid, p.version, NULL, pubviaroot, sends_generated, false, NULL FROM publication p, pg_class c WHERE p.puballtables
          UNION ALL
          SELECT c.oid, p.version, NULL, pubviaroot, sends_generated, false, NULL FROM publication p, (:wanted) c
          WHERE :is_managed AND c.oid NOT IN (SELECT prrelid FROM listed)
          UNION ALL
          -- The row that ties a table to its schema changes whenever it moves, even if it comes back.
          SELECT d.objid, concat(p.version, '.', n.oid), d.xmin, pubviaroot, sends_generated, false, NULL
          FROM publication p JOIN pg_publication_namespace n ON n.pnpubid = p.oid
          JOIN pg_depend d ON d.classid = 'pg_class'::regclass AND d.refclassid = 'pg_namespace'::regclass AND d.refobjid = n.pnnspid
         ) ways JOIN pg_class c USING (oid)
    WHERE oid >= 16384 AND c.relkind IN ('r', 'p') AND c.relpersistence = 'p'
), member AS (
    SELECT oid, string_agg(version, ' ' ORDER BY version) AS versions, bool_and(is_filtered) FILTER (WHERE counts) AS is_filtered,
           min(moved_by::text) AS moved_by, min(list) FILTER (WHERE counts) AS list,
           coalesce(bool_or(sends_generated) FILTER (WHERE counts), false) AS sends_generated,
           count(DISTINCT array_to_string(coalesce(list, ARRAY(
               SELECT attnum FROM pg_attribute WHERE attrelid = way.oid AND attnum > 0 AND NOT attisdropped AND attgenerated = '' ORDER BY 1
           )), ' ')) FILTER (WHERE counts) AS lists
    FROM way GROUP BY oid
), tree AS (
    SELECT oid AS root, oid, '' AS attached_by, ARRAY(
        SELECT r.oid::int8 FROM pg_publication_rel r JOIN publication p ON p.oid = r.prpubid
        WHERE :is_managed AND r.prrelid = member.oid) AS listings
    FROM member
    UNION ALL
    SELECT t.root, i.inhrelid, i.xmin::text, t.listings || ARRAY(
        SELECT r.oid::int8 FROM pg_publication_rel r JOIN publication p ON p.oid = r.prpubid WHERE r.prrelid = i.inhrelid ORDER BY 1)
    FROM tree t JOIN pg_inherits i ON i.inhparent = t.oid JOIN pg_class c ON c.oid = i.inhrelid
    WHERE c.relispartition AND NOT i.inhdetachpending
), part AS (
    SELECT t.root, t.attached_by, t.listings, c.xmin, c.*,
           :is_managed AND t.listings = '{}' AND c.relkind = 'r' AND c.relpersistence = 'p' AS is_unpublished
    FROM tree t JOIN pg_class c USING (oid)
), domain AS (
    SELECT oid, typbasetype AS base, typtypmod AS modifier FROM pg_type WHERE typtype = 'd'
    UNION ALL
    SELECT d.oid, t.typbasetype, t.typtypmod FROM domain d JOIN pg_type t ON t.oid = d.base WHERE t.typtype = 'd'
), base AS (
    SELECT d.*, t.typarray FROM domain d JOIN pg_type t ON t.oid = d.base WHERE t.typtype <> 'd'
), nested AS (
    SELECT atttypid AS root, atttypid AS oid FROM pg_attribute WHERE attrelid IN (SELECT oid FROM member) AND atttypid >= 16384
    UNION
    SELECT n.root, inside.oid FROM nested n JOIN pg_type t USING (oid), LATERAL (
        VALUES (t.typelem), (t.typbasetype)
        UNION ALL SELECT atttypid FROM pg_attribute WHERE attrelid = t.typrelid
        UNION ALL SELECT rngsubtype FROM pg_range WHERE t.oid IN (rngtypid, rngmultitypid)) inside (oid)
    WHERE inside.oid <> 0 AND n.oid >= 16384
), locale AS NOT MATERIALIZED (
    :locales
), described AS NOT MATERIALIZED (
    -- Each as a `Locale`. The bytes of most encodings are in another order than their code points, and they lack some capitals.
    SELECT oid, json_build_object(
        'name', concat('"', name, '"'),
        'is_by_code_point', is_by_code_point AND encoding IN ('UTF8', 'SQL_ASCII', 'LATIN1'),
        'has_known_cases', cases IN ('C', 'POSIX') OR encoding = 'UTF8' AND cases !~* '^(icu|tr|az|crh|ku|tt|turk|PG_UNICODE)',
        'has_ascii_cases', cases IN ('C', 'POSIX')) AS document
    FROM locale, current_setting('server_encoding') encoding
)
SELECT json_build_object(
    'schema', n.nspname,
    'table', c.relname,
    'oid', c.oid::int8,
    'server', concat(:system, '.', (SELECT oid FROM pg_database WHERE datname = current_database())),
    'made_by', (SELECT xmin::text::int8 FROM pg_attribute WHERE attrelid = c.oid AND attnum = -1),
    'lineage', concat(m.versions, ' ', k.oid),
    'membership', concat(CASE WHEN :is_managed THEN (SELECT min(version) FROM publication) ELSE m.versions END, ' ', m.moved_by, ' ', k.oid),
    'may_hide_in_root', EXISTS (SELECT FROM publication WHERE pubviaroot),
    'is_filtered', m.is_filtered,
    'is_partitioned', c.relkind = 'p',
    'width', c.relnatts,
    'locale', (SELECT document FROM described WHERE oid = 100),
    'encoding', current_setting('server_encoding'),
    'row_security', CASE WHEN NOT c.relrowsecurity THEN 'Off' WHEN c.relforcerowsecurity THEN 'Forced' ELSE 'On' END,
    'primary_key', coalesce(k.conkey, '{}'),
    'primary_key_name', k.conname,
    'column_versions', (SELECT sum(xmin::text::int8) FROM pg_attribute WHERE attrelid = c.oid),
    'logged_since', CASE WHEN c.oid IN (SELECT prrelid FROM listed) THEN 0
                         ELSE coalesce(nullif(c.reltoastrelid, 0), c.relfilenode)::int8 END,
    'columns', ARRAY(
        SELECT json_build_object(
            'number', a.attnum,
            'name', a.attname,
            'version', a.xmin::text::int8,
            'type_oid', t.oid::int8,
            'type_name', format_type(t.oid, coalesce(b.modifier, a.atttypmod)),
            'base_array', CASE WHEN u.oid <> t.oid THEN json_build_array(u.oid::int8, format_type(u.oid, eb.modifier)) END,
            'declared_oid', a.atttypid::int8,
            'collation', nullif(nullif(a.attcollation, 0), 100)::regcollation::text,
            'locale', (SELECT document FROM described WHERE oid = nullif(a.attcollation, 100)),
            'type_versions', coalesce(inside.versions, 0),
            'type_digest', concat(inside.digest),
            'relation_names', (
                SELECT (:object_names) FROM (
                    SELECT (array_agg(x.oid) || a.atttypid)::regtype[] AS types FROM nested x WHERE a.atttypid >= 16384 AND x.root = a.atttypid) own),
            'extension', (
                SELECT json_build_array(x.extname, s.nspname)
                FROM pg_depend d JOIN pg_extension x ON x.oid = d.refobjid JOIN pg_namespace s ON s.oid = x.extnamespace
                WHERE d.classid = 'pg_type'::regclass AND d.objid IN (u.oid, u.typelem) AND d.deptype = 'e'
                  AND x.extname IN ('citext', 'hstore') LIMIT 1),
            'is_ascii', a.attcollation IN (SELECT oid FROM pg_collation WHERE collname IN ('C', 'POSIX')),
            'has_ascii_cases', coalesce((SELECT cases IN ('C', 'POSIX') FROM locale WHERE oid = a.attcollation), false),
            'is_nondeterministic', coalesce((SELECT NOT is_deterministic FROM locale WHERE oid = a.attcollation), false),
            'not_null', a.attnotnull AND NOT EXISTS (
                SELECT FROM pg_constraint WHERE conrelid = c.oid AND contype = 'n' AND NOT convalidated AND a.attnum = ANY (conkey)),
            'is_generated', a.attgenerated <> '',
            'generation', (
                SELECT json_build_object(
                    'version', concat(g.oid, '.', g.xmin),
                    'is_sent', a.attgenerated = 's' AND (m.list IS NOT NULL OR m.sends_generated),
                    'inputs', ARRAY(SELECT DISTINCT v[1]::int FROM regexp_matches(g.adbin::text, ':varattno (\d+)', 'g') v ORDER BY 1),
                    'depends_on_writer', a.attgenerated = 's' AND EXISTS (:depends_on_writer),
                    'needs_locale', EXISTS (:needs_locale))
                FROM pg_attrdef g, CAST(g.adbin AS text) nodes WHERE a.attgenerated <> '' AND g.adrelid = c.oid AND g.adnum = a.attnum),
            'missing', ARRAY(
                SELECT DISTINCT array_to_string(v.attmissingval, '')
                FROM part p JOIN pg_attribute v ON v.attrelid = p.oid AND v.attname = a.attname
                WHERE (a.atthasmissing OR c.relkind = 'p') AND p.root = c.oid AND v.atthasmissing ORDER BY 1),
            'enumeration', (
                SELECT json_build_object(
                    'oid', e.oid::int8,
                    'schema', en.nspname,
                    'name', e.typname,
                    'versions', ARRAY(SELECT json_build_array(oid::int8, xmin::text::int8) FROM pg_enum WHERE enumtypid = e.oid ORDER BY oid),
                    'labels', ARRAY(
                        SELECT json_build_array(oid::int8, enumlabel) FROM pg_enum WHERE enumtypid = e.oid ORDER BY enumsortorder))
                FROM pg_type e JOIN pg_namespace en ON en.oid = e.typnamespace
                WHERE e.oid IN (u.oid, u.typelem) AND e.typtype = 'e'))
        FROM pg_attribute a LEFT JOIN base b ON b.oid = a.atttypid JOIN pg_type t ON t.oid = coalesce(b.base, a.atttypid)
        LEFT JOIN base eb ON eb.oid = t.typelem JOIN pg_type u ON u.oid = coalesce(nullif(eb.typarray, 0), t.oid)
        CROSS JOIN LATERAL (
            SELECT sum(v.xmin::text::int8) AS versions, sum(hashtextextended(v.xmin::text, 0)) AS digest
            FROM nested x JOIN pg_type i USING (oid), LATERAL (
                SELECT xmin FROM pg_enum WHERE enumtypid = i.oid
                UNION ALL SELECT xmin FROM pg_attribute WHERE attrelid = i.typrelid) v
            WHERE a.atttypid >= 16384 AND x.root = a.atttypid) inside
        WHERE a.attrelid = c.oid AND a.attnum > 0 AND NOT a.attisdropped
          AND (m.list IS NULL OR a.attnum = ANY (m.list))
        ORDER BY a.attnum),
    'parts', ARRAY(
        SELECT json_build_object(
            'oid', p.oid::int8, 'attached_by', p.attached_by, 'file', p.relfilenode::int8, 'written_by', p.xmin::text::int8,
            'listings', p.listings, 'is_unpublished', p.is_unpublished,
            'order', (SELECT nullif(array_agg(a.attnum ORDER BY v.attnum), array_agg(a.attnum ORDER BY a.attnum))
                      FROM pg_attribute v JOIN pg_attribute a ON a.attrelid = c.oid AND a.attname = v.attname
                      WHERE p.oid <> c.oid AND v.attrelid = p.oid AND v.attnum > 0 AND NOT v.attisdropped))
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
    'is_unpublished', u.is_unpublished,
    'obstacle', CASE
        WHEN m.lists > 1 THEN 'its publications list different columns'
        WHEN u.is_anothers THEN 'only its owner can publish it'
        WHEN u.is_unfit THEN 'it has no key, and the upstream would refuse to update it if it were published'
        WHEN c.relkind = 'r' AND EXISTS (SELECT FROM pg_inherits WHERE inhparent = c.oid)
            THEN 'other tables inherit from it'
        WHEN EXISTS (SELECT FROM part p WHERE p.root = c.oid AND (p.relkind = 'f' OR p.relpersistence <> 'p'))
            THEN 'it has a foreign or an unlogged partition'
        WHEN EXISTS (SELECT FROM part p JOIN listed l ON l.prrelid = p.oid
                     WHERE p.root = c.oid AND p.oid <> c.oid AND (l.prqual IS NOT NULL OR l.prattrs IS NOT NULL))
            THEN 'one of its partitions is published with a filter or a list of columns'
        -- Its root could be published for a moment, which leaves no trace. Its changes would then be filtered and sent as the root's.
        WHEN c.relispartition AND EXISTS (SELECT FROM publication WHERE pubviaroot)
            THEN 'it is a partition that is published without its root, under publish_via_partition_root'
        WHEN c.relkind = 'p' AND EXISTS (
            SELECT FROM part p JOIN pg_attrdef g ON g.adrelid = p.oid JOIN pg_attribute a ON (a.attrelid, a.attnum) = (p.oid, g.adnum)
            WHERE p.root = c.oid AND a.attgenerated <> '' GROUP BY a.attname
            -- A partition may number its columns otherwise, or spell out a cast.
            HAVING count(DISTINCT concat(regexp_replace(g.adbin::text, ':(location|list_start|list_end|varattno|varattnosyn|\w*format) -?\d+', '', 'g'), ARRAY(
                SELECT attname FROM regexp_matches(g.adbin::text, ':varattno (\d+)', 'g') WITH ORDINALITY v (input, nth)
                JOIN pg_attribute ON (attrelid, attnum) = (p.oid, input[1]::int2) ORDER BY nth))) > 1
                OR count(*) < (SELECT count(*) FROM part WHERE root = c.oid))
            THEN 'a partition has its own expression for a generated column'
        END)
FROM member m
JOIN pg_class c USING (oid)
JOIN pg_namespace n ON n.oid = c.relnamespace
CROSS JOIN LATERAL (
    SELECT count(*) > 0 AS is_unpublished, bool_or(NOT pg_has_role(r.relowner, 'USAGE')) AS is_anothers,
           bool_or(NOT has_key AND refuses_whole_rows) AS is_unfit
    FROM part r, LATERAL (:identity) i
    WHERE r.root = c.oid AND r.is_unpublished) u
LEFT JOIN pg_constraint k ON k.conrelid = c.oid AND k.contype = 'p' AND NOT k.condeferrable
    AND (SELECT indisvalid FROM pg_index WHERE indexrelid = k.conindid)
WHERE NOT EXISTS (SELECT FROM tree t WHERE t.oid = c.oid AND t.root <> c.oid)
ORDER BY c.oid
