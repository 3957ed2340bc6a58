-- Changes whenever `shapes.sql` could give something else. Each new version of a row has another `xmin`, but not always a later one.
-- It goes with `object_names.sql` for the `types` that are in use.
WITH attribute AS (
    SELECT xmin, atttypid FROM pg_attribute WHERE attnum > 0 AND attrelid = ANY (ARRAY(
        SELECT oid FROM pg_class WHERE oid >= 16384 AND relpersistence = 'p' AND relkind IN ('r', 'p', 'c')))
)
SELECT concat(count(*), ' ', sum(hashtextextended(xmin::text, 0))) AS versions,
       ARRAY(SELECT atttypid FROM attribute UNION SELECT typbasetype FROM pg_type WHERE oid >= 16384)::regtype[] AS types
FROM (
    SELECT xmin FROM pg_class WHERE oid >= 16384 AND relpersistence <> 't' AND relkind IN ('r', 'p', 'f', 'v', 'm', 'S')
    UNION ALL SELECT xmin FROM attribute
    UNION ALL SELECT i.xmin FROM pg_index i JOIN pg_class c ON c.oid = i.indrelid
        WHERE i.indrelid >= 16384 AND c.oid >= 16384 AND c.relpersistence = 'p' AND c.relkind IN ('r', 'p')
    UNION ALL SELECT d.xmin FROM pg_attrdef d JOIN pg_class c ON c.oid = d.adrelid WHERE c.relpersistence = 'p'
    UNION ALL SELECT xmin FROM pg_enum
    UNION ALL SELECT xmin FROM pg_type WHERE oid >= 16384 AND typtype = 'e'
    UNION ALL SELECT xmin FROM pg_inherits
    UNION ALL SELECT xmin FROM pg_namespace
    UNION ALL SELECT xmin FROM pg_publication
    UNION ALL SELECT xmin FROM pg_publication_rel
    UNION ALL SELECT xmin FROM pg_publication_namespace
) versions
