-- Sets `weir.unconvertible` to a pattern for the characters in the catalog that the server cannot convert to UTF-8.
DO $$
DECLARE
    letter text;
    pattern text := '^$';
BEGIN
    FOR letter IN
        SELECT DISTINCT string_to_table(words, NULL) FROM (
            SELECT concat(attname, attmissingval) FROM pg_attribute UNION ALL SELECT enumlabel::text FROM pg_enum
            UNION ALL SELECT relname::text FROM pg_class UNION ALL SELECT nspname::text FROM pg_namespace
            UNION ALL SELECT typname::text FROM pg_type UNION ALL SELECT conname::text FROM pg_constraint) texts (words)
        WHERE words ~ '[^[:ascii:]]'
    LOOP
        BEGIN
            PERFORM convert_to(letter, 'UTF8');
        EXCEPTION WHEN data_exception THEN
            pattern := pattern || '|' || letter;
        END;
    END LOOP;
    PERFORM set_config('weir.unconvertible', pattern, false);
END$$
