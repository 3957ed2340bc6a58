-- The tables that a managed publication is to have.
SELECT oid FROM pg_class c
WHERE oid >= 16384 AND relkind IN ('r', 'p') AND relpersistence = 'p' AND NOT relispartition
  AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = c.oid AND deptype = 'e')
