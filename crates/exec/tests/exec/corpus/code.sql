-- Code hosting, with an issue tracker. Repository 1 has most of the issues and stars, and owner 1 most repositories.
CREATE TABLE users (id bigint PRIMARY KEY, login text NOT NULL UNIQUE);
CREATE TABLE repos (id bigint PRIMARY KEY, owner_id bigint NOT NULL, name text NOT NULL, language text, private bool NOT NULL, pushed bigint NOT NULL);
CREATE TABLE stars (user_id bigint, repo_id bigint, at bigint NOT NULL, PRIMARY KEY (user_id, repo_id));
CREATE TABLE topics (repo_id bigint, topic text, PRIMARY KEY (repo_id, topic));
CREATE TABLE watches (user_id bigint, repo_id bigint, PRIMARY KEY (user_id, repo_id));
CREATE TABLE issues (id bigint PRIMARY KEY, repo_id bigint NOT NULL, author_id bigint NOT NULL, assignee_id bigint, state text NOT NULL, priority int NOT NULL, opened bigint NOT NULL, closed bigint, milestone_id bigint);
CREATE TABLE labels (issue_id bigint, label_id bigint, PRIMARY KEY (issue_id, label_id));
CREATE TABLE comments (id bigint PRIMARY KEY, issue_id bigint NOT NULL, author_id bigint NOT NULL, at bigint NOT NULL);
CREATE TABLE builds (id bigint PRIMARY KEY, repo_id bigint NOT NULL, branch text NOT NULL, ok bool NOT NULL, started bigint NOT NULL, ended bigint NOT NULL);
INSERT INTO users SELECT g, 'u' || g FROM series;
INSERT INTO repos SELECT g, g % 2, 'r' || g, 'l' || g % 3, g % 10 = 0, g * 7 % 1009 FROM series;
INSERT INTO stars SELECT g, 1, g FROM series UNION ALL SELECT 1, g, g FROM series WHERE g > 1;
INSERT INTO topics SELECT g, 't' || g % 2 FROM series;
INSERT INTO watches SELECT 1, g FROM generate_series(1, 3) g;
INSERT INTO issues SELECT g, g % 2 + 1, g % 5 + 1, CASE WHEN g > 12 THEN g % 3 + 1 END, CASE WHEN g < 12 THEN 'blocked' WHEN g % 3 = 0 THEN 'open' ELSE 'closed' END, g % 4, g, CASE WHEN g % 3 > 0 THEN g + g % 17 END, g % 3 FROM generate_series(1, $N * 2) g;
INSERT INTO labels SELECT id, id % 3 FROM issues;
INSERT INTO comments SELECT g, 2, g % 5 + 1, g FROM series UNION ALL SELECT $N + g, 2 * g, 1, g FROM series WHERE g > 5;
INSERT INTO builds SELECT g, 1, 'b' || g % 3, g % 5 > 0, g, g + g % 13 FROM series;

VIEW v (id) AS SELECT r.id, r.name, coalesce(s.n, 0) AS stars, coalesce(i.n, 0) AS issues FROM repos r LEFT JOIN (SELECT repo_id, count(*) AS n FROM stars GROUP BY 1) s ON s.repo_id = r.id LEFT JOIN (SELECT repo_id, count(*) AS n FROM issues WHERE state = 'open' GROUP BY 1) i ON i.repo_id = r.id;
SELECT * FROM v WHERE id = 1;

VIEW v (id) AS SELECT r.id, count(DISTINCT s.user_id) AS stars, count(DISTINCT i.id) AS issues FROM repos r LEFT JOIN stars s ON s.repo_id = r.id LEFT JOIN issues i ON i.repo_id = r.id GROUP BY r.id;
SELECT * FROM v WHERE id = 1;

VIEW v (id) AS SELECT r.id, count(DISTINCT s.user_id) AS stars, max(b.ended) AS built FROM repos r LEFT JOIN stars s ON s.repo_id = r.id LEFT JOIN builds b ON b.repo_id = r.id AND b.ok GROUP BY r.id;
SELECT * FROM v WHERE id = 1;

