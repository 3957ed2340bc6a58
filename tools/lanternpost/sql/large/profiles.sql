-- An account's public page.

-- read:   constantly
CREATE MATERIALIZED VIEW profile_header WITH (key = 'account_id') AS
SELECT a.id AS account_id, a.name, p.bio, p.country, p.joined_at::date AS joined_on, p.reputation
FROM accounts a
JOIN profiles p ON p.id = a.id;

-- read:   constantly
CREATE MATERIALIZED VIEW profile_hover_card WITH (key = 'account_id') AS
SELECT k.id AS account_id, k.name, k.karma, coalesce(f.followers, 0) AS followers, p.is_moderator
FROM account_karma k
JOIN profiles p ON p.id = k.id
LEFT JOIN account_followers f ON f.followee_id = k.id;

-- read:   constantly
CREATE MATERIALIZED VIEW profile_settings WITH (key = 'account_id') AS
SELECT id AS account_id, coalesce(settings ->> 'theme', 'auto') AS theme,
       settings @> '{"digest": true}' AS wants_digest
FROM profiles;

-- read:   sometimes
CREATE MATERIALIZED VIEW profile_rank WITH (key = 'account_id') AS
SELECT id AS account_id,
       CASE WHEN reputation >= 4000 THEN 'elder'
            WHEN reputation >= 1000 THEN 'regular'
            ELSE 'newcomer' END AS standing,
       1000 - reputation % 1000 AS to_next_level
FROM profiles;

-- read:   often, ORDER BY comment_id DESC LIMIT 15
CREATE MATERIALIZED VIEW profile_comments WITH (key = 'account_id') AS
SELECT c.author_id AS account_id, c.id AS comment_id, c.body, c.story_id, s.title
FROM comments c
JOIN stories s ON s.id = c.story_id;

-- read:   sometimes
CREATE MATERIALIZED VIEW profile_best_story WITH (key = 'account_id') AS
SELECT DISTINCT ON (author_id) author_id AS account_id, id AS story_id, title, votes
FROM story_votes
ORDER BY author_id, votes DESC, id;

-- read:   sometimes, ORDER BY score DESC, comment_id LIMIT 5
CREATE MATERIALIZED VIEW profile_best_comments WITH (key = 'account_id') AS
SELECT c.author_id AS account_id, c.id AS comment_id, c.body, s.score
FROM comments c
JOIN comment_score s ON s.comment_id = c.id;

-- read:   often
CREATE MATERIALIZED VIEW profile_comment_karma WITH (key = 'account_id') AS
SELECT c.author_id AS account_id, sum(r.points) AS earned
FROM comments c
JOIN ratings r ON r.comment_id = c.id
GROUP BY c.author_id;

-- read:   often
CREATE MATERIALIZED VIEW profile_counts WITH (key = 'account_id') AS
SELECT a.id AS account_id, (SELECT count(*) FROM stories s WHERE s.author_id = a.id) AS submitted,
       (SELECT count(*) FROM comments c WHERE c.author_id = a.id) AS written,
       (SELECT count(*) FROM votes v WHERE v.account_id = a.id) AS voted
FROM accounts a;

-- read:   sometimes, ORDER BY account_id LIMIT 25
CREATE MATERIALIZED VIEW profile_followers WITH (key = 'followee_id') AS
SELECT f.followee_id, a.id AS account_id, a.name
FROM follows f
JOIN accounts a ON a.id = f.follower_id;

-- read:   sometimes, ORDER BY account_id
CREATE MATERIALIZED VIEW profile_following WITH (key = 'follower_id') AS
SELECT f.follower_id, a.id AS account_id, a.name, p.reputation
FROM follows f
JOIN accounts a ON a.id = f.followee_id
JOIN profiles p ON p.id = a.id;

-- read:   rarely, ORDER BY friend_id
CREATE MATERIALIZED VIEW profile_mutuals WITH (key = 'account_id') AS
SELECT f.follower_id AS account_id, f.followee_id AS friend_id
FROM follows f
JOIN follows back ON back.follower_id = f.followee_id AND back.followee_id = f.follower_id;

-- read:   sometimes, ORDER BY posts DESC, topic_id LIMIT 5
CREATE MATERIALIZED VIEW profile_topics WITH (key = 'account_id') AS
SELECT c.author_id AS account_id, t.id AS topic_id, t.name AS topic, count(*) AS posts
FROM comments c
JOIN stories s ON s.id = c.story_id
JOIN topics t ON t.id = s.topic_id
GROUP BY c.author_id, t.id, t.name;

-- read:   rarely, ORDER BY uses DESC, tag_id LIMIT 8
CREATE MATERIALIZED VIEW profile_tags WITH (key = 'account_id') AS
SELECT s.author_id AS account_id, g.tag_id, count(*) AS uses
FROM stories s
JOIN taggings g ON g.story_id = s.id
GROUP BY s.author_id, g.tag_id;

