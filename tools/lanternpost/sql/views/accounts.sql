-- read:   SELECT id, name, karma FROM account_karma WHERE id = $1
-- key:    account
-- weight: 10
-- rows:   1
-- check:  id = $1, name = name(id), karma = karma(id)
-- index:  stories (author_id, id)
CREATE MATERIALIZED VIEW account_karma WITH (key = 'id') AS
SELECT a.id, a.name, count(v.account_id) AS karma
FROM accounts a
LEFT JOIN stories s ON s.author_id = a.id
LEFT JOIN votes v ON v.story_id = s.id
GROUP BY a.id, a.name;

-- read:   SELECT followee_id, followers FROM account_followers WHERE followee_id = $1
-- key:    account
-- weight: 4
-- rows:   followers($1), at most 1
-- check:  followee_id = $1, followers = followers($1)
-- index:  follows (followee_id)
CREATE MATERIALIZED VIEW account_followers WITH (key = 'followee_id') AS
SELECT followee_id, count(*) AS followers
FROM follows
GROUP BY followee_id;

-- Replies by others to an account's comments, made since it last read that story.
-- read:   SELECT id, parent_id, body FROM unread_replies WHERE account_id = $1 ORDER BY id DESC LIMIT 10
-- key:    account
-- weight: 4
-- rows:   unread($1), at most 10
-- check:  parent_id = comment_parent(id), $1 = comment_author(parent_id), body = body(id)
-- index:  comments (author_id, id)
-- index:  comments (parent_id)
CREATE MATERIALIZED VIEW unread_replies WITH (key = 'account_id') AS
SELECT parent.author_id AS account_id, reply.id, reply.parent_id, reply.body
FROM comments parent
JOIN comments reply ON reply.parent_id = parent.id
LEFT JOIN read_markers m ON m.account_id = parent.author_id AND m.story_id = parent.story_id
WHERE reply.author_id <> parent.author_id
  AND (m.read_at IS NULL OR reply.created_at > m.read_at);

-- read:   SELECT account_id, unread FROM unread_count WHERE account_id = $1
-- key:    account
-- weight: 12
-- rows:   unread($1), at most 1
-- check:  account_id = $1, unread = unread($1)
CREATE MATERIALIZED VIEW unread_count WITH (key = 'account_id') AS
SELECT account_id, count(*) AS unread
FROM unread_replies
GROUP BY account_id;

-- read:   SELECT id, title, votes FROM account_stories WHERE author_id = $1 ORDER BY id DESC
-- key:    account
-- weight: 3
-- rows:   account_stories($1), at most 10
-- check:  $1 = story_author(id), title = title(id), votes = story_votes(id)
CREATE MATERIALIZED VIEW account_stories WITH (key = 'author_id') AS
SELECT author_id, id, title, votes
FROM (
    SELECT *, row_number() OVER (PARTITION BY author_id ORDER BY id DESC) AS place FROM story_votes
) ranked
WHERE place <= 10;

-- read:   SELECT story_id, comment_id, title FROM account_activity WHERE author_id = $1 ORDER BY story_id DESC, comment_id DESC LIMIT 10
-- key:    account
-- weight: 3
-- rows:   account_stories($1) + account_comments($1), at most 10
-- check:  title = title(story_id)
CREATE MATERIALIZED VIEW account_activity WITH (key = 'author_id') AS
SELECT author_id, id AS story_id, 0::bigint AS comment_id, title
FROM stories
UNION ALL
SELECT c.author_id, c.story_id, c.id, s.title
FROM comments c
JOIN stories s ON s.id = c.story_id;
