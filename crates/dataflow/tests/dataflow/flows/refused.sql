CREATE MATERIALIZED VIEW ages WITH (key = 'id') AS SELECT id, now() - posted AS age FROM stories;

CREATE MATERIALIZED VIEW fresh_or_mine AS SELECT id FROM stories WHERE posted > now() OR author = 1;

CREATE MATERIALIZED VIEW shuffled AS SELECT id FROM stories ORDER BY random() LIMIT 1;

CREATE MATERIALIZED VIEW backwards AS SELECT id FROM stories LIMIT -1;
