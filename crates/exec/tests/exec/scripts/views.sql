CREATE TABLE users (id bigint PRIMARY KEY, karma bigint);
CREATE TABLE follows (follower bigint, followee bigint, PRIMARY KEY (follower, followee));
CREATE TABLE stories (id bigint PRIMARY KEY, author bigint, score bigint);
CREATE TABLE votes (user_id bigint, story_id bigint, weight bigint, PRIMARY KEY (user_id, story_id));
CREATE TABLE comments (id bigint PRIMARY KEY, story_id bigint, author bigint, parent bigint);
-- Views
CREATE MATERIALIZED VIEW counts WITH (key = 'story_id') AS
SELECT story_id, count(*) AS n FROM votes GROUP BY story_id;
CREATE INDEX ON counts (n);

CREATE MATERIALIZED VIEW story_votes WITH (key = 'id') AS
SELECT s.id, s.author, count(v.user_id) AS votes
FROM stories s LEFT JOIN votes v ON v.story_id = s.id GROUP BY s.id, s.author;
CREATE INDEX ON story_votes (author);

CREATE MATERIALIZED VIEW story_page WITH (key = 'id') AS
SELECT s.id, u.karma, s.votes FROM story_votes s JOIN users u ON u.id = s.author;

CREATE MATERIALIZED VIEW karma WITH (key = 'id') AS
SELECT u.id, count(v.user_id) AS votes, count(*) AS pairs, sum(v.weight) AS weight, max(v.weight) AS top
FROM users u LEFT JOIN stories s ON s.author = u.id LEFT JOIN votes v ON v.story_id = s.id GROUP BY u.id;

CREATE MATERIALIZED VIEW applause WITH (key = 'id') AS
SELECT u.id, count(v.user_id) AS votes, count(*) AS pairs, sum(v.weight) AS weight
FROM users u LEFT JOIN stories s ON s.author = u.id LEFT JOIN votes v ON v.story_id = s.id GROUP BY u.id;

CREATE MATERIALIZED VIEW discussed WITH (key = 'author') AS
SELECT author, sum(score) FROM stories WHERE id IN (SELECT parent FROM comments WHERE author > 0) GROUP BY 1;

CREATE MATERIALIZED VIEW received WITH (key = 'author') AS
SELECT s.author, sum(v.weight + s.score) AS total, min(v.weight) AS least
FROM votes v JOIN stories s ON s.id = v.story_id GROUP BY s.author;

CREATE MATERIALIZED VIEW strangers WITH (key = 'story_id') AS
SELECT v.story_id, count(*) - count(u.karma) AS n FROM votes v LEFT JOIN users u ON u.id = v.user_id GROUP BY 1;

CREATE MATERIALIZED VIEW extremes WITH (key = 'author') AS
SELECT author, min(score), max(score), count(*), count(DISTINCT score) AS scores, avg(score) FROM stories GROUP BY 1;

CREATE MATERIALIZED VIEW totals AS SELECT count(*), min(parent), max(id), count(DISTINCT author) AS authors FROM comments;

CREATE MATERIALIZED VIEW fans WITH (key = 'author, user_id') AS
SELECT s.author, v.user_id, s.id FROM stories s JOIN votes v ON v.story_id = s.id;

CREATE MATERIALIZED VIEW activity WITH (key = 'story_id') AS
SELECT story_id, count(*), max(who)
FROM (SELECT story_id, user_id AS who FROM votes UNION ALL SELECT story_id, author FROM comments) a GROUP BY 1;

CREATE MATERIALIZED VIEW diamond WITH (key = 'story_id') AS
SELECT story_id, a.n, 1 / (a.n - b.n + 1) AS one FROM counts a JOIN counts b USING (story_id);

CREATE MATERIALIZED VIEW pairs WITH (key = 'story_id') AS
SELECT story_id, count(*) FROM votes a JOIN votes b USING (story_id) GROUP BY 1;

