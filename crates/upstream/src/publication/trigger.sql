-- Made by Weir, and removed by DROP SUBSCRIPTION. It keeps Weir's publication from making any table refuse updates.
DECLARE
    tables oid[];
    unsafe record;
    restorations jsonb;
    outdated regprocedure;
BEGIN
    -- Its own statements fire it too.
    IF current_setting('weir.is_mending', true) = 'on' THEN
        RETURN;
    ELSIF tg_event = 'sql_drop' AND tg_tag <> 'ALTER TABLE' THEN
        tables := ARRAY(
            SELECT objid FROM pg_event_trigger_dropped_objects() WHERE object_type IN ('table', 'table column') AND NOT is_temporary
            UNION
            -- Nothing says any longer whose index it was.
            SELECT oid FROM pg_class WHERE relreplident = 'i'
              AND EXISTS (SELECT FROM pg_event_trigger_dropped_objects() WHERE object_type = 'index' AND (original OR normal))
              AND oid IN (SELECT relation FROM pg_locks WHERE pid = pg_backend_pid()));
    ELSIF tg_event = 'ddl_command_end' AND tg_tag IN ('ALTER TABLE', 'CREATE PUBLICATION', 'ALTER PUBLICATION') THEN
        tables := ARRAY(
            WITH RECURSIVE command AS (
                SELECT classid, objid FROM pg_event_trigger_ddl_commands()
            ), level (oids) AS (
                -- With a row for each table, the planner would expect 100,000, and each statement would allocate for them.
                SELECT array_agg(CASE classid WHEN 'pg_class'::regclass THEN objid ELSE (SELECT prrelid FROM pg_publication_rel WHERE oid = objid) END)
                FROM command
                UNION ALL SELECT ARRAY(SELECT inhrelid FROM pg_inherits WHERE inhparent = ANY (oids)) FROM level WHERE oids <> '{}'
            )
            SELECT unnest(array_remove(oids, NULL)) FROM level
            UNION
            -- A publication's options and schemas can bear on any table.
            SELECT oid FROM pg_class WHERE relreplident = 'f'
              AND EXISTS (SELECT FROM command WHERE classid IN ('pg_publication'::regclass, 'pg_publication_namespace'::regclass)));
    END IF;
    IF coalesce(tables, '{}') = '{}' THEN
        RETURN;
    END IF;
    PERFORM set_config('weir.is_mending', 'on', true);
    -- The second pass is for tables that have their own identities back, and still no key.
    FOR pass IN 1..2 LOOP
        FOR unsafe IN
            SELECT r.oid, r.oid::regclass AS name, r.relreplident, refuses_whole_rows, p.oid AS publication, p.pubname
            FROM pg_publication p JOIN pg_publication_rel l ON l.prpubid = p.oid JOIN pg_class r ON r.oid = l.prrelid, LATERAL (:identity) i
            WHERE p.pubname IN (:publications) AND NOT has_key AND (r.relreplident <> 'f' OR refuses_whole_rows AND pass = 1)
              AND r.oid = ANY (tables) AND l.prrelid = ANY (tables)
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
    -- An older snapshot may lack a table, its identity or its listing. These calls see the present, and Weir publishes the table again.
    -- Each may wait for a lock, and its timeout must not undo the rest.
    IF current_setting('transaction_isolation') IN ('repeatable read', 'serializable') THEN
        BEGIN
            tables := tables || ARRAY(SELECT relid::oid FROM unnest(tables) id, pg_partition_tree(id));
        EXCEPTION WHEN OTHERS THEN
            RAISE LOG 'Weir cannot list partitions: %', SQLERRM;
        END;
        FOR unsafe IN
            SELECT DISTINCT pubname, id::regclass AS name FROM unnest(ARRAY[:publications]) pubname, unnest(tables) id
            WHERE pg_relation_is_publishable(id) AND NOT EXISTS (
                SELECT FROM pg_class r, LATERAL (:identity) i
                WHERE r.oid = id AND (r.relkind = 'p' OR r.relreplident = 'f' AND NOT refuses_whole_rows))
        LOOP
            BEGIN
                -- Whether it is listed shows only by trying: `pg_get_publication_tables` would lock all that are.
                IF pg_get_replica_identity_index(unsafe.name) IS NULL THEN
                    EXECUTE format('ALTER PUBLICATION %I DROP TABLE ONLY %s', unsafe.pubname, unsafe.name);
                END IF;
            EXCEPTION WHEN undefined_object THEN
                NULL;
            WHEN OTHERS THEN
                RAISE LOG 'Weir cannot stop publishing %: %', unsafe.name, SQLERRM;
            END;
        END LOOP;
    END IF;
    FOR outdated IN
        SELECT note FROM unnest(tables) id, to_regprocedure(format('%I.identity_of_%s()', :schema, id)) note
        WHERE note IS NOT NULL AND (SELECT relreplident FROM pg_class WHERE oid = id) IS DISTINCT FROM 'f'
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
