-- Changes with any name that a value of one of the `types` can be printed as.
SELECT coalesce(sum(hashtext(concat(o.oid, o.name, '.', s.nspname))::int8 & 4294967295), 0) FROM (
    SELECT oid, relname, relnamespace FROM pg_class WHERE types && '{regclass,_regclass}'
    UNION ALL SELECT oid, nspname, oid FROM pg_namespace WHERE types && '{regnamespace,_regnamespace}'
    UNION ALL SELECT oid, typname, typnamespace FROM pg_type
        WHERE oid >= 16384 AND types && '{regtype,_regtype,regprocedure,_regprocedure,regoperator,_regoperator}'
    UNION ALL SELECT oid, proname, pronamespace FROM pg_proc WHERE oid >= 16384 AND types && '{regproc,_regproc,regprocedure,_regprocedure}'
    UNION ALL SELECT oid, oprname, oprnamespace FROM pg_operator WHERE oid >= 16384 AND types && '{regoper,_regoper,regoperator,_regoperator}'
    UNION ALL SELECT oid, collname, collnamespace FROM pg_collation WHERE types && '{regcollation,_regcollation}'
    UNION ALL SELECT oid, cfgname, cfgnamespace FROM pg_ts_config WHERE types && '{regconfig,_regconfig}'
    UNION ALL SELECT oid, dictname, dictnamespace FROM pg_ts_dict WHERE types && '{regdictionary,_regdictionary}'
    UNION ALL SELECT oid, rolname, 0 FROM pg_roles WHERE types && '{regrole,_regrole,aclitem,_aclitem}'
) o (oid, name, namespace) LEFT JOIN pg_namespace s ON s.oid = o.namespace
WHERE coalesce(s.nspname, '') !~ '^pg_(toast|temp)'
