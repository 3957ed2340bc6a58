-- The `Dependents` of one table. PostgreSQL prints their definitions under a lock on that table.
WITH RECURSIVE tree AS (
    SELECT :table::oid AS oid
    UNION ALL
    SELECT c.oid FROM tree t JOIN pg_inherits i ON i.inhparent = t.oid JOIN pg_class c ON c.oid = i.inhrelid WHERE c.relispartition
), part AS NOT MATERIALIZED (
    -- What a partition has of its own holds only for the rows in its `bounds`.
    SELECT oid, oid = :table AS is_root, left(relname, 30) AS name,
           CASE WHEN oid <> :table THEN pg_get_partition_constraintdef(oid) END AS bounds
    FROM tree JOIN pg_class USING (oid)
), typed AS (
    -- Each type within that of a column, and whether a value of the column is one of that type.
    SELECT attname, attnum, atttypid AS oid, true AS is_whole FROM pg_attribute WHERE attrelid = :table AND attnum > 0 AND NOT attisdropped
    UNION
    SELECT n.attname, n.attnum, inside.oid, n.is_whole AND inside.oid = t.typbasetype FROM typed n JOIN pg_type t USING (oid), LATERAL (
        VALUES (t.typelem), (t.typbasetype) UNION ALL SELECT atttypid FROM pg_attribute WHERE attrelid = t.typrelid) inside (oid)
    WHERE inside.oid <> 0
), classes AS NOT MATERIALIZED (
    -- Each operator class with its equality. A type is known by its output function, which its domains share.
    SELECT c.oid, c.opcmethod, c.opcdefault, t.typoutput, o.amopopr AS equality
    FROM pg_opclass c JOIN pg_type t ON t.oid = c.opcintype
    JOIN pg_amop o ON (o.amopfamily, o.amoplefttype, o.amoprighttype, o.amopstrategy) = (c.opcfamily, t.oid, t.oid, 3)
), indexes AS (
    SELECT p.is_root, x.oid, json_build_object(
        'name', x.relname,
        'definition', pg_get_indexdef(x.oid) || coalesce(CASE WHEN i.indpred IS NULL THEN ' WHERE ' ELSE ' AND ' END || p.bounds, ''),
        'is_unique', i.indisunique,
        'timing', CASE WHEN i.indimmediate THEN 'NotDeferrable' WHEN k.condeferred THEN 'InitiallyDeferred' ELSE 'InitiallyImmediate' END,
        'is_constraint', k.oid IS NOT NULL AND p.bounds IS NULL,
        'columns', ARRAY(
            SELECT attname FROM pg_attribute WHERE attrelid = p.oid AND (attnum = ANY (i.indkey::int2[]) OR attnum IN (
                SELECT refobjsubid FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = x.oid AND refobjid = p.oid))
            ORDER BY attnum),
        'needs_locale', (SELECT EXISTS (:needs_locale) OR EXISTS (:needs_encoding) FROM concat(i.indexprs, i.indpred) nodes) OR i.indisunique AND EXISTS (
            -- Weir compares a key as its type's default class does. That of `varchar` is the one of `text`.
            SELECT FROM pg_attribute a JOIN pg_type t ON t.oid = a.atttypid JOIN classes own ON own.oid = i.indclass[a.attnum - 1]
            JOIN classes usual ON usual.opcdefault AND usual.opcmethod = own.opcmethod
             AND usual.typoutput = CASE WHEN t.typoutput = 'varcharout'::regproc THEN 'textout'::regproc ELSE t.typoutput END
            WHERE a.attrelid = x.oid AND own.equality <> usual.equality),
        'breach', CASE WHEN i.indisunique AND (i.indexprs IS NOT NULL OR i.indpred IS NOT NULL OR EXISTS (
                           SELECT FROM unnest(i.indclass::oid[]) class WHERE class >= 16384)) THEN (
            SELECT format('WHERE %s GROUP BY %s HAVING count(*) > 1', concat_ws(' AND ', 'true', p.bounds, pg_get_expr(i.indpred, p.oid),
                              string_agg(format('(%s) IS NOT NULL', key), ' AND ') FILTER (WHERE NOT i.indnullsnotdistinct)), string_agg(key, ', '))
            FROM generate_series(1, i.indnkeyatts) n, pg_get_indexdef(x.oid, n, false) key) END) AS document
    FROM part p JOIN pg_index i ON i.indrelid = p.oid JOIN pg_class x ON x.oid = i.indexrelid
    LEFT JOIN pg_constraint k ON k.conrelid = p.oid AND k.conindid = x.oid AND k.contype IN ('p', 'u')
    WHERE i.indisvalid AND NOT i.indisexclusion AND CASE
        WHEN p.is_root THEN NOT (i.indisprimary AND i.indimmediate)
        ELSE i.indisunique AND NOT EXISTS (SELECT FROM pg_inherits JOIN pg_index above ON above.indexrelid = inhparent
                                           WHERE inhrelid = x.oid AND above.indisvalid) END
), partitionings AS (
    -- Each partitioned part whose own partitions leave some rows out, with a test that those fail.
    SELECT p.oid, p.name, k.partstrat, k.partcollation, k.partexprs, concat_ws(' OR ', 'NOT ' || p.bounds, coalesce((
        SELECT string_agg(bounds, ' OR ' ORDER BY oid) FROM pg_inherits JOIN part ON oid = inhrelid WHERE inhparent = p.oid), 'false')) AS test
    FROM part p JOIN pg_partitioned_table k ON k.partrelid = p.oid
    WHERE k.partdefid = 0 AND NOT EXISTS (
        SELECT FROM pg_inherits JOIN pg_class c ON c.oid = inhrelid WHERE inhparent = p.oid AND k.partstrat = 'h'
        HAVING round(sum(1.0 / nullif(substring(c.relpartbound::text, ':modulus (\d+)')::int, 0)), 12) = 1)
), constraints (name, definition, is_foreign_key, columns, breach, nodes, ordered_by) AS (
    SELECT CASE WHEN p.is_root THEN k.conname::text ELSE concat_ws('_', p.name, left(k.conname, 20), k.oid) END,
           CASE WHEN p.bounds IS NULL THEN pg_get_constraintdef(k.oid)
                WHEN k.contype = 'c' THEN format('CHECK (NOT %s OR %s) %s', p.bounds, pg_get_expr(k.conbin, p.oid),
                                                 CASE WHEN NOT k.convalidated THEN 'NOT VALID' END) END,
           k.contype = 'f',
           ARRAY(SELECT attname FROM pg_attribute WHERE attrelid = p.oid AND attnum = ANY (k.conkey) ORDER BY attnum),
           CASE WHEN k.contype = 'c' AND k.convalidated THEN concat('WHERE ', p.bounds || ' AND ', 'NOT ', pg_get_expr(k.conbin, p.oid)) END,
           k.conbin::text, NULL::oid[]
    FROM part p JOIN pg_constraint k ON k.conrelid = p.oid
    WHERE (k.contype IN ('c', 'f', 'x') OR k.contype = 'n' AND NOT k.convalidated
           OR k.contype IN ('p', 'u') AND EXISTS (SELECT FROM pg_index WHERE indexrelid = k.conindid AND indisexclusion))
      AND (p.is_root OR k.coninhcount = 0)
      AND NOT EXISTS (SELECT FROM pg_constraint above WHERE above.oid = k.conparentid AND above.conrelid IN (TABLE tree))
    UNION ALL
    SELECT concat_ws('_', p.name, p.oid, v.attnum, 'not_null'),
           format('CHECK (NOT %s OR %I IS NOT NULL)', coalesce(p.bounds, 'true'), v.attname), false, '{}', NULL, NULL, NULL
    FROM part p JOIN pg_attribute v ON v.attrelid = p.oid JOIN pg_attribute a ON a.attrelid = :table AND a.attname = v.attname
    WHERE v.attnotnull AND NOT a.attnotnull
    UNION ALL
    SELECT concat_ws('_', t.typname, n.attname, 'not_null'), NULL, false, '{}', NULL, NULL, NULL
    FROM typed n JOIN pg_type t USING (oid) WHERE t.typnotnull AND NOT n.is_whole
    UNION ALL
    SELECT concat_ws('_', left(k.conname, 40), k.oid, n.attnum),
           'CHECK (' || test || ')' || CASE WHEN k.convalidated THEN '' ELSE ' NOT VALID' END, false, ARRAY[n.attname],
           CASE WHEN k.convalidated THEN 'WHERE NOT ' || test END, k.conbin::text, NULL
    FROM typed n JOIN pg_constraint k ON k.contypid = n.oid AND k.contype = 'c', LATERAL (
        SELECT string_agg(CASE token[1] WHEN 'VALUE' THEN quote_ident(n.attname) ELSE token[1] END, '' ORDER BY place) AS test
        FROM regexp_matches(pg_get_expr(k.conbin, 0), $$'[^']*'|"[^"]*"|\w+|.$$, 'g') WITH ORDINALITY tokens (token, place)
        WHERE n.is_whole) tests
    UNION ALL
    SELECT concat_ws('_', p.name, nullif(p.oid, :table), 'partition_bounds'), 'CHECK (' || test || ')', false, ARRAY(
               SELECT attname FROM pg_depend JOIN pg_attribute ON (attrelid, attnum) = (objid, objsubid)
               WHERE classid = 'pg_class'::regclass AND objid = p.oid AND refobjid = p.oid AND deptype = 'i' ORDER BY attnum),
           'WHERE NOT (' || test || ')', p.partexprs::text, CASE WHEN p.partstrat = 'r' THEN p.partcollation::oid[] END
    FROM partitionings p
), draws AS (
    SELECT objid AS oid, refobjsubid AS attnum, true AS is_owned FROM pg_depend
    WHERE classid = 'pg_class'::regclass AND refclassid = 'pg_class'::regclass AND refobjid = :table
    UNION ALL
    SELECT d.objid, a.attnum, false FROM pg_depend d JOIN pg_attribute v ON (v.attrelid, v.attnum) = (d.refobjid, d.refobjsubid)
    JOIN pg_attribute a ON a.attrelid = :table AND a.attname = v.attname
    WHERE d.classid = 'pg_class'::regclass AND d.refclassid = 'pg_class'::regclass AND d.refobjid = ANY (ARRAY(TABLE tree))
    UNION ALL
    SELECT p.refobjid, d.adnum, false FROM pg_attrdef d JOIN pg_depend p ON p.objid = d.oid
    WHERE d.adrelid = :table AND p.classid = 'pg_attrdef'::regclass AND p.refclassid = 'pg_class'::regclass
    UNION ALL
    SELECT p.refobjid, n.attnum, false FROM typed n JOIN pg_depend p ON p.objid = n.oid
    WHERE p.classid = 'pg_type'::regclass AND p.refclassid = 'pg_class'::regclass
), expressions AS (
    SELECT a.attnum, a.attname, coalesce(pg_get_expr(d.adbin, d.adrelid), pg_get_expr(t.typdefaultbin, 0), '') AS expression
    FROM pg_attribute a JOIN pg_type t ON t.oid = a.atttypid LEFT JOIN pg_attrdef d ON d.adrelid = a.attrelid AND d.adnum = a.attnum
    WHERE a.attrelid = :table AND (d.oid IS NOT NULL OR t.typdefaultbin IS NOT NULL)
)
SELECT json_build_object(
    'version', (:version),
    'indexes', ARRAY(SELECT document FROM indexes WHERE is_root AND document ->> 'definition' IS NOT NULL ORDER BY oid),
    'partition_keys', ARRAY(SELECT document FROM indexes WHERE NOT is_root AND document ->> 'definition' IS NOT NULL ORDER BY oid),
    'constraints', ARRAY(
        SELECT json_build_object(
            'name', name, 'definition', coalesce(definition, ''), 'is_foreign_key', is_foreign_key, 'columns', columns,
            'needs_locale', EXISTS (:needs_locale) OR EXISTS (:needs_encoding) OR EXISTS (SELECT FROM (:locales) l WHERE oid = ANY (ordered_by) AND NOT is_by_code_point),
            'breach', breach)
        FROM constraints ORDER BY name),
    'required', ARRAY(SELECT DISTINCT attname FROM typed JOIN pg_type USING (oid) WHERE typnotnull AND is_whole ORDER BY 1),
    'expressions', (SELECT coalesce(json_object_agg(attname, expression), '{}') FROM expressions),
    'sequences', ARRAY(
        SELECT json_build_object(
            'column', a.attname, 'identity', a.attidentity, 'is_owned', uses.is_owned, 'sequence', s.sequence,
            'is_legible', coalesce(e.expression ~ $re$^\(*('[^'0-9]*'::text \|\| )?\(*nextval\('[^']*'::regclass\)+(::(text|integer|bigint))?\)*$$re$,
                                   a.attidentity <> ''))
        FROM (SELECT oid, attnum, bool_or(is_owned) AS is_owned FROM draws GROUP BY oid, attnum) uses
        JOIN (:sequences) s USING (oid)
        JOIN pg_attribute a ON a.attrelid = :table AND a.attnum = uses.attnum
        LEFT JOIN expressions e ON e.attnum = a.attnum
        ORDER BY a.attnum, uses.oid),
    'left_behind', ARRAY(
        -- One that is enabled only for replicas has no effect on the application's statements.
        SELECT concat(CASE WHEN tgenabled IN ('D', 'R') THEN 'disabled ' END, 'trigger ', quote_ident(tgname))
        FROM pg_trigger WHERE tgrelid IN (TABLE tree) AND NOT tgisinternal
        UNION
        -- Weir would enforce such a key, and act for it.
        SELECT concat('suspension of constraint ', quote_ident(conname), ', whose triggers are disabled')
        FROM pg_trigger JOIN pg_constraint k ON k.oid = tgconstraint
        WHERE tgrelid IN (TABLE tree) AND tgisinternal AND tgenabled IN ('D', 'R')
        UNION
        SELECT concat(CASE WHEN NOT relrowsecurity THEN 'disabled ' END, coalesce('policy ' || quote_ident(polname), 'row security'))
        FROM pg_class c LEFT JOIN pg_policy ON polrelid = c.oid WHERE c.oid IN (TABLE tree) AND (relrowsecurity OR polname IS NOT NULL)
        UNION
        SELECT concat(CASE WHEN ev_enabled IN ('D', 'R') THEN 'disabled ' END, 'rule ', quote_ident(rulename))
        FROM pg_rewrite WHERE ev_class IN (TABLE tree)
        ORDER BY 1))