-- read:   often, ORDER BY id DESC LIMIT 12
CREATE MATERIALIZED VIEW profile_badges WITH (key = 'account_id') AS
SELECT w.account_id, w.id, b.label, b.tier, w.awarded_at
FROM awards w
JOIN badges b ON b.id = w.badge_id;

-- read:   often
CREATE MATERIALIZED VIEW profile_medals WITH (key = 'account_id') AS
SELECT w.account_id, count(*) FILTER (WHERE b.tier = 'gold') AS gold,
       count(*) FILTER (WHERE b.tier = 'silver') AS silver, sum(b.worth) AS worth
FROM awards w
JOIN badges b ON b.id = w.badge_id
GROUP BY w.account_id;

-- read:   sometimes
CREATE MATERIALIZED VIEW profile_inviter WITH (key = 'account_id') AS
SELECT p.id AS account_id, i.name AS invited_by
FROM profiles p
LEFT JOIN accounts i ON i.id = p.inviter_id;

-- read:   rarely, ORDER BY account_id LIMIT 20
CREATE MATERIALIZED VIEW profile_invitees WITH (key = 'inviter_id') AS
SELECT p.inviter_id, a.id AS account_id, a.name, p.joined_at
FROM profiles p
JOIN accounts a ON a.id = p.id;

-- read:   rarely
CREATE MATERIALIZED VIEW profile_invite_tree WITH (key = 'inviter_id') AS
SELECT child.inviter_id, count(DISTINCT child.id) AS children, count(grandchild.id) AS grandchildren
FROM profiles child
LEFT JOIN profiles grandchild ON grandchild.inviter_id = child.id
GROUP BY child.inviter_id;

-- read:   often
CREATE MATERIALIZED VIEW profile_last_seen WITH (key = 'account_id') AS
SELECT account_id, max(seen_at) AS seen_at
FROM logins
GROUP BY account_id;

-- read:   sometimes
CREATE MATERIALIZED VIEW profile_reach WITH (key = 'account_id') AS
SELECT s.author_id AS account_id, sum(t.impressions) AS impressions,
       round(avg(t.clicks), 1) AS mean_clicks
FROM stories s
JOIN story_stats t ON t.id = s.id
GROUP BY s.author_id;

-- read:   rarely
CREATE MATERIALIZED VIEW profile_reactions WITH (key = 'account_id') AS
SELECT s.author_id AS account_id, r.emoji, count(*) AS received
FROM stories s
JOIN reactions r ON r.story_id = s.id
GROUP BY s.author_id, r.emoji;

-- read:   sometimes
CREATE MATERIALIZED VIEW profile_calendar WITH (key = 'account_id') AS
SELECT s.author_id AS account_id, date_trunc('month', d.posted_at) AS month, count(*) AS posts
FROM stories s
JOIN story_details d ON d.id = s.id
GROUP BY 1, 2;

-- read:   rarely
CREATE MATERIALIZED VIEW profile_domains WITH (key = 'account_id') AS
SELECT s.author_id AS account_id, o.host, count(*) AS links
FROM stories s
JOIN story_details d ON d.id = s.id
JOIN domains o ON o.id = d.domain_id
GROUP BY s.author_id, o.host;

-- read:   rarely, ORDER BY id DESC LIMIT 10
CREATE MATERIALIZED VIEW profile_edits WITH (key = 'editor_id') AS
SELECT r.editor_id, r.id, r.story_id, s.title, r.delta
FROM revisions r
JOIN stories s ON s.id = r.story_id
WHERE s.author_id <> r.editor_id;

-- read:   rarely, ORDER BY given DESC, admirer_id LIMIT 5
CREATE MATERIALIZED VIEW profile_admirers WITH (key = 'account_id') AS
SELECT s.author_id AS account_id, v.account_id AS admirer_id, count(*) AS given
FROM stories s
JOIN votes v ON v.story_id = s.id
GROUP BY s.author_id, v.account_id;

-- read:   rarely
CREATE MATERIALIZED VIEW profile_hits WITH (key = 'account_id') AS
SELECT author_id AS account_id, count(*) FILTER (WHERE votes >= 20) AS hits, max(votes) AS best,
       min(votes) AS worst
FROM story_votes
GROUP BY author_id;

-- read:   rarely, ORDER BY id
CREATE MATERIALIZED VIEW profile_communities_founded WITH (key = 'founder_id') AS
SELECT c.founder_id, c.id, c.slug, count(x.id) AS posts
FROM crossposts x RIGHT
JOIN communities c ON c.id = x.community_id
GROUP BY c.id;

-- read:   rarely, ORDER BY replies DESC, other_id LIMIT 5
CREATE MATERIALIZED VIEW profile_sparring_partners WITH (key = 'account_id') AS
SELECT r.author_id AS account_id, p.author_id AS other_id, count(*) AS replies
FROM comments r
JOIN comments p ON p.id = r.parent_id
GROUP BY 1, 2;
