CREATE TABLE stories (
    id        bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    title     text NOT NULL CHECK (title <> ''),
    posted_at timestamptz NOT NULL DEFAULT now()
);

CREATE TABLE votes (
    story_id bigint REFERENCES stories,
    voter    text,
    PRIMARY KEY (story_id, voter)
);

CREATE TABLE comments (
    story_id  bigint REFERENCES stories,
    id        bigint GENERATED ALWAYS AS IDENTITY,
    author    text NOT NULL,
    body      text NOT NULL CHECK (body <> ''),
    posted_at timestamptz NOT NULL DEFAULT now(),
    PRIMARY KEY (story_id, id)
);

-- One view for each thing that a page shows.

CREATE MATERIALIZED VIEW story WITH (key = 'id') AS
SELECT s.id, s.title, s.posted_at,
       (SELECT count(*) FROM votes v WHERE v.story_id = s.id) AS votes,
       (SELECT count(*) FROM comments c WHERE c.story_id = s.id) AS comments
FROM stories s;

CREATE MATERIALIZED VIEW thread WITH (key = 'story_id') AS
SELECT story_id, id, author, body, posted_at FROM comments ORDER BY id;

-- Stories leave it by themselves when they are two days old.
CREATE MATERIALIZED VIEW front_page AS
SELECT id, title, votes, comments FROM story
WHERE posted_at > now() - interval '2 days'
ORDER BY votes DESC, id DESC LIMIT 25;
