-- An issue tracker with many tenants. Every table names its tenant, and every query tests it. Tenant 1 has half of all rows.
CREATE TABLE orgs (id bigint PRIMARY KEY, slug text NOT NULL UNIQUE);
CREATE TABLE users (id bigint PRIMARY KEY, org_id bigint NOT NULL, email text NOT NULL, name text NOT NULL, UNIQUE (org_id, email));
CREATE TABLE projects (id bigint PRIMARY KEY, org_id bigint NOT NULL, code text NOT NULL, archived bool NOT NULL, UNIQUE (org_id, code));
CREATE TABLE issues (id bigint PRIMARY KEY, org_id bigint NOT NULL, project_id bigint NOT NULL, assignee_id bigint, parent_id bigint, status text NOT NULL, points int, updated bigint NOT NULL, due bigint, title text NOT NULL, deleted_at bigint);
CREATE TABLE notes (org_id bigint, id bigint, issue_id bigint NOT NULL, author_id bigint NOT NULL, at bigint NOT NULL, body text NOT NULL, PRIMARY KEY (org_id, id));
CREATE TABLE labelings (id bigint PRIMARY KEY, org_id bigint NOT NULL, issue_id bigint NOT NULL, label text NOT NULL, UNIQUE (issue_id, label));
CREATE TABLE watchers (org_id bigint, issue_id bigint, user_id bigint, seen bigint NOT NULL, PRIMARY KEY (org_id, issue_id, user_id));
CREATE TABLE members (id bigint PRIMARY KEY, org_id bigint NOT NULL, project_id bigint NOT NULL, user_id bigint NOT NULL, UNIQUE (user_id, project_id));
CREATE INDEX ON issues (org_id);
CREATE INDEX ON issues (status);
CREATE INDEX ON issues (project_id, updated);
CREATE INDEX ON issues (assignee_id);
CREATE INDEX ON issues (parent_id);
CREATE INDEX ON notes (issue_id, at);
CREATE INDEX ON labelings (org_id);
CREATE INDEX ON watchers (user_id);
CREATE INDEX ON members (org_id);
INSERT INTO orgs SELECT g, 'o' || g FROM series;
INSERT INTO users SELECT g, 2 - g % 2, 'u' || g || '@x', 'u' || g FROM series;
INSERT INTO projects SELECT g, 2 - g % 2, 'P' || g, g % 10 = 0 FROM series;
INSERT INTO issues SELECT g, 2 - g % 2, CASE WHEN g < 40 THEN 4 - g % 2 ELSE 2 - g % 2 END, CASE WHEN g < 60 THEN 6 - g % 2 ELSE 2 - g % 2 END, CASE WHEN g BETWEEN 9 AND 20 THEN 8 - g % 2 END, CASE WHEN g % 3 = 0 THEN 'done' ELSE 'open' END, g % 8, g * 7 % 10007, nullif(g % 100, 0), 'title ' || g, CASE WHEN g % 50 = 0 THEN g END FROM generate_series(1, $N * 2) g;
INSERT INTO notes SELECT 2 - g % 2, g, CASE WHEN g > $N * 2 THEN 2 - g % 2 ELSE g END, 2 - g % 2 + g % 3 * 2, g, 'note' FROM generate_series(1, $N * 4) g;
INSERT INTO labelings SELECT g, 2 - g % 2, g, CASE WHEN g % 3 = 0 THEN 'ui' ELSE 'bug' END FROM generate_series(1, $N * 2) g;
INSERT INTO watchers SELECT 2 - g % 2, g, CASE WHEN g BETWEEN 3 AND 30 THEN 6 - g % 2 ELSE 2 - g % 2 END, 5 FROM generate_series(1, $N * 2) g;
INSERT INTO members SELECT g, 2 - g % 2, 2 - g % 2, g FROM series UNION ALL VALUES (0, 1, 3, 5);

