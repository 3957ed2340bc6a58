TABLE users ORDER BY id;
TABLE stories ORDER BY id;
TABLE audit.visits;
TABLE busy ORDER BY id;
TABLE counts ORDER BY id;
SELECT md5(string_agg(c::text, '' ORDER BY id)) FROM "Comments" c;
SELECT md5(string_agg(t::text, '' ORDER BY path)) FROM threads t;
SELECT sequencename, increment_by, last_value FROM pg_sequences ORDER BY 1;
SELECT conname, contype, convalidated FROM pg_constraint WHERE connamespace = 'public'::regnamespace ORDER BY 1;
SELECT indexdef FROM pg_indexes WHERE schemaname = 'public' ORDER BY indexname;
SELECT obj_description('users'::regclass);
\df (slug|replies|by_author)
\sf slug
TABLE boards;
TABLE top;
TABLE last;
