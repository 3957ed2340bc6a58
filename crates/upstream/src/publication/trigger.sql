-- Made by Weir, and removed by DROP SUBSCRIPTION. It keeps Weir's publication from making any table refuse updates.
DECLARE
    unsafe record;
BEGIN
    IF tg_tag !~ '^(ALTER TABLE|ALTER TYPE|DROP .*|.* PUBLICATION)$' THEN
        RETURN;
    END IF;
    FOR unsafe IN
        SELECT r.oid::regclass AS name, p.pubname, r.relreplident = 'f' AS is_full, refuses_whole_rows,
               substring(obj_description(p.oid, 'pg_publication'), '[{].*') AS identities
        FROM pg_publication p JOIN pg_publication_rel l ON l.prpubid = p.oid JOIN pg_class r ON r.oid = l.prrelid, LATERAL (:identity) i
        WHERE p.pubname IN (:publications) AND NOT has_key AND (r.relreplident <> 'f' OR refuses_whole_rows)
          -- Only what this transaction is altering, or has published.
          AND r.oid = ANY (ARRAY(
              SELECT coalesce(relid, relation) FROM pg_locks LEFT JOIN pg_partition_tree(
                  CASE WHEN tg_tag ~ 'PUBLICATION' AND pid = pg_backend_pid() THEN relation END) ON true
              WHERE pid = pg_backend_pid() AND mode IN ('ShareUpdateExclusiveLock', 'AccessExclusiveLock')))
    LOOP
        DECLARE
            former_index text := unsafe.identities::json -> unsafe.name::oid::text ->> 1;
        BEGIN
            -- Each of these calls this function again, which takes the next step if need be.
            EXECUTE CASE
                WHEN NOT unsafe.refuses_whole_rows THEN format('ALTER TABLE ONLY %s REPLICA IDENTITY FULL', unsafe.name)
                WHEN NOT unsafe.is_full OR unsafe.identities::json -> unsafe.name::oid::text IS NULL
                    THEN format('ALTER PUBLICATION %I DROP TABLE ONLY %s', unsafe.pubname, unsafe.name)
                WHEN former_index IS NULL THEN format('ALTER TABLE ONLY %s REPLICA IDENTITY DEFAULT', unsafe.name)
                ELSE format('ALTER TABLE ONLY %s REPLICA IDENTITY USING INDEX %I', unsafe.name, former_index) END;
        EXCEPTION WHEN OTHERS THEN
            RAISE LOG 'Weir cannot mend the replica identity of %: %', unsafe.name, SQLERRM;
        END;
    END LOOP;
EXCEPTION WHEN OTHERS THEN
    RAISE LOG 'Weir cannot check replica identities: %', SQLERRM;
END