SELECT * FROM issues WHERE org_id = 1 AND assignee_id = 5;
SELECT * FROM issues WHERE assignee_id = 5 AND status = 'open' ORDER BY id LIMIT 50;
SELECT * FROM issues WHERE org_id = 1 AND project_id = 3 AND deleted_at IS NULL ORDER BY id DESC LIMIT 25;
SELECT * FROM issues WHERE org_id = 1 AND project_id = 1 AND status = 'open' ORDER BY updated DESC, id DESC LIMIT 25;
SELECT count(*) FROM issues WHERE org_id = 1 AND parent_id = 7;
SELECT * FROM issues WHERE org_id = 1 AND id IN (1, 3, 5, 7);
SELECT * FROM issues WHERE org_id = 1 AND parent_id IN (7, 9, 11);
SELECT * FROM notes WHERE org_id = 1 AND issue_id = 7;
SELECT * FROM notes WHERE org_id = 1 AND issue_id = 7 ORDER BY id DESC LIMIT 1;
SELECT issue_id, count(*) FROM notes WHERE org_id = 1 AND issue_id IN (3, 5, 7) GROUP BY 1;
SELECT i.* FROM issues i JOIN watchers w ON w.issue_id = i.id AND w.org_id = i.org_id WHERE w.user_id = 5 AND i.org_id = 1 ORDER BY i.id DESC LIMIT 25;
SELECT i.* FROM issues i JOIN projects p ON p.id = i.project_id WHERE p.org_id = 1 AND p.code = 'P3' AND i.status = 'open';
SELECT i.id FROM issues i WHERE i.status = 'open' AND EXISTS (SELECT 1 FROM watchers w WHERE w.issue_id = i.id AND w.user_id = 5);
SELECT i.id, n.body FROM issues i LEFT JOIN notes n ON n.org_id = i.org_id AND n.issue_id = i.id WHERE i.assignee_id = 5 AND i.id > 2;
SELECT DISTINCT i.id, i.updated, i.title FROM issues i JOIN labelings l ON l.issue_id = i.id WHERE i.project_id = 1 AND l.label IN ('ui', 'bug') ORDER BY i.updated DESC LIMIT 25;
SELECT i.id, i.title, count(l.id) FROM issues i LEFT JOIN labelings l ON l.issue_id = i.id WHERE i.project_id = 1 GROUP BY i.id ORDER BY i.updated DESC LIMIT 25;
SELECT i.id, coalesce(c.n, 0) FROM issues i LEFT JOIN (SELECT issue_id, count(*) AS n FROM labelings WHERE 1 = 1 GROUP BY 1) c ON c.issue_id = i.id WHERE i.project_id = 1 ORDER BY i.updated DESC LIMIT 25 OFFSET 0;
SELECT i.id, t.data FROM issues i LEFT JOIN LATERAL (SELECT coalesce(jsonb_agg(x), '[]') AS data FROM (SELECT n.id, u.name FROM notes n LEFT JOIN users u ON u.id = n.author_id WHERE n.issue_id = i.id ORDER BY n.at DESC LIMIT 3) x) t ON true WHERE i.id = 1 LIMIT 1;
SELECT * FROM (SELECT n.*, row_number() OVER (PARTITION BY issue_id ORDER BY at DESC) AS nth FROM notes n WHERE issue_id IN (1, 2, 3)) t WHERE nth <= 3;
SELECT DISTINCT ON (issue_id) * FROM notes WHERE issue_id IN (1, 2, 3) ORDER BY issue_id, at DESC;
SELECT issue_id, max(at) FROM notes WHERE issue_id IN (1, 2, 3) GROUP BY 1;
SELECT * FROM issues WHERE project_id IN (SELECT project_id FROM members WHERE user_id = 5) ORDER BY updated DESC LIMIT 25;
SELECT * FROM issues WHERE org_id = 1 AND (assignee_id = 5 OR parent_id = 7);
SELECT * FROM issues WHERE org_id = 1 AND (assignee_id = 5 OR id IN (SELECT issue_id FROM watchers WHERE user_id = 5));
SELECT DISTINCT i.id FROM issues i LEFT JOIN watchers w ON w.org_id = i.org_id AND w.issue_id = i.id WHERE i.assignee_id = 5 OR w.user_id = 5;
SELECT 1 AS one FROM issues WHERE org_id = 1 AND parent_id = 7 LIMIT 1;
SELECT count(*) FROM (SELECT 1 FROM issues WHERE project_id = 1 LIMIT 100) t;
SELECT * FROM notes WHERE (org_id, id) IN ((1, 1), (1, 3), (2, 4));
SELECT * FROM watchers WHERE org_id = 1 AND issue_id = 3 AND user_id = 5 OR org_id = 1 AND issue_id = 5 AND user_id = 5;
SELECT * FROM issues WHERE project_id = 1 AND (updated < 900 OR updated = 900 AND id < 7) ORDER BY updated DESC, id DESC LIMIT 25;
SELECT i.* FROM issues i JOIN unnest(ARRAY[5, 3, 9]) WITH ORDINALITY t (id, nth) USING (id) WHERE org_id = 1 ORDER BY nth;

