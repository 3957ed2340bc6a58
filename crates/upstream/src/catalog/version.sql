-- Changes with all that `dependents.sql` says of one table, and takes no lock on it.
WITH RECURSIVE tree AS (
    SELECT :table::oid AS oid UNION ALL SELECT inhrelid FROM tree JOIN pg_inherits ON inhparent = oid
), own (class, oid, version) AS (
    SELECT tableoid, oid, xmin FROM pg_constraint WHERE conrelid = ANY (ARRAY(TABLE tree) || 0::oid)
    UNION ALL SELECT tableoid, oid, xmin FROM pg_attrdef WHERE adrelid = ANY (ARRAY(TABLE tree))
    UNION ALL SELECT tableoid, oid, xmin FROM pg_type WHERE oid >= 16384 AND typtype = 'd'
    UNION ALL SELECT 'pg_class'::regclass, indexrelid, xmin FROM pg_index WHERE indrelid = ANY (ARRAY(TABLE tree))
), named (class, oid, column_number) AS (
    -- What those definitions mention, and what belongs to the table.
    SELECT refclassid, refobjid, refobjsubid FROM own JOIN pg_depend ON (classid, objid) = (class, oid)
    UNION
    SELECT classid, objid, 0 FROM pg_depend
    WHERE refclassid = 'pg_class'::regclass AND refobjid = ANY (ARRAY(TABLE tree)) AND deptype <> 'n'
)
SELECT concat(count(*), ' ', sum(hashtextextended(fact, 0))) FROM (
    SELECT concat(oid, '.', version) FROM own
    UNION ALL SELECT concat(attrelid, '.', attnum, '.', xmin) FROM pg_attribute WHERE attrelid = ANY (ARRAY(TABLE tree))
    UNION ALL SELECT concat(inhrelid, '.', xmin) FROM pg_inherits WHERE inhrelid = ANY (ARRAY(TABLE tree))
    UNION ALL SELECT concat(oid, (pg_identify_object(class, oid, column_number)).identity) FROM named
    UNION ALL SELECT concat('t', oid, tgenabled) FROM pg_trigger WHERE tgrelid = ANY (ARRAY(TABLE tree)) AND (NOT tgisinternal OR tgenabled <> 'O')
    UNION ALL SELECT concat('r', oid, ev_enabled) FROM pg_rewrite WHERE ev_class = ANY (ARRAY(TABLE tree))
    UNION ALL SELECT concat('s', oid) FROM pg_class WHERE oid = ANY (ARRAY(TABLE tree)) AND relrowsecurity
    UNION ALL SELECT s::text FROM named JOIN pg_sequence s ON seqrelid = oid
    UNION ALL SELECT e::text FROM named JOIN pg_enum e ON enumtypid = named.oid
) facts (fact)
