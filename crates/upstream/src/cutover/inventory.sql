-- Each table of the database, as a `Relation`. A partitioned one is listed by its partitions, if it has any.
WITH publication AS (SELECT oid, puballtables FROM pg_publication WHERE pubname IN (:publications))
SELECT json_build_object(
    'oid', c.oid::int8,
    'name', format('%I.%I', n.nspname, c.relname),
    'is_chosen', :is_managed OR EXISTS (SELECT FROM publication WHERE puballtables)
        OR EXISTS (SELECT FROM pg_publication_namespace JOIN publication p ON p.oid = pnpubid WHERE pnnspid = n.oid),
    'obstacle', CASE WHEN c.relkind = 'f' THEN 'it is a foreign table' WHEN c.relpersistence = 'u' THEN 'it is unlogged' ELSE (
        SELECT format('it belongs to extension %I', extname) FROM pg_depend JOIN pg_extension e ON e.oid = refobjid
        WHERE classid = 'pg_class'::regclass AND objid = c.oid AND deptype = 'e') END)
FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
WHERE c.oid >= 16384 AND c.relpersistence <> 't'
  AND (c.relkind IN ('r', 'f') OR c.relkind = 'p' AND NOT EXISTS (SELECT FROM pg_inherits WHERE inhparent = c.oid))
ORDER BY n.nspname, c.relname
