-- Each collation, with the locale that gives it its cases, and whether it orders text as Weir does.
SELECT o.oid, o.collisdeterministic AS is_deterministic, coalesce(l.whole, o.collctype, d.datctype) AS cases,
       coalesce(l.whole, o.collcollate, d.datcollate) ~* '^(C|POSIX|C\.utf-?8|PG_UNICODE_FAST)$' AS is_by_code_point,
       CASE WHEN o.collprovider <> 'd' THEN o.collname::text
            ELSE coalesce(to_jsonb(d) ->> 'daticulocale', to_jsonb(d) ->> 'datlocale', d.datcollate) END AS name
FROM pg_collation o, pg_database d, LATERAL (
    SELECT CASE WHEN o.collprovider = 'i' OR o.collprovider = 'd' AND d.datlocprovider = 'i' THEN 'icu'
                WHEN o.collprovider = 'b' THEN to_jsonb(o) ->> 'colllocale'
                WHEN o.collprovider = 'd' AND d.datlocprovider = 'b' THEN to_jsonb(d) ->> 'datlocale' END) l (whole)
WHERE d.datname = current_database()
