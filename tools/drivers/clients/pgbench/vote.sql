\set story random(1, 5)
\set voter random(1, 1000000)
\startpipeline
INSERT INTO votes VALUES (:story, :voter) ON CONFLICT DO NOTHING;
SELECT score FROM scores WHERE id = :story;
\endpipeline
