-- The `Dependents` of one table. PostgreSQL prints their definitions under a lock on that table.
SELECT json_build_object(
    'indexes', ARRAY(
        SELECT json_build_object(
            'name', x.relname,
            'definition', pg_get_indexdef(x.oid),
            'is_unique', i.indisunique,
            'timing', CASE WHEN i.indimmediate THEN 'NotDeferrable'
                WHEN EXISTS (SELECT FROM pg_constraint WHERE conrelid = c.oid AND conindid = x.oid AND condeferred) THEN 'InitiallyDeferred'
                ELSE 'InitiallyImmediate' END,
            'is_constraint', EXISTS (SELECT FROM pg_constraint WHERE conrelid = c.oid AND conindid = x.oid AND contype IN ('p', 'u')))
        FROM pg_index i JOIN pg_class x ON x.oid = i.indexrelid
        WHERE i.indrelid = c.oid AND i.indisvalid AND NOT i.indisexclusion AND NOT (i.indisprimary AND i.indimmediate)
          AND pg_get_indexdef(x.oid) IS NOT NULL
        ORDER BY x.oid),
    'constraints', ARRAY(
        SELECT json_build_object('name', conname, 'definition', coalesce(pg_get_constraintdef(oid), ''), 'is_foreign_key', contype = 'f')
        FROM pg_constraint WHERE conrelid = c.oid AND contype IN ('c', 'f', 'x') AND conparentid = 0 ORDER BY oid),
    'expressions', (
        SELECT coalesce(json_object_agg(a.attname, coalesce(pg_get_expr(d.adbin, d.adrelid), pg_get_expr(t.typdefaultbin, 0), '')), '{}')
        FROM pg_attribute a
        JOIN pg_type t ON t.oid = a.atttypid
        LEFT JOIN pg_attrdef d ON d.adrelid = c.oid AND d.adnum = a.attnum
        WHERE a.attrelid = c.oid AND (d.oid IS NOT NULL OR t.typdefaultbin IS NOT NULL)),
    'sequences', ARRAY(
        SELECT json_build_object('column', a.attname, 'identity', a.attidentity, 'is_owned', uses.is_owned, 'sequence', s.sequence)
        FROM (SELECT oid, attnum, bool_or(is_owned) AS is_owned FROM (
                  SELECT objid AS oid, refobjsubid AS attnum, true AS is_owned FROM pg_depend
                  WHERE classid = 'pg_class'::regclass AND refclassid = 'pg_class'::regclass AND refobjid = c.oid
                  UNION ALL
                  SELECT p.refobjid, d.adnum, false FROM pg_attrdef d JOIN pg_depend p ON p.objid = d.oid
                  WHERE d.adrelid = c.oid AND p.classid = 'pg_attrdef'::regclass AND p.refclassid = 'pg_class'::regclass
              ) ways GROUP BY oid, attnum) uses
        JOIN (:sequences) s USING (oid)
        JOIN pg_attribute a ON a.attrelid = c.oid AND a.attnum = uses.attnum
        ORDER BY a.attnum, uses.oid),
    'left_behind', ARRAY(
        SELECT 'trigger ' || quote_ident(tgname) FROM pg_trigger WHERE tgrelid = c.oid AND NOT tgisinternal
        UNION
        SELECT 'policy ' || quote_ident(polname) FROM pg_policy WHERE polrelid = c.oid
        UNION
        SELECT 'rule ' || quote_ident(rulename) FROM pg_rewrite WHERE ev_class = c.oid
        UNION
        SELECT 'the deferral of constraint ' || quote_ident(conname) FROM pg_constraint
        WHERE conrelid = c.oid AND condeferrable AND contype IN ('p', 'u')
        UNION
        SELECT 'the constraint of domain ' || format_type(t.oid, NULL) FROM pg_attribute a JOIN pg_type t ON t.oid = a.atttypid
        WHERE a.attrelid = c.oid AND (t.typnotnull OR EXISTS (SELECT FROM pg_constraint WHERE contypid = t.oid))
        ORDER BY 1))
FROM pg_class c WHERE c.oid = to_regclass(:table)