CREATE MATERIALIZED VIEW replies WITH (key = 'author') AS
SELECT p.author, count(*), sum(c.story_id - p.story_id) FROM comments c JOIN comments p ON p.id = c.parent GROUP BY 1;

CREATE MATERIALIZED VIEW alike WITH (key = 'id') AS
SELECT s.id, u.id AS u FROM stories s JOIN users u ON u.karma IS NOT DISTINCT FROM s.score;

CREATE MATERIALIZED VIEW either WITH (key = 'story_id') AS
SELECT story_id, v.user_id, c.id FROM votes v FULL JOIN comments c USING (story_id);

CREATE MATERIALIZED VIEW unvoted WITH (key = 'author') AS
SELECT author, count(*) FROM stories s WHERE NOT EXISTS (SELECT FROM votes WHERE story_id = s.id) GROUP BY 1;

CREATE MATERIALIZED VIEW leaves WITH (key = 'story_id') AS
SELECT story_id, id FROM comments WHERE id NOT IN (SELECT parent FROM comments WHERE parent > 0);

CREATE MATERIALIZED VIEW counted_apart WITH (key = 'id') AS
SELECT s.id, (SELECT count(*) FROM follows WHERE followee = s.author) AS followers,
       EXISTS (SELECT FROM comments c WHERE c.story_id = s.id) AS discussed
FROM stories s;

CREATE MATERIALIZED VIEW best_two WITH (key = 'author') AS
SELECT * FROM (SELECT *, row_number() OVER (PARTITION BY author ORDER BY votes DESC, id) AS place FROM story_votes) s
WHERE place <= 2;

CREATE MATERIALIZED VIEW timeline WITH (key = 'follower') AS
SELECT * FROM (
    SELECT f.follower, s.id, row_number() OVER (PARTITION BY f.follower ORDER BY s.id DESC) AS place
    FROM follows f JOIN stories s ON s.author = f.followee
) s WHERE place <= 3;

CREATE MATERIALIZED VIEW for_you WITH (key = 'follower') AS
SELECT * FROM (
    SELECT f.follower, s.id, coalesce(c.n, 0) AS n,
           row_number() OVER (PARTITION BY f.follower ORDER BY coalesce(c.n, 0) DESC, s.id DESC) AS place
    FROM stories s LEFT JOIN counts c ON c.story_id = s.id JOIN follows f ON f.followee = s.author
) s WHERE place <= 3;

CREATE MATERIALIZED VIEW latest_comments WITH (key = 'story_id') AS
SELECT s.id AS story_id, c.id, u.karma
FROM stories s, LATERAL (SELECT * FROM comments WHERE story_id = s.id ORDER BY id DESC LIMIT 2) c
JOIN users u ON u.id = c.author;

CREATE MATERIALIZED VIEW favourite WITH (key = 'author') AS
SELECT DISTINCT ON (author) author, id FROM stories ORDER BY author, score DESC NULLS LAST, id;

CREATE MATERIALIZED VIEW front_page AS SELECT id, votes FROM story_votes ORDER BY votes DESC, id LIMIT 3 OFFSET 1;

CREATE MATERIALIZED VIEW doubled WITH (key = 'twice') AS SELECT 2 * score AS twice, id FROM stories;

CREATE MATERIALIZED VIEW bands WITH (key = 'band') AS
SELECT score / 2 AS band, min(id) AS first, max(author) AS last, count(*) AS n FROM stories WHERE id <> 1 GROUP BY 1;
CREATE INDEX ON bands (first);

CREATE MATERIALIZED VIEW voted_by_score WITH (key = 'user_id') AS
SELECT v.user_id, s.id, s.score, u.karma
FROM votes v JOIN stories s ON s.id = v.story_id LEFT JOIN users u ON u.id = s.author
WHERE s.score <> 1 AND v.weight <> 2 ORDER BY u.karma DESC, s.score;

CREATE MATERIALIZED VIEW voted_by_votes WITH (key = 'user_id') AS
SELECT v.user_id, v.story_id, coalesce(c.n, 0) AS n FROM votes v LEFT JOIN counts c USING (story_id)
WHERE NOT EXISTS (SELECT FROM comments WHERE parent = v.story_id) ORDER BY n DESC;