VIEW v (org_id, id) AS SELECT i.org_id, i.id, i.title, count(n.id) AS notes, max(n.at) AS last FROM issues i LEFT JOIN notes n ON n.org_id = i.org_id AND n.issue_id = i.id GROUP BY i.id;
SELECT * FROM v WHERE org_id = 1 AND id = 1;
SELECT * FROM v WHERE org_id = 1 AND id IN (1, 3, 5);

VIEW v (org_id, issue_id) AS SELECT n.org_id, n.issue_id, n.id, n.body, u.name FROM notes n JOIN users u ON u.org_id = n.org_id AND u.id = n.author_id;
SELECT * FROM v WHERE org_id = 1 AND issue_id = 7;
SELECT * FROM v WHERE org_id = 1 AND issue_id = 7 ORDER BY id DESC LIMIT 20;
SELECT * FROM v WHERE org_id = 1 AND issue_id = 1 ORDER BY id DESC LIMIT 20;

VIEW v (org_id, user_id) AS SELECT w.org_id, w.user_id, n.id, n.at, i.title FROM watchers w JOIN issues i ON i.org_id = w.org_id AND i.id = w.issue_id JOIN notes n ON n.org_id = i.org_id AND n.issue_id = i.id;
SELECT * FROM v WHERE org_id = 1 AND user_id = 5 ORDER BY id DESC LIMIT 10;
SELECT * FROM v WHERE org_id = 1 AND user_id = 5 ORDER BY at DESC LIMIT 10;

VIEW v (user_id) AS SELECT w.user_id, i.id, i.updated FROM watchers w JOIN issues i ON i.id = w.issue_id AND i.org_id = w.org_id WHERE i.updated > w.seen;
SELECT * FROM v WHERE user_id = 1 ORDER BY updated DESC LIMIT 10;
SELECT count(*) FROM v WHERE user_id = 1;

VIEW v (org_id, project_id) AS SELECT i.org_id, i.project_id, i.id, (SELECT count(*) FROM notes n WHERE n.org_id = i.org_id AND n.issue_id = i.id) AS notes FROM issues i WHERE deleted_at IS NULL;
SELECT * FROM v WHERE org_id = 1 AND project_id = 1 ORDER BY notes DESC, id LIMIT 10;

VIEW v (slug, code) AS SELECT o.slug, p.code, i.id, i.status, i.updated, i.due, i.points FROM orgs o JOIN projects p ON p.org_id = o.id JOIN issues i ON i.project_id = p.id AND i.org_id = o.id;
SELECT * FROM v WHERE slug = 'o1' AND code = 'P1' ORDER BY updated DESC LIMIT 10;
SELECT * FROM v WHERE slug = 'o1' AND code = 'P3' ORDER BY id DESC LIMIT 10;
SELECT * FROM v WHERE slug = 'o1' AND code = 'P1' AND status IN ('open', 'blocked') ORDER BY due, id LIMIT 10;
SELECT status, count(*), sum(points) FROM v WHERE slug = 'o1' AND code = 'P1' GROUP BY 1;

