CREATE MATERIALIZED VIEW ages WITH (key = 'id') AS SELECT id, now() - posted AS age FROM stories;

CREATE MATERIALIZED VIEW not_now AS SELECT id FROM stories WHERE now() - posted > now() - now();

CREATE MATERIALIZED VIEW shuffled AS SELECT id FROM stories ORDER BY random() LIMIT 1;

CREATE MATERIALIZED VIEW backwards AS SELECT id FROM stories LIMIT -1;