CREATE MATERIALIZED VIEW remarks WITH (key = 'author') AS
SELECT s.author, c.id FROM comments c JOIN stories s ON s.id = c.story_id
WHERE EXISTS (SELECT FROM votes WHERE story_id = s.id AND weight > 0) ORDER BY c.id DESC;

CREATE MATERIALIZED VIEW spreads WITH (key = 'author') AS
SELECT author, max(id - score), min(id) FILTER (WHERE score > 1), sum(DISTINCT score), avg(DISTINCT id / 2),
       array_agg(DISTINCT score) AS scores
FROM stories GROUP BY 1;

CREATE MATERIALIZED VIEW unread WITH (key = 'user_id') AS
SELECT v.user_id, v.story_id, count(*) FILTER (WHERE c.id > v.weight) AS n, max(c.id) AS last,
       EXISTS (SELECT FROM comments WHERE story_id = v.story_id AND id > v.weight) AS has_any
FROM votes v LEFT JOIN comments c USING (story_id) GROUP BY v.user_id, v.story_id;

CREATE MATERIALIZED VIEW latest_of_each WITH (key = 'follower') AS
SELECT DISTINCT ON (follower, followee) follower, followee, s.id FROM follows JOIN stories s ON s.author = followee
ORDER BY follower, followee, s.id DESC;

CREATE MATERIALIZED VIEW last_words WITH (key = 'author') AS
SELECT * FROM (SELECT DISTINCT ON (author, story_id) author, story_id, id FROM comments ORDER BY author, story_id, id DESC) c
ORDER BY id DESC;

CREATE MATERIALIZED VIEW top_scores WITH (key = 'author') AS
SELECT * FROM (SELECT author, id, dense_rank() OVER (PARTITION BY author ORDER BY score) AS place FROM stories) s WHERE place <= 2;

CREATE MATERIALIZED VIEW mine_and_theirs WITH (key = 'reader') AS
SELECT u.id AS reader, s.id FROM users u
JOIN stories s ON s.author = u.id OR s.author IN (SELECT followee FROM follows WHERE follower = u.id) ORDER BY s.id DESC;

CREATE MATERIALIZED VIEW speakers WITH (key = 'story_id') AS
SELECT DISTINCT c.story_id, u.karma FROM comments c JOIN users u ON u.id = c.author UNION SELECT story_id, weight FROM votes;

CREATE MATERIALIZED VIEW standing WITH (key = 'id') AS
SELECT id, rank() OVER (ORDER BY (score - 2) * id * id * 97 DESC) AS place FROM stories;

CREATE MATERIALIZED VIEW own_standing WITH (key = 'id') AS
SELECT id, row_number() OVER (PARTITION BY author ORDER BY score, parent DESC, id) AS place
FROM (SELECT c.*, s.score FROM comments c LEFT JOIN stories s ON s.id = c.story_id) c;

CREATE MATERIALIZED VIEW wide WITH (key = 'id') AS SELECT id, author, (id - 2) * id * id * id * 997 / 7.0 AS size FROM stories;

CREATE MATERIALIZED VIEW smaller WITH (key = 'id') AS
SELECT a.id, count(b.id), sum(b.author) FROM wide a LEFT JOIN wide b ON b.size <= a.size GROUP BY a.id;

CREATE MATERIALIZED VIEW threads WITH (key = 'author') AS
SELECT s.author, s.id, c.id AS last, c.parent
FROM stories s LEFT JOIN LATERAL (SELECT * FROM comments WHERE story_id = s.id ORDER BY id DESC LIMIT 1) c ON true
ORDER BY c.id DESC;

CREATE MATERIALIZED VIEW weights WITH (key = 'story_id') AS SELECT weight, story_id, count(*) AS n FROM votes GROUP BY 1, 2;