VIEW v (project_id) AS SELECT project_id, id, status, updated, points, assignee_id FROM issues WHERE deleted_at IS NULL;
SELECT *, count(*) OVER () FROM v WHERE project_id = 1 ORDER BY updated DESC LIMIT 10;
SELECT DISTINCT assignee_id FROM v WHERE project_id = 1;
SELECT count(*) FROM v WHERE project_id = 1 AND status IN ('open', 'blocked');
SELECT count(*) FROM v WHERE project_id = 1 AND status <> 'done'; -- warns: aggregates
SELECT count(*) FROM v WHERE project_id = 1 AND points > 3; -- grows: a range
SELECT project_id, count(*) FROM v WHERE project_id IN (1, 2) GROUP BY 1;
SELECT count(*) FILTER (WHERE status = 'open'), count(*) FROM v WHERE project_id = 1; -- grows: plain columns
SELECT assignee_id, sum(points) FROM v WHERE project_id = 1 GROUP BY 1 ORDER BY 2 DESC LIMIT 5;

VIEW v (project_id) AS SELECT i.project_id, u.name, i.status, count(*), sum(points) FROM issues i LEFT JOIN users u ON u.id = i.assignee_id AND u.org_id = i.org_id GROUP BY 1, 2, 3;
SELECT * FROM v WHERE project_id = 1; -- warns: aggregates

VIEW v (project_id) AS SELECT i.project_id, i.id, u.name FROM issues i LEFT JOIN users u ON u.id = i.assignee_id AND u.org_id = i.org_id;
SELECT * FROM v WHERE project_id = 1 ORDER BY name, id LIMIT 10; -- grows: sorts

VIEW v (project_id) AS SELECT project_id, status, assignee_id, count(*) FROM issues GROUP BY project_id, ROLLUP (status, assignee_id);
SELECT * FROM v WHERE project_id = 1;

VIEW v (project_id) AS SELECT project_id, jsonb_object_agg(status, n) FROM (SELECT project_id, status, count(*) AS n FROM issues GROUP BY 1, 2) t GROUP BY 1;
SELECT * FROM v WHERE project_id = 1;

VIEW v (project_id) AS SELECT project_id, stddev(points), avg(points) FROM issues GROUP BY 1;
SELECT * FROM v WHERE project_id = 1;

VIEW v (org_id, label) AS SELECT l.org_id, l.label, i.id, i.updated FROM labelings l JOIN issues i ON i.org_id = l.org_id AND i.id = l.issue_id JOIN projects p ON p.id = i.project_id WHERE NOT p.archived;
SELECT * FROM v WHERE org_id = 1 AND label = 'ui' ORDER BY updated DESC LIMIT 10;

VIEW v (user_id) AS SELECT u.id AS user_id, i.id, i.updated FROM users u JOIN issues i ON i.assignee_id = u.id OR EXISTS (SELECT FROM watchers w WHERE w.issue_id = i.id AND w.user_id = u.id);
SELECT * FROM v WHERE user_id = 5 ORDER BY updated DESC LIMIT 10;

VIEW v (user_id) AS SELECT assignee_id AS user_id, id, updated FROM issues UNION SELECT w.user_id, i.id, i.updated FROM watchers w JOIN issues i ON i.id = w.issue_id;
SELECT * FROM v WHERE user_id = 1 ORDER BY updated DESC LIMIT 10;

VIEW v (project_id) AS SELECT project_id, (array_agg(title ORDER BY updated DESC, id))[1] FROM issues GROUP BY project_id;
SELECT * FROM v WHERE project_id = 1; -- grows: all of a list
