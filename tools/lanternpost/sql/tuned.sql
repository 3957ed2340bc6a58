-- The hard site in PostgreSQL, tuned by hand. The slow queries were found with `pg_stat_statements`,
-- under the site's own load. Every read keeps its answer, which the load's checks verify.

-- Adds `counter` to `owner`: the sum of `amount` over the rows of `source` whose `reference` is the
-- owner's id. A trigger keeps it, in the writer's transaction.
CREATE PROCEDURE keep(owner text, counter text, source text, reference text, amount text DEFAULT '1')
LANGUAGE plpgsql AS $procedure$
DECLARE
    name text := owner || '_' || counter;
    change text := format(
        'UPDATE %I SET %I = %2$I %%s d.amount FROM (SELECT %s AS id, %s AS amount FROM (SELECT %%s.*) r) d
         WHERE %1$I.id = d.id AND d.amount <> 0', owner, counter, reference, amount);
BEGIN
    EXECUTE format('ALTER TABLE %I ADD %I bigint NOT NULL DEFAULT 0', owner, counter);
    EXECUTE format(
        'UPDATE %I SET %I = d.amount FROM (SELECT %s AS id, sum(%s) AS amount FROM %I GROUP BY 1) d
         WHERE %1$I.id = d.id', owner, counter, reference, amount, source);
    EXECUTE format(
        'CREATE FUNCTION %I() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
             IF TG_OP <> ''INSERT'' THEN %s; END IF;
             IF TG_OP <> ''DELETE'' THEN %s; END IF;
             RETURN NULL;
         END $$', name, format(change, '-', 'OLD'), format(change, '+', 'NEW'));
    -- No reference ever changes, and of the amounts only a rating's points do.
    EXECUTE format(
        'CREATE TRIGGER %I AFTER INSERT OR DELETE %s ON %I FOR EACH ROW EXECUTE FUNCTION %1$I()',
        name, CASE WHEN amount = 'points' THEN 'OR UPDATE OF points' END, source);
END $procedure$;

CALL keep('stories', 'vote_count', 'votes', 'story_id');
CALL keep('stories', 'comment_count', 'comments', 'story_id');
CALL keep('stories', 'save_count', 'bookmarks', 'story_id');
CALL keep('stories', 'heart_count', 'reactions', 'story_id', '(emoji = ''heart'')::int');
CALL keep('stories', 'tip_sum', 'tips', 'story_id', 'amount');
CALL keep('accounts', 'badge_worth', 'awards', 'account_id', '(SELECT worth FROM badges WHERE id = badge_id)');
CALL keep('accounts', 'follower_count', 'follows', 'followee_id');
CALL keep('accounts', 'vote_count', 'votes', '(SELECT author_id FROM stories WHERE id = story_id)');
CALL keep('comments', 'point_sum', 'ratings', 'comment_id', 'points');
CALL keep('tags', 'use_count', 'taggings', 'tag_id');
CALL keep('topics', 'story_count', 'stories', 'topic_id');
CALL keep('communities', 'member_count', 'memberships', 'community_id');

-- A rating may be of a comment that is not there, so the scores also have a table of their own.
CREATE TABLE scores AS SELECT DISTINCT comment_id AS id FROM ratings;
ALTER TABLE scores ADD PRIMARY KEY (id);
CREATE FUNCTION add_score() RETURNS trigger LANGUAGE plpgsql AS
$$ BEGIN INSERT INTO scores VALUES (NEW.comment_id) ON CONFLICT DO NOTHING; RETURN NEW; END $$;
CREATE TRIGGER add_score BEFORE INSERT ON ratings FOR EACH ROW EXECUTE FUNCTION add_score();
CALL keep('scores', 'point_sum', 'ratings', 'comment_id', 'points');
CALL keep('scores', 'rating_count', 'ratings', 'comment_id');

-- Counts are read, not counted. Many other views are built on these.
CREATE OR REPLACE VIEW story_votes AS
SELECT id, title, author_id, topic_id, vote_count AS votes FROM stories;

CREATE OR REPLACE VIEW story_discussion AS
SELECT id AS story_id, comment_count AS comments,
       (SELECT max(c.id) FROM comments c WHERE c.story_id = s.id) AS latest_id
FROM stories s WHERE comment_count > 0;

CREATE OR REPLACE VIEW account_karma AS SELECT id, name, vote_count AS karma FROM accounts;

CREATE OR REPLACE VIEW account_followers AS
SELECT id AS followee_id, follower_count AS followers FROM accounts WHERE follower_count > 0;

CREATE OR REPLACE VIEW comment_score AS
SELECT id AS comment_id, point_sum AS score, rating_count AS raters FROM scores WHERE rating_count > 0;

CREATE OR REPLACE VIEW thread_best AS
SELECT story_id, id AS comment_id, body, point_sum AS score FROM comments;

CREATE OR REPLACE VIEW topic_liveliest AS
SELECT topic_id, id AS story_id, title, comment_count AS comments FROM stories;

CREATE OR REPLACE VIEW tag_header AS SELECT id AS tag_id, label, category, use_count AS uses FROM tags;

CREATE OR REPLACE VIEW tag_cloud AS
SELECT id AS tag_id, label, use_count AS uses FROM tags WHERE use_count > 0
ORDER BY use_count DESC, id LIMIT 30;

CREATE OR REPLACE VIEW most_saved AS
SELECT id AS story_id, save_count AS saves FROM stories WHERE save_count > 0
ORDER BY save_count DESC, id LIMIT 20;

CREATE OR REPLACE VIEW most_loved AS
SELECT id AS story_id, heart_count AS hearts FROM stories WHERE heart_count > 1
ORDER BY heart_count DESC, id LIMIT 10;

CREATE OR REPLACE VIEW most_tipped AS
SELECT id AS story_id, title, tip_sum AS tipped FROM stories WHERE tip_sum > 0
ORDER BY tip_sum DESC, id LIMIT 10;

CREATE OR REPLACE VIEW leaders_by_badges AS
SELECT id AS account_id, badge_worth AS worth, (SELECT gold FROM profile_medals WHERE account_id = a.id)
FROM accounts a WHERE badge_worth > 0 ORDER BY badge_worth DESC, id LIMIT 10;

CREATE OR REPLACE VIEW topic_directory AS
SELECT id AS topic_id, name AS topic, story_count AS posts FROM topics WHERE story_count > 0;

CREATE OR REPLACE VIEW community_directory AS
SELECT id AS community_id, slug, member_count AS members FROM communities WHERE NOT is_private;

CREATE OR REPLACE VIEW site_totals AS
SELECT count(*) AS posts, sum(comment_count)::bigint AS remarks, sum(vote_count)::bigint AS cast_votes
FROM stories;

-- A page stops at its last row, where a window or `DISTINCT ON` would sort all of a key's rows.
CREATE OR REPLACE VIEW home_newest AS
SELECT me.id AS account_id, page.id AS story_id, s.title, a.name AS author
FROM accounts me, LATERAL (
    SELECT newest.id FROM follows f, LATERAL (
        SELECT id FROM stories WHERE author_id = f.followee_id ORDER BY id DESC LIMIT 20) newest
    WHERE f.follower_id = me.id ORDER BY newest.id DESC LIMIT 20) page
JOIN stories s ON s.id = page.id JOIN accounts a ON a.id = s.author_id;

CREATE OR REPLACE VIEW home_with_votes AS
SELECT account_id, story_id, s.title, s.vote_count AS votes
FROM home_newest JOIN stories s ON s.id = story_id;

CREATE OR REPLACE VIEW home_best AS
SELECT me.id AS account_id, page.id AS story_id, page.title, page.vote_count AS votes
FROM accounts me, LATERAL (
    SELECT best.* FROM follows f, LATERAL (
        SELECT id, title, vote_count FROM stories WHERE author_id = f.followee_id
        ORDER BY vote_count DESC, id DESC LIMIT 20) best
    WHERE f.follower_id = me.id ORDER BY vote_count DESC, best.id DESC LIMIT 20) page;

CREATE OR REPLACE VIEW home_one_each AS
SELECT f.follower_id AS account_id, newest.id AS story_id, newest.title
FROM follows f, LATERAL (
    SELECT id, title FROM stories WHERE author_id = f.followee_id ORDER BY id DESC LIMIT 1) newest;

CREATE OR REPLACE VIEW home_unopened AS
SELECT f.follower_id AS account_id, newest.id AS story_id, newest.title, newest.comment_count AS comments
FROM follows f, LATERAL (
    SELECT id, title, comment_count FROM stories s
    WHERE author_id = f.followee_id AND NOT EXISTS (
        SELECT 1 FROM read_markers m WHERE m.account_id = f.follower_id AND m.story_id = s.id)
    ORDER BY id DESC LIMIT 20) newest;

CREATE OR REPLACE VIEW topic_top AS
SELECT t.id AS topic_id, best.id AS story_id, best.title, best.vote_count AS votes
FROM topics t, LATERAL (
    SELECT id, title, vote_count FROM stories WHERE topic_id = t.id
    ORDER BY vote_count DESC, id DESC LIMIT 20) best;

CREATE OR REPLACE VIEW topic_winner AS
SELECT t.id AS topic_id, best.id AS story_id, best.title, best.vote_count AS votes
FROM topics t, LATERAL (
    SELECT id, title, vote_count FROM stories WHERE topic_id = t.id
    ORDER BY vote_count DESC, id DESC LIMIT 1) best;

CREATE OR REPLACE VIEW topic_best AS
SELECT t.id AS topic_id, best.id AS story_id, best.title, best.vote_count AS votes
FROM topics t, LATERAL (
    SELECT id, title, vote_count FROM stories WHERE topic_id = t.id
    ORDER BY vote_count DESC, id LIMIT 15) best;

CREATE OR REPLACE VIEW member_list AS
SELECT c.id AS community_id, m.id, m.account_id, a.name
FROM communities c, LATERAL (
    SELECT id, account_id FROM memberships WHERE community_id = c.id ORDER BY id DESC LIMIT 20) m
JOIN accounts a ON a.id = m.account_id;

-- PostgreSQL does not push a key down through `EXCEPT`.
CREATE OR REPLACE VIEW thread_lurkers AS
SELECT story_id, count(*) AS silent FROM votes v
WHERE NOT EXISTS (SELECT 1 FROM comments c WHERE c.story_id = v.story_id AND c.author_id = v.account_id)
GROUP BY story_id;

CREATE OR REPLACE VIEW suggested_follow_backs AS
SELECT followee_id AS account_id, follower_id AS candidate_id FROM follows f
WHERE NOT EXISTS (
    SELECT 1 FROM follows back WHERE back.follower_id = f.followee_id AND back.followee_id = f.follower_id);

-- An index in the order of each ranking.
CREATE INDEX ON stories (vote_count DESC, id);
CREATE INDEX ON stories (topic_id, vote_count DESC, id DESC);
CREATE INDEX ON stories (author_id, vote_count DESC, id DESC) INCLUDE (title);
CREATE INDEX ON stories (comment_count DESC, id);
CREATE INDEX ON stories (topic_id, comment_count DESC, id DESC);
CREATE INDEX ON stories (save_count DESC, id);
CREATE INDEX ON stories (heart_count DESC, id);
CREATE INDEX ON stories (tip_sum DESC, id);
CREATE INDEX ON accounts (badge_worth DESC, id);
CREATE INDEX ON accounts (follower_count DESC, id);
CREATE INDEX ON comments (story_id, point_sum DESC, id);
CREATE INDEX ON scores (point_sum DESC, id) WHERE rating_count >= 2;
CREATE INDEX ON story_stats (clicks DESC, id);
CREATE INDEX ON story_details (language, posted_at DESC, id);
CREATE INDEX ON story_details (language, word_count DESC, id);
CREATE INDEX ON profiles (reputation DESC, id);
CREATE INDEX ON profiles (country, reputation DESC, id);
CREATE INDEX ON profiles (joined_at DESC, id);
CREATE INDEX ON wallets (balance DESC, id) WHERE balance > 1000;
