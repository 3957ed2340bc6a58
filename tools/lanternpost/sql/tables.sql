CREATE TABLE topics (
    id   bigint PRIMARY KEY,
    name text NOT NULL
);

CREATE TABLE accounts (
    id   bigint PRIMARY KEY,
    name text NOT NULL
);

CREATE TABLE follows (
    follower_id bigint,
    followee_id bigint,
    PRIMARY KEY (follower_id, followee_id)
);

CREATE TABLE stories (
    id        bigint PRIMARY KEY,
    author_id bigint NOT NULL,
    topic_id  bigint NOT NULL,
    title     text NOT NULL
);

CREATE TABLE comments (
    id         bigint PRIMARY KEY,
    story_id   bigint NOT NULL,
    author_id  bigint NOT NULL,
    parent_id  bigint,
    body       text NOT NULL,
    created_at timestamptz NOT NULL
);

CREATE TABLE votes (
    account_id bigint,
    story_id   bigint,
    PRIMARY KEY (account_id, story_id)
);

-- When an account last read a story's comments.
CREATE TABLE read_markers (
    account_id bigint,
    story_id   bigint,
    read_at    timestamptz NOT NULL,
    PRIMARY KEY (account_id, story_id)
);

-- The parts whose initial rows are all there.
CREATE TABLE loaded_parts (
    part bigint PRIMARY KEY
);

-- The parts of the load that have run. A second run would not know what the first had written.
CREATE TABLE loads (
    part bigint PRIMARY KEY
);
