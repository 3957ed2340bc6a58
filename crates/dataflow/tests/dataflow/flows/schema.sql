CREATE TABLE users (id bigint PRIMARY KEY, name text);
CREATE TABLE follows (follower bigint, followee bigint, PRIMARY KEY (follower, followee));
CREATE TABLE stories (id bigint PRIMARY KEY, author bigint, title text, posted timestamptz);
CREATE TABLE votes (user_id bigint, story_id bigint, PRIMARY KEY (user_id, story_id));
CREATE TABLE comments (id bigint PRIMARY KEY, story_id bigint, author bigint, parent bigint);
CREATE TABLE markers (user_id bigint, story_id bigint, seen bigint, PRIMARY KEY (user_id, story_id));