VIEW v (owner_id) AS SELECT r.owner_id, r.id, r.name, r.pushed, (SELECT count(*) FROM stars WHERE repo_id = r.id) AS stars FROM repos r WHERE NOT private;
SELECT * FROM v WHERE owner_id = 1 ORDER BY pushed DESC LIMIT 20;
SELECT * FROM v WHERE owner_id = 1 ORDER BY stars DESC, id LIMIT 20;
SELECT * FROM v WHERE owner_id = 1 AND (stars, id) < (1, 100) ORDER BY stars DESC, id DESC LIMIT 20;
SELECT * FROM v WHERE owner_id = 1 ORDER BY lower(name) LIMIT 20; -- grows: view's columns

VIEW v (owner_id) AS SELECT r.owner_id, r.id, r.name, count(s.user_id) AS stars FROM repos r LEFT JOIN stars s ON s.repo_id = r.id GROUP BY r.id ORDER BY stars DESC, r.id;
SELECT * FROM v WHERE owner_id = 1 LIMIT 20;

VIEW v (language) AS SELECT r.language, r.id, u.login, count(*) AS stars FROM repos r JOIN users u ON u.id = r.owner_id JOIN stars s ON s.repo_id = r.id GROUP BY r.id, u.login;
SELECT * FROM v WHERE language = 'l1' ORDER BY stars DESC LIMIT 20;

VIEW v (topic) AS SELECT t.topic, r.id, r.name, r.pushed FROM topics t JOIN repos r ON r.id = t.repo_id WHERE NOT r.private;
SELECT * FROM v WHERE topic = 't1' ORDER BY pushed DESC LIMIT 20;
SELECT * FROM v WHERE topic = 't1' ORDER BY id DESC LIMIT 20;

VIEW counts (repo_id) AS SELECT repo_id, count(*) AS stars FROM stars GROUP BY 1;
VIEW v (topic) AS SELECT * FROM (SELECT t.topic, r.name, coalesce(c.stars, 0) AS stars, row_number() OVER (PARTITION BY t.topic ORDER BY coalesce(c.stars, 0) DESC, r.id) AS n FROM topics t JOIN repos r ON r.id = t.repo_id LEFT JOIN counts c ON c.repo_id = r.id) t WHERE n <= 20;
SELECT * FROM v WHERE topic = 't1';

VIEW v (topic) AS SELECT t.topic, t.repo_id, count(s.user_id) AS stars FROM topics t LEFT JOIN stars s USING (repo_id) GROUP BY 1, 2;
SELECT * FROM v WHERE topic = 't1' ORDER BY stars DESC LIMIT 20;

VIEW v (owner_id) AS SELECT r.owner_id, count(*) AS stars, max(s.at) AS last FROM repos r JOIN stars s ON s.repo_id = r.id GROUP BY 1;
SELECT * FROM v WHERE owner_id = 1;

VIEW v (owner_id) AS SELECT r.owner_id, count(DISTINCT s.user_id) AS fans FROM repos r JOIN stars s ON s.repo_id = r.id GROUP BY 1;
SELECT * FROM v WHERE owner_id = 1;

VIEW v (topic) AS SELECT t.topic, count(*) AS stars FROM topics t JOIN stars s USING (repo_id) GROUP BY 1;
SELECT * FROM v WHERE topic = 't1';

VIEW v (user_id) AS SELECT s.user_id, s.at, r.name, u.login FROM stars s JOIN repos r ON r.id = s.repo_id JOIN users u ON u.id = r.owner_id;
SELECT * FROM v WHERE user_id = 1 ORDER BY at DESC LIMIT 20;

VIEW v (login, name) AS SELECT u.login, r.name, r.id FROM repos r JOIN users u ON u.id = r.owner_id;
SELECT * FROM v WHERE login = 'u1' AND name = 'r7';

