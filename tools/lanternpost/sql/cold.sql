-- The view that a storm falls on. It shares no state with the others, so every new key is a real fill.
-- read:   SELECT story_id, votes FROM cold_votes WHERE story_id = $1
-- key:    story
-- weight: 0
-- rows:   story_votes($1), at most 1
-- check:  story_id = $1, votes = story_votes($1)
CREATE MATERIALIZED VIEW cold_votes WITH (key = 'story_id') AS
SELECT story_id, count(*) AS votes
FROM votes
WHERE account_id > 0
GROUP BY story_id;
