-- What PostgreSQL needs in order to stand in for Weir.

CREATE ROLE guest LOGIN;
-- In Weir a column's default draws from its sequence without any privilege.
ALTER DEFAULT PRIVILEGES GRANT ALL ON SEQUENCES TO guest;
CREATE SCHEMA oracle;

-- Makes a change that PostgreSQL refuses beneath a view: drops every view, runs `change` or gives the
-- view `replaced` a new query, and creates them again. PostgreSQL writes a view's query with every name
-- qualified and every `*` expanded, so the views above keep their meaning.
CREATE FUNCTION oracle.beneath_views(change text, replaced text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    queries jsonb;
    grants text;
    view text;
    missing int;
BEGIN
    SELECT coalesce(jsonb_object_agg(viewname, definition), '{}') INTO queries
    FROM pg_views WHERE schemaname = 'public';
    SELECT string_agg(format('GRANT %s ON %s TO %s;', privilege_type, relname,
                             CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END), '')
    INTO grants FROM pg_class, aclexplode(relacl)
    WHERE relkind = 'v' AND relnamespace = 'public'::regnamespace;
    IF replaced IS NOT NULL THEN
        -- The new query's own errors keep their codes.
        EXECUTE format('CREATE VIEW oracle.trial AS %s; DROP VIEW oracle.trial', change);
        queries := queries || jsonb_build_object(replaced, change);
    END IF;
    FOR view IN SELECT jsonb_object_keys(queries) LOOP
        EXECUTE format('DROP VIEW IF EXISTS %s CASCADE', view);
    END LOOP;
    IF replaced IS NULL THEN
        -- A new type has a column's foreign keys made anew, in the order in which their dependencies lie on disk, and
        -- they then act in that order. It is the order of their ages only until a vacuum has left holes.
        IF (SELECT count(*) FROM pg_constraint WHERE contype = 'f') > 1 THEN
            CLUSTER pg_depend USING pg_depend_depender_index;
        END IF;
        EXECUTE change;
    END IF;
    -- Each pass creates the views whose sources are there.
    WHILE queries <> '{}' LOOP
        missing := (SELECT count(*) FROM jsonb_object_keys(queries));
        FOR view IN SELECT jsonb_object_keys(queries) LOOP
            BEGIN
                EXECUTE format('CREATE VIEW %s AS %s', view, queries ->> view);
                queries := queries - view;
            EXCEPTION WHEN syntax_error_or_access_rule_violation THEN
                NULL;
            END;
        END LOOP;
        IF missing = (SELECT count(*) FROM jsonb_object_keys(queries)) THEN
            RAISE dependent_objects_still_exist USING MESSAGE = 'the change would break ' || queries::text;
        END IF;
    END LOOP;
    EXECUTE coalesce(grants, '');
END $$;

-- A digest of all the rows and definitions, to tell whether a transaction changed anything.
CREATE FUNCTION oracle.digest() RETURNS text LANGUAGE sql AS $$
    SELECT md5(concat(
        (SELECT string_agg(concat(relname, relacl, pg_get_viewdef(oid), pg_get_indexdef(oid),
            (SELECT array_agg((attname, atttypid, atttypmod, attnotnull, pg_get_expr(adbin, adrelid))
                              ORDER BY attnum)
             FROM pg_attribute LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum)
             WHERE attrelid = c.oid AND NOT attisdropped),
            (SELECT array_agg(conname || pg_get_constraintdef(oid) ORDER BY conname)
             FROM pg_constraint WHERE conrelid = c.oid),
            CASE relkind WHEN 'r' THEN
                query_to_xml(format('SELECT * FROM %s ORDER BY id', relname), true, false, '')::text
            END), '' ORDER BY relname)
         FROM pg_class c WHERE relnamespace = 'public'::regnamespace),
        (SELECT concat(typnotnull, typdefault,
            (SELECT array_agg(conname || pg_get_constraintdef(oid) ORDER BY conname)
             FROM pg_constraint WHERE contypid = t.oid))
         FROM pg_type t WHERE typname = 'd0'),
        (SELECT count(*) FROM pg_extension),
        (SELECT array_agg(rolname ORDER BY rolname) FROM pg_roles)))
$$;
