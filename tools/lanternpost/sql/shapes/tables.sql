CREATE TABLE viewers (
    id   bigint PRIMARY KEY,
    name text NOT NULL
);

CREATE TABLE channels (
    id   bigint PRIMARY KEY,
    name text NOT NULL
);

CREATE TABLE videos (
    id         bigint PRIMARY KEY,
    channel_id bigint NOT NULL,
    topic_id   bigint NOT NULL,
    lang       integer NOT NULL,
    title      text NOT NULL
);

CREATE TABLE likes (
    viewer_id bigint,
    video_id  bigint,
    PRIMARY KEY (viewer_id, video_id)
);

CREATE TABLE subscriptions (
    viewer_id  bigint,
    channel_id bigint,
    PRIMARY KEY (viewer_id, channel_id)
);

CREATE TABLE interests (
    viewer_id bigint,
    topic_id  bigint,
    PRIMARY KEY (viewer_id, topic_id)
);

CREATE TABLE comments (
    id        bigint PRIMARY KEY,
    video_id  bigint NOT NULL,
    viewer_id bigint NOT NULL,
    body      text NOT NULL
);
