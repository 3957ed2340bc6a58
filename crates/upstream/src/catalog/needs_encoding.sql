-- The calls in the expression `nodes` that go by the bytes of text, or by characters that are bytes, unless those are UTF-8's.
SELECT FROM regexp_matches(nodes, 'funcid (\d+)', 'g') call JOIN pg_proc f ON f.oid = call[1]::oid, current_setting('server_encoding') encoding
WHERE encoding <> 'UTF8' AND (f.proargtypes::regtype[] && '{text, bpchar, varchar}' OR f.proname = 'chr') AND CASE encoding
    WHEN 'SQL_ASCII' THEN f.proname !~ '^(text|bpchar)(eq|ne|lt|le|gt|ge|cat)?$|^(lower|upper|starts_with|date_.*|extract|timezone)$|json'
    ELSE f.proname ~ '^(md5|octet_length|bit_length|ascii|chr|digest|hmac|crypt|decode|hash.*|uuid_generate_v[35])$' END