CREATE MATERIALIZED VIEW by_ones WITH (key = 'author') AS
SELECT c.author, c.id, w.n FROM comments c LEFT JOIN weights w ON w.story_id = c.story_id AND w.weight = 1 ORDER BY w.n;

CREATE MATERIALIZED VIEW by_twos WITH (key = 'author') AS
SELECT s.author, s.id, v.weight FROM stories s JOIN votes v ON v.story_id = s.id AND v.user_id = 2 ORDER BY v.weight;

CREATE MATERIALIZED VIEW others_later WITH (key = 'user_id') AS
SELECT v.user_id, v.story_id, count(c.id) FROM votes v
LEFT JOIN comments c ON c.story_id = v.story_id AND c.id >= v.weight AND c.author <> v.user_id GROUP BY 1, 2;

CREATE MATERIALIZED VIEW seen_votes WITH (key = 'author') AS
SELECT c.author, count(*) FROM comments c JOIN votes v USING (story_id) GROUP BY 1;

CREATE MATERIALIZED VIEW of_one_kind WITH (key = 'author') AS
SELECT author, kind, story_id, max(id)
FROM (SELECT author, 1 AS kind, story_id, id FROM comments UNION ALL SELECT author, 2, score, id FROM stories) c GROUP BY 1, 2, 3;

CREATE MATERIALIZED VIEW repeated WITH (key = 'author') AS
SELECT s.author, s.id, count(*) AS n, sum(v.weight), avg(c.parent), count(c.author) FILTER (WHERE c.parent > 1), min(v.weight),
  sum(s.score) AS scores, sum(CASE WHEN c.parent > 1 THEN c.author ELSE 7 END) AS others
FROM stories s LEFT JOIN votes v ON v.story_id = s.id LEFT JOIN comments c ON c.story_id = s.id GROUP BY s.id ORDER BY n, s.id;

CREATE MATERIALIZED VIEW repeated_thrice WITH (key = 'author') AS
SELECT s.author, s.id, sum(v.weight) AS n, count(c.parent), sum(f.follower)
FROM stories s JOIN votes v ON v.story_id = s.id LEFT JOIN comments c ON c.story_id = s.id
LEFT JOIN follows f ON f.followee = s.id GROUP BY s.id ORDER BY n, s.id;

CREATE MATERIALIZED VIEW repeated_below WITH (key = 'id') AS
SELECT u.id, count(*), count(s.id) AS stories, sum(v.weight), avg(c.parent) FROM users u LEFT JOIN stories s ON s.author = u.id
LEFT JOIN votes v ON v.story_id = s.id LEFT JOIN comments c ON c.story_id = s.id GROUP BY u.id;

CREATE MATERIALIZED VIEW repeated_pairs WITH (key = 'story_id') AS
SELECT story_id, c.author, sum(v.weight), count(c.parent) FROM votes v LEFT JOIN comments c USING (story_id) GROUP BY 1, 2;

CREATE MATERIALIZED VIEW neighbours WITH (key = 'story_id') AS
SELECT story_id, id, lag(author, 2, 9) OVER w, lead(parent) OVER w FROM comments WINDOW w AS (PARTITION BY story_id ORDER BY id DESC)
ORDER BY id;
CREATE INDEX ON neighbours (id);

CREATE MATERIALIZED VIEW neighbours_by_two WITH (key = 'weight') AS
SELECT weight, story_id, user_id, lag(user_id) OVER w, lead(story_id, 3) OVER w FROM votes
WINDOW w AS (PARTITION BY weight ORDER BY story_id, user_id DESC) ORDER BY story_id DESC, user_id;

CREATE MATERIALIZED VIEW involvement WITH (key = 'author') AS
SELECT author, story_id, count(*) AS n, max(x), min(x), sum(x), avg(x), bool_and(x > 1), bool_or(x > 2)
FROM (SELECT author, story_id, parent AS x FROM comments UNION ALL SELECT user_id, story_id, weight FROM votes
      UNION ALL SELECT author, score, id FROM stories) t GROUP BY 1, 2 ORDER BY n DESC, story_id;
