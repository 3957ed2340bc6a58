-- The view that is added under load. No other view reads markers by story, so its index is new too.
-- read:   SELECT story_id, readers FROM story_readers WHERE story_id = $1
-- key:    story
-- weight: 4
-- rows:   story_readers($1), at most 1
-- check:  story_id = $1, readers = story_readers($1)
-- index:  read_markers (story_id)
CREATE MATERIALIZED VIEW story_readers WITH (key = 'story_id') AS
SELECT story_id, count(*) AS readers
FROM read_markers
GROUP BY story_id;
