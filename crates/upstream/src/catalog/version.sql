-- Changes with the indexes, constraints and defaults of one table, and takes no lock on it.
WITH RECURSIVE tree AS (
    SELECT :table::oid AS oid UNION ALL SELECT inhrelid FROM tree JOIN pg_inherits ON inhparent = oid
)
SELECT concat(count(*), ' ', sum(xmin::text::int8)) FROM (
    SELECT xmin FROM pg_index WHERE indrelid = ANY (ARRAY(TABLE tree))
    UNION ALL SELECT xmin FROM pg_constraint WHERE conrelid = ANY (ARRAY(TABLE tree) || 0::oid)
    UNION ALL SELECT xmin FROM pg_attribute WHERE attrelid = ANY (ARRAY(TABLE tree))
    UNION ALL SELECT xmin FROM pg_attrdef WHERE adrelid = :table
) versions
