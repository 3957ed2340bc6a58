-- Made by Weir, and removed by DROP SUBSCRIPTION. It keeps Weir's publication from making any table refuse updates.
DECLARE
    unsafe record;
    restorations jsonb;
    outdated regprocedure;
BEGIN
    -- Its own statements fire it too.
    IF tg_tag !~ '^(ALTER TABLE|ALTER TYPE|DROP .*|.* PUBLICATION)$' OR current_setting('weir.is_mending', true) = 'on' THEN
        RETURN;
    END IF;
    PERFORM set_config('weir.is_mending', 'on', true);
    -- The second pass is for tables that have their own identities back, and still no key.
    FOR pass IN 1..2 LOOP
        FOR unsafe IN
            SELECT r.oid, r.oid::regclass AS name, r.relreplident, refuses_whole_rows, p.oid AS publication, p.pubname
            FROM pg_publication p JOIN pg_publication_rel l ON l.prpubid = p.oid JOIN pg_class r ON r.oid = l.prrelid, LATERAL (:identity) i
            WHERE p.pubname IN (:publications) AND NOT has_key AND (r.relreplident <> 'f' OR refuses_whole_rows AND pass = 1)
              -- Only what this transaction is altering. But a publication can change with no lock on its tables.
              AND (tg_tag ~ 'PUBLICATION' AND r.relreplident = 'f' OR r.oid IN (
                  SELECT relation FROM pg_locks
                  WHERE pid = pg_backend_pid() AND mode IN ('ShareUpdateExclusiveLock', 'AccessExclusiveLock')))
        LOOP
            BEGIN
                IF NOT unsafe.refuses_whole_rows THEN
                    EXECUTE format('ALTER TABLE ONLY %s REPLICA IDENTITY FULL', unsafe.name);
                    EXECUTE format('CREATE OR REPLACE FUNCTION %I.identity_of_%s() RETURNS text LANGUAGE sql AS %L',
                                   :schema, unsafe.oid, format('SELECT %L', unsafe.relreplident));
                    CONTINUE;
                END IF;
                IF restorations IS NULL THEN
                    SELECT (:restorations) INTO restorations
                    FROM CAST(substring(obj_description(unsafe.publication, 'pg_publication'), '[{].*') AS jsonb) recorded;
                END IF;
                EXECUTE CASE WHEN unsafe.relreplident = 'f' AND restorations ? unsafe.oid::text
                    THEN format('ALTER TABLE ONLY %s REPLICA IDENTITY %s', unsafe.name, restorations ->> unsafe.oid::text)
                    ELSE format('ALTER PUBLICATION %I DROP TABLE ONLY %s', unsafe.pubname, unsafe.name) END;
            EXCEPTION WHEN OTHERS THEN
                RAISE LOG 'Weir cannot mend the replica identity of %: %', unsafe.name, SQLERRM;
            END;
        END LOOP;
        EXIT WHEN restorations IS NULL;
    END LOOP;
    FOR outdated IN
        SELECT f.oid FROM pg_proc f JOIN pg_namespace n ON n.oid = pronamespace
        WHERE nspname = :schema::name AND proname ~ '^identity_of_[0-9]+$'
          AND proname::text NOT IN (SELECT 'identity_of_' || oid FROM pg_class WHERE relreplident = 'f')
    LOOP
        BEGIN
            EXECUTE format('DROP FUNCTION %s', outdated);
        EXCEPTION WHEN OTHERS THEN
            RAISE LOG 'Weir cannot drop %: %', outdated, SQLERRM;
        END;
    END LOOP;
    PERFORM set_config('weir.is_mending', 'off', true);
EXCEPTION WHEN OTHERS THEN
    RAISE LOG 'Weir cannot check replica identities: %', SQLERRM;
END
