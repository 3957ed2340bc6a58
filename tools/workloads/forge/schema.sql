CREATE TABLE members (id bigint PRIMARY KEY, name text NOT NULL, is_active boolean NOT NULL);

CREATE TABLE repos (id bigint PRIMARY KEY, org_id bigint NOT NULL, name text NOT NULL, is_private boolean NOT NULL, is_archived boolean NOT NULL);
CREATE INDEX ON repos (org_id);

CREATE TABLE issues (
    id bigint PRIMARY KEY,
    repo_id bigint NOT NULL,
    poster_id bigint NOT NULL,
    milestone_id bigint,
    title text NOT NULL,
    is_pull boolean NOT NULL,
    is_closed boolean NOT NULL,
    priority int NOT NULL,
    updated_at timestamptz NOT NULL
);
CREATE INDEX ON issues (repo_id, is_closed, is_pull, updated_at DESC, id DESC);
CREATE INDEX ON issues (poster_id, updated_at DESC, id DESC);
CREATE INDEX ON issues (milestone_id, updated_at DESC, id DESC);

CREATE TABLE issue_labels (issue_id bigint, label_id bigint, PRIMARY KEY (issue_id, label_id));
CREATE INDEX ON issue_labels (label_id, issue_id);

CREATE TABLE assignees (issue_id bigint, member_id bigint, PRIMARY KEY (issue_id, member_id));
CREATE INDEX ON assignees (member_id, issue_id);

CREATE TABLE comments (id bigint PRIMARY KEY, issue_id bigint NOT NULL, poster_id bigint NOT NULL, is_review boolean NOT NULL, created_at timestamptz NOT NULL);
CREATE INDEX ON comments (issue_id, created_at);

CREATE TABLE tracked_times (id bigint PRIMARY KEY, issue_id bigint NOT NULL, seconds int NOT NULL, is_deleted boolean NOT NULL);
CREATE INDEX ON tracked_times (issue_id);
