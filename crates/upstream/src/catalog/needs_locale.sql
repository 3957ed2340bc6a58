-- The calls in the expression `nodes` that order text, or tell letters and their cases, by other rules than Weir would.
SELECT FROM regexp_matches(nodes, '\{([^{}]*) :inputcollid (\d+)', 'g') node
JOIN (:locales) l ON l.oid = node[2]::oid
LEFT JOIN pg_proc f ON f.oid = substring(node[1], 'funcid (\d+)')::oid
WHERE NOT l.is_by_code_point AND (node[1] ~ '^MINMAX' OR f.proname ~ '(_|bpchar|text)(lt|le|gt|ge|cmp|larger|smaller)$')
   OR f.proname ~ '^(lower|upper|initcap|casefold)$|icn?like|regex|citext'
      AND (l.cases ~ '^(icu|tr|az|PG_UNICODE)'
           OR l.oid = 100 AND l.cases IN ('C', 'POSIX') AND nodes ~ ':varcollid 0 ')
UNION ALL
SELECT FROM regexp_matches(nodes, ':inputcollids \(o ([\d ]+)\)', 'g') row_comparison
JOIN (:locales) l ON l.oid = ANY (string_to_array(row_comparison[1], ' ')::oid[])
WHERE NOT l.is_by_code_point