VIEW v (repo_id, state) AS SELECT i.repo_id, i.state, i.id, i.opened, u.login, a.login AS assignee, (SELECT count(*) FROM comments WHERE issue_id = i.id) AS comments, (SELECT array_agg(label_id) FROM labels WHERE issue_id = i.id) AS labels FROM issues i JOIN users u ON u.id = i.author_id LEFT JOIN users a ON a.id = i.assignee_id;
SELECT * FROM v WHERE repo_id = 1 AND state = 'open' ORDER BY opened DESC LIMIT 20;
SELECT * FROM v WHERE repo_id = 1 AND state = 'open' ORDER BY comments DESC, id DESC LIMIT 20;
SELECT * FROM v WHERE repo_id = 1 AND state IN ('open', 'blocked') ORDER BY opened DESC LIMIT 20 OFFSET 20;

VIEW v (repo_id) AS SELECT i.repo_id, i.id, i.opened, array_agg(l.label_id) AS labels FROM issues i LEFT JOIN labels l ON l.issue_id = i.id GROUP BY i.id;
SELECT * FROM v WHERE repo_id = 1 ORDER BY opened DESC LIMIT 20;

VIEW v (repo_id) AS SELECT i.repo_id, i.id, coalesce(max(c.at), i.opened) AS active FROM issues i LEFT JOIN comments c ON c.issue_id = i.id GROUP BY i.id;
SELECT * FROM v WHERE repo_id = 1 ORDER BY active DESC LIMIT 20;

VIEW v (repo_id) AS SELECT i.repo_id, i.id, c.at, c.author_id FROM issues i LEFT JOIN LATERAL (SELECT * FROM comments WHERE issue_id = i.id ORDER BY at DESC LIMIT 1) c ON true ORDER BY coalesce(c.at, i.opened) DESC;
SELECT * FROM v WHERE repo_id = 1 LIMIT 20;

VIEW last (issue_id) AS SELECT DISTINCT ON (issue_id) * FROM comments ORDER BY issue_id, id DESC;
VIEW v (repo_id) AS SELECT i.repo_id, i.id, c.id AS comment, c.author_id FROM issues i JOIN last c ON c.issue_id = i.id;
SELECT * FROM v WHERE repo_id = 1 ORDER BY comment DESC LIMIT 20;

VIEW v (repo_id) AS SELECT repo_id, id, opened FROM issues WHERE state = 'blocked' ORDER BY opened DESC;
SELECT * FROM v WHERE repo_id = 1 LIMIT 20;

VIEW v (repo_id) AS SELECT repo_id, id, opened FROM issues WHERE state NOT IN ('open', 'closed');
SELECT * FROM v WHERE repo_id = 1 ORDER BY opened DESC LIMIT 20;

VIEW v (repo_id) AS SELECT repo_id, id, opened FROM issues i WHERE NOT EXISTS (SELECT FROM comments WHERE issue_id = i.id) ORDER BY id DESC;
SELECT * FROM v WHERE repo_id = 1 LIMIT 20;

VIEW v (repo_id, label_id) AS SELECT i.repo_id, l.label_id, i.id, i.opened FROM issues i JOIN labels l ON l.issue_id = i.id WHERE i.state = 'open';
SELECT * FROM v WHERE repo_id = 1 AND label_id = 0 ORDER BY opened DESC LIMIT 20;

VIEW v (repo_id) AS SELECT i.repo_id, l.label_id, count(*) FROM issues i JOIN labels l ON l.issue_id = i.id WHERE i.state = 'open' GROUP BY 1, 2;
SELECT * FROM v WHERE repo_id = 1;

VIEW v (assignee_id) AS SELECT assignee_id, id FROM issues WHERE state <> 'closed' ORDER BY CASE state WHEN 'blocked' THEN 0 ELSE 1 END, priority DESC, id;
SELECT * FROM v WHERE assignee_id = 1 LIMIT 20;

VIEW v (repo_id) AS SELECT * FROM (SELECT repo_id, state, id, row_number() OVER (PARTITION BY repo_id, state ORDER BY priority DESC, id) AS n FROM issues) t WHERE n <= 5;
SELECT * FROM v WHERE repo_id = 1;

