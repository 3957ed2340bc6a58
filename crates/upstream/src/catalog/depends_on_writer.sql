-- The calls in the expression `nodes` that print a float or a bytea. PostgreSQL takes those for immutable, though
-- their text depends on the `extra_float_digits` or the `bytea_output` of whoever wrote the row.
WITH piece AS (
    -- What follows a brace, up to the next, belongs to one node.
    SELECT nth, found[1] AS fields, sum(CASE WHEN starts_with(found[1], '{') THEN 1 ELSE -1 END) OVER (ORDER BY nth) AS depth
    FROM regexp_matches(nodes, '[{}][^{}]*', 'g') WITH ORDINALITY pieces (found, nth)
)
SELECT FROM piece argument, LATERAL (
    SELECT fields FROM piece WHERE nth < argument.nth AND depth = argument.depth - 1 AND starts_with(fields, '{') ORDER BY nth DESC LIMIT 1) caller
WHERE (SELECT typoutput FROM pg_type
       WHERE oid = substring(argument.fields, ':(?:(?:var|const|\w*result|case|coalesce|minmax|refres)type|typeId) (\d+)')::oid)
      IN ('float4out'::regproc, 'float8out'::regproc, 'byteaout'::regproc)
  AND (starts_with(caller.fields, '{COERCEVIAIO') OR (
       SELECT prorettype = 'cstring'::regtype OR proargtypes::regtype[] && '{anyelement, anynonarray}' AND prorettype = 'text'::regtype
       FROM pg_proc WHERE oid = substring(caller.fields, 'funcid (\d+)')::oid))
