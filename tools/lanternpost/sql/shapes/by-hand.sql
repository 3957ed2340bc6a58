-- PostgreSQL denormalized by hand: triggers keep the counts, and each page has an index in its order.

ALTER TABLE videos ADD likes bigint NOT NULL DEFAULT 0;

UPDATE videos SET likes = counted.total
FROM (SELECT video_id, count(*) AS total FROM likes GROUP BY video_id) counted
WHERE counted.video_id = videos.id;

CREATE FUNCTION count_like() RETURNS trigger LANGUAGE plpgsql AS
$$ BEGIN UPDATE videos SET likes = likes + 1 WHERE id = NEW.video_id; RETURN NULL; END $$;

CREATE TRIGGER count_like AFTER INSERT ON likes FOR EACH ROW EXECUTE FUNCTION count_like();

ALTER TABLE channels ADD subscribers bigint NOT NULL DEFAULT 0;

UPDATE channels SET subscribers = counted.total
FROM (SELECT channel_id, count(*) AS total FROM subscriptions GROUP BY channel_id) counted
WHERE counted.channel_id = channels.id;

CREATE FUNCTION count_subscriber() RETURNS trigger LANGUAGE plpgsql AS
$$ BEGIN UPDATE channels SET subscribers = subscribers + 1 WHERE id = NEW.channel_id; RETURN NULL; END $$;

CREATE TRIGGER count_subscriber AFTER INSERT ON subscriptions FOR EACH ROW EXECUTE FUNCTION count_subscriber();

-- Only these two tables have dead rows.
VACUUM FULL videos, channels;

CREATE INDEX ON videos (channel_id, id DESC);

CREATE INDEX ON videos (topic_id, likes DESC, id DESC);

CREATE INDEX ON videos (topic_id, lang, likes DESC, id DESC);

CREATE INDEX ON videos (lang, likes DESC, id DESC);

CREATE INDEX ON comments (video_id, id DESC);

VACUUM ANALYZE;

CHECKPOINT;