VIEW v (repo_id) AS SELECT * FROM (SELECT i.repo_id, i.state, i.id, u.login, row_number() OVER (PARTITION BY i.repo_id, i.state ORDER BY i.id DESC) AS n FROM issues i LEFT JOIN users u ON u.id = i.assignee_id) t WHERE n <= 5;
SELECT * FROM v WHERE repo_id = 1;

VIEW v (milestone_id) AS SELECT milestone_id, 100 * sum(CASE WHEN state = 'closed' THEN 1 ELSE 0 END) / count(*) AS done, avg(closed - opened) AS mean, max(closed - opened) AS worst, min(CASE WHEN state = 'open' THEN opened END) AS oldest FROM issues GROUP BY 1;
SELECT * FROM v WHERE milestone_id = 1;

VIEW v (repo_id) AS SELECT i.repo_id, c.id, c.at FROM comments c JOIN issues i ON i.id = c.issue_id;
SELECT * FROM v WHERE repo_id = 1 ORDER BY at DESC LIMIT 20;

VIEW v (user_id) AS SELECT w.user_id, e.* FROM watches w JOIN (SELECT repo_id, 'issue' AS kind, id, opened AS at FROM issues UNION ALL SELECT repo_id, 'build', id, started FROM builds) e USING (repo_id);
SELECT * FROM v WHERE user_id = 1 ORDER BY at DESC LIMIT 20;

VIEW v (repo_id) AS SELECT DISTINCT ON (repo_id, branch) repo_id, branch, ok FROM builds ORDER BY repo_id, branch, id DESC;
SELECT * FROM v WHERE repo_id = 1;

VIEW v (repo_id) AS SELECT repo_id, branch, ok FROM builds b WHERE id = (SELECT max(id) FROM builds WHERE repo_id = b.repo_id AND branch = b.branch);
SELECT * FROM v WHERE repo_id = 1;

VIEW v (repo_id) AS SELECT repo_id, bool_and(ok) AS all_ok, bool_or(NOT ok) AS any_bad, sum(DISTINCT ended - started) AS spans FROM builds GROUP BY 1;
SELECT * FROM v WHERE repo_id = 1;

VIEW v (issue_id) AS SELECT DISTINCT c.issue_id, u.id, u.login FROM comments c JOIN users u ON u.id = c.author_id;
SELECT * FROM v WHERE issue_id = 2;

VIEW v (repo_id) AS SELECT repo_id, author_id FROM issues UNION SELECT repo_id, assignee_id FROM issues;
SELECT * FROM v WHERE repo_id = 1;

VIEW v () AS SELECT r.id, r.name, 3 * (SELECT count(*) FROM stars WHERE repo_id = r.id) + (SELECT count(*) FROM issues WHERE repo_id = r.id) AS score FROM repos r WHERE NOT private ORDER BY score DESC LIMIT 20;
SELECT * FROM v;

VIEW counts (id) AS SELECT r.id, r.name, count(s.user_id) AS stars FROM repos r LEFT JOIN stars s ON s.repo_id = r.id GROUP BY r.id;
VIEW v (topic) AS SELECT topic, c.* FROM topics JOIN counts c ON c.id = repo_id;
SELECT * FROM v WHERE topic = 't1' AND name = 'r7' ORDER BY stars DESC LIMIT 2;

VIEW v (repo_id) AS SELECT i.repo_id, i.id, i.priority, i.state, u.login FROM issues i JOIN users u ON u.id = i.author_id;
SELECT * FROM v WHERE repo_id = 1 AND (priority, id) < (0, 100) ORDER BY priority DESC, id DESC LIMIT 20;
SELECT * FROM v WHERE repo_id = 1 AND (priority, state, id) > (2, 'closed', $N * 2 - 200) ORDER BY priority, state, id LIMIT 20;
SELECT * FROM v WHERE repo_id = 1 AND (priority < 2 OR priority = 2 AND id > $N * 2 - 200) ORDER BY priority DESC, id LIMIT 20;

VIEW v (user_id) AS SELECT w.user_id, i.id, i.priority FROM watches w JOIN issues i USING (repo_id);
SELECT * FROM v WHERE user_id = 1 AND (priority, id) < (2, 200) ORDER BY priority DESC, id DESC LIMIT 20;
