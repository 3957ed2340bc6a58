-- Chat. User 1 is in three rooms and has three contacts. Room 1 has everybody.
CREATE TABLE users (id bigint PRIMARY KEY, name text NOT NULL, email text NOT NULL UNIQUE, seen bigint NOT NULL, active bool NOT NULL);
CREATE TABLE rooms (id bigint PRIMARY KEY, name text NOT NULL);
CREATE TABLE members (room_id bigint, user_id bigint, last_read bigint NOT NULL, joined bigint NOT NULL, PRIMARY KEY (room_id, user_id));
CREATE TABLE messages (id bigint PRIMARY KEY, room_id bigint NOT NULL, sender_id bigint NOT NULL, sent bigint NOT NULL, body text NOT NULL, pinned bool NOT NULL, deleted_at bigint, parent_id bigint);
CREATE TABLE reactions (message_id bigint, user_id bigint, emoji text, PRIMARY KEY (message_id, user_id, emoji));
CREATE TABLE blocks (user_id bigint, blocked_id bigint, PRIMARY KEY (user_id, blocked_id));
CREATE TABLE letters (id bigint PRIMARY KEY, sender_id bigint NOT NULL, recipient_id bigint NOT NULL, sent bigint NOT NULL, read_at bigint, kind text NOT NULL);
INSERT INTO users SELECT g, 'u' || g, 'U' || g || '@x', g * 7 % 1009, g % 5 > 0 FROM series;
INSERT INTO rooms SELECT g, 'room' FROM series;
INSERT INTO members SELECT 1, g, $N * 3 - 9, g FROM series UNION ALL VALUES (2, 1, 3, 0), (3, 1, 0, 0);
INSERT INTO messages SELECT g, g % 3 + 1, g % 7 + 1, g, 'hi', g < 30, CASE WHEN g % 10 = 0 THEN g END, CASE WHEN g % 2 = 0 THEN 3 END FROM generate_series(1, $N * 3) g;
INSERT INTO reactions SELECT m, g, 'e' || g % 3 FROM series, (VALUES (3), ($N * 3 - 3)) v (m);
INSERT INTO blocks VALUES (1, 2);
INSERT INTO letters SELECT g, CASE WHEN g % 2 = 0 THEN 1 ELSE g % 3 + 2 END, CASE WHEN g % 2 = 0 THEN g % 3 + 2 ELSE 1 END, g, CASE WHEN g > 20 THEN g END, CASE WHEN g < 9 THEN 'alert' ELSE 'note' END FROM generate_series(1, $N * 2) g;

VIEW v (room_id) AS SELECT m.room_id, m.id, m.sent, m.body, u.name FROM messages m JOIN users u ON u.id = m.sender_id WHERE m.deleted_at IS NULL;
SELECT * FROM v WHERE room_id = 1 ORDER BY id DESC LIMIT 20;
SELECT * FROM v WHERE room_id = 1 AND id < 300 ORDER BY id DESC LIMIT 20;
SELECT * FROM v WHERE room_id = 1 AND (sent, id) < (300, 300) ORDER BY sent DESC, id DESC LIMIT 20;
SELECT * FROM v WHERE room_id = ANY ('{1, 2}') ORDER BY sent DESC LIMIT 20;
SELECT * FROM v WHERE room_id = 1 AND id > $N * 3 - 30;
SELECT count(*) FROM v WHERE room_id = 1;
SELECT max(id) FROM v WHERE room_id = 1;
SELECT EXISTS (SELECT FROM v WHERE room_id = 1);

VIEW v (room_id) AS SELECT room_id, id, body, sent FROM messages WHERE pinned;
SELECT * FROM v WHERE room_id = 1 ORDER BY sent DESC LIMIT 20; -- warns: until

VIEW v (room_id) AS SELECT room_id, id, body, sent FROM messages WHERE pinned ORDER BY id DESC;
SELECT * FROM v WHERE room_id = 1 LIMIT 20;

VIEW v (recipient_id) AS SELECT recipient_id, id, sent FROM letters WHERE read_at IS NULL;
SELECT * FROM v WHERE recipient_id = 1;

VIEW v (recipient_id) AS SELECT recipient_id, id, sent, kind, read_at FROM letters;
SELECT * FROM v WHERE recipient_id = 1 AND kind = 'alert' ORDER BY sent DESC LIMIT 20;
SELECT * FROM v WHERE recipient_id = 1 AND read_at IS NULL ORDER BY sent DESC LIMIT 20;

VIEW v (recipient_id) AS SELECT recipient_id, count(*) FILTER (WHERE read_at IS NULL) AS unread, count(*) AS total, max(sent) FILTER (WHERE read_at IS NULL) AS newest FROM letters GROUP BY 1;
SELECT * FROM v WHERE recipient_id = 1;

VIEW v (user_id) AS SELECT DISTINCT ON (b.user_id, b.room_id) b.user_id, b.room_id, m.id, m.body FROM members b JOIN messages m ON m.room_id = b.room_id ORDER BY b.user_id, b.room_id, m.id DESC;
SELECT * FROM v WHERE user_id = 1 ORDER BY id DESC LIMIT 20; -- warns: sorts

VIEW v (user_id) AS SELECT b.user_id, r.name, l.body, l.sent FROM members b JOIN rooms r ON r.id = b.room_id LEFT JOIN LATERAL (SELECT * FROM messages WHERE room_id = b.room_id ORDER BY sent DESC LIMIT 1) l ON true;
SELECT * FROM v WHERE user_id = 1 ORDER BY sent DESC NULLS LAST LIMIT 20; -- warns: sorts

VIEW latest (room_id) AS SELECT DISTINCT ON (m.room_id) m.room_id, m.id, m.body, u.name FROM messages m JOIN users u ON u.id = m.sender_id ORDER BY m.room_id, m.id DESC;
VIEW v (user_id) AS SELECT b.user_id, l.* FROM members b JOIN latest l USING (room_id);
SELECT * FROM v WHERE user_id = 1;
SELECT * FROM latest WHERE room_id IN (1, 2);

VIEW v (user_id) AS SELECT b.user_id, b.room_id, max(m.sent) AS last, count(m.id) AS messages FROM members b LEFT JOIN messages m ON m.room_id = b.room_id GROUP BY 1, 2;
SELECT * FROM v WHERE user_id = 1;

VIEW v (user_id) AS SELECT b.user_id, m.* FROM members b JOIN messages m ON m.id = (SELECT max(id) FROM messages WHERE room_id = b.room_id);
SELECT * FROM v WHERE user_id = 1;

VIEW v (user_id) AS SELECT user_id, room_id, EXISTS (SELECT FROM messages m WHERE m.room_id = b.room_id AND m.id > b.last_read) AS has_unread FROM members b;
SELECT * FROM v WHERE user_id = 1;

VIEW v (user_id) AS SELECT user_id, room_id, (SELECT count(*) FROM messages m WHERE m.room_id = b.room_id AND m.id > b.last_read) AS unread FROM members b;
SELECT * FROM v WHERE user_id = 2; -- warns: until
SELECT * FROM v WHERE user_id = 1;

VIEW v (user_id) AS SELECT b.user_id, b.room_id, count(m.id) AS unread FROM members b LEFT JOIN messages m ON m.room_id = b.room_id AND m.id > b.last_read GROUP BY 1, 2;
SELECT * FROM v WHERE user_id = 2; -- warns: until

VIEW v (user_id) AS SELECT b.user_id, b.room_id, count(*) FILTER (WHERE m.id > b.last_read) AS unread, max(m.id) AS last FROM members b JOIN messages m ON m.room_id = b.room_id GROUP BY 1, 2;
SELECT * FROM v WHERE user_id = 2; -- warns: until

VIEW v (user_id) AS SELECT b.user_id, m.id, m.body FROM members b JOIN messages m USING (room_id) WHERE NOT EXISTS (SELECT FROM blocks k WHERE k.user_id = b.user_id AND k.blocked_id = m.sender_id);
SELECT * FROM v WHERE user_id = 1 ORDER BY id DESC LIMIT 20;

VIEW v (message_id) AS SELECT message_id, emoji, count(*) FROM reactions GROUP BY 1, 2;
SELECT * FROM v WHERE message_id = 3;
SELECT * FROM v WHERE message_id = ANY ('{3, 4, 5}');

VIEW v (room_id) AS SELECT m.room_id, m.id, (SELECT jsonb_object_agg(emoji, n) FROM (SELECT emoji, count(*) AS n FROM reactions WHERE message_id = m.id GROUP BY 1) e) AS reactions FROM messages m;
SELECT * FROM v WHERE room_id = 1 ORDER BY id DESC LIMIT 20;

VIEW v (id) AS SELECT m.id, count(r.id) AS replies, count(DISTINCT r.sender_id) AS people, max(r.sent) AS last FROM messages m LEFT JOIN messages r ON r.parent_id = m.id GROUP BY m.id;
SELECT * FROM v WHERE id = 3;

VIEW v (me) AS SELECT sender_id AS me, recipient_id AS other, id, sent FROM letters UNION ALL SELECT recipient_id, sender_id, id, sent FROM letters;
VIEW threads (me) AS SELECT DISTINCT ON (me, other) * FROM v ORDER BY me, other, sent DESC;
VIEW contacts (me) AS SELECT me, other, max(sent) AS last, count(*) FROM v GROUP BY 1, 2;
SELECT * FROM v WHERE me = 1 ORDER BY sent DESC LIMIT 20;
SELECT * FROM threads WHERE me = 1 ORDER BY sent DESC LIMIT 20; -- warns: sorts
SELECT * FROM contacts WHERE me = 1 ORDER BY last DESC LIMIT 20; -- warns: until

VIEW v (a, b) AS SELECT least(sender_id, recipient_id) AS a, greatest(sender_id, recipient_id) AS b, id, sent FROM letters;
SELECT * FROM v WHERE a = 1 AND b = 2 ORDER BY sent DESC LIMIT 20;

VIEW v (me) AS SELECT u.id AS me, l.id, l.sent FROM users u JOIN letters l ON l.sender_id = u.id OR l.recipient_id = u.id;
SELECT * FROM v WHERE me = 1 ORDER BY sent DESC LIMIT 20;

VIEW v (room_id) AS SELECT b.room_id, u.id, u.name, u.seen FROM members b JOIN users u ON u.id = b.user_id;
SELECT * FROM v WHERE room_id = 1 ORDER BY name LIMIT 20;
SELECT * FROM v WHERE room_id = 1 ORDER BY seen DESC, id LIMIT 20;

VIEW v (room_id) AS SELECT b.room_id, count(*) AS n FROM members b JOIN users u ON u.id = b.user_id WHERE u.active GROUP BY 1;
SELECT * FROM v WHERE room_id = 1;

VIEW v (email) AS SELECT lower(email) AS email, id FROM users;
SELECT * FROM v WHERE email = 'u7@x';

VIEW v (room_id) AS SELECT room_id, string_agg(u.name, ',' ORDER BY u.name) AS names FROM members b JOIN users u ON u.id = b.user_id GROUP BY 1;
SELECT * FROM v WHERE room_id = 1;

VIEW v (room_id) AS SELECT room_id, array_agg(DISTINCT sender_id) AS senders FROM messages GROUP BY 1;
SELECT * FROM v WHERE room_id = 1;

VIEW v (room_id) AS SELECT room_id, id, sent - lag(sent) OVER (PARTITION BY room_id ORDER BY id) AS gap FROM messages;
SELECT * FROM v WHERE room_id = 1 ORDER BY id DESC LIMIT 20;
SELECT * FROM v WHERE room_id = 1 ORDER BY id LIMIT 20;
SELECT * FROM v WHERE room_id = 1 ORDER BY gap DESC LIMIT 20; -- grows: numbers

VIEW v (room_id) AS SELECT m.room_id, m.id, m.sent, u.name, lag(m.sender_id, 2, 0) OVER w AS before, lead(m.id) OVER w AS next FROM messages m JOIN users u ON u.id = m.sender_id WINDOW w AS (PARTITION BY m.room_id ORDER BY m.sent, m.id);
SELECT * FROM v WHERE room_id = 1 ORDER BY sent DESC, id DESC LIMIT 20;

VIEW v (id) AS SELECT id, lag(id) OVER w AS previous, lead(id) OVER w AS next FROM messages WHERE deleted_at IS NULL WINDOW w AS (PARTITION BY room_id ORDER BY sent);
SELECT * FROM v WHERE id = 201;

VIEW v (room_id) AS SELECT room_id, sent, count(*), count(*) - lag(count(*)) OVER (PARTITION BY room_id ORDER BY sent) AS change FROM messages GROUP BY 1, 2;
SELECT * FROM v WHERE room_id = 1 ORDER BY sent DESC LIMIT 20;

VIEW v (user_id) AS SELECT user_id, other, count(*) AS n, max(at) AS last FROM (SELECT sender_id AS user_id, id / 2 AS other, sent AS at FROM messages UNION ALL SELECT recipient_id, id / 3, sent FROM letters) t GROUP BY 1, 2;
SELECT * FROM v WHERE user_id = 1 ORDER BY n DESC, other LIMIT 20;
SELECT * FROM v WHERE user_id = 1 ORDER BY last DESC LIMIT 20;

VIEW v () AS SELECT u.id, u.name, t.points FROM (SELECT id, sum(points) AS points FROM (SELECT user_id AS id, 1 AS points FROM reactions UNION ALL SELECT user_id, 5 FROM members UNION ALL SELECT sender_id, 2 FROM messages) t GROUP BY 1) t JOIN users u USING (id) ORDER BY points DESC, id LIMIT 10;
SELECT * FROM v;

VIEW v () AS SELECT u.id, u.name, sum(points) AS points FROM (SELECT user_id AS id, 1 AS points FROM reactions UNION ALL SELECT user_id, 5 FROM members) t JOIN users u USING (id) GROUP BY u.id ORDER BY points DESC, id LIMIT 10;
SELECT * FROM v;

VIEW v (room_id) AS SELECT room_id, id, count(*) OVER (PARTITION BY room_id) AS total FROM messages;
SELECT * FROM v WHERE room_id = 1 ORDER BY id DESC LIMIT 20;

VIEW v (room_id) AS SELECT room_id, id, deleted_at, lag(id) OVER (PARTITION BY room_id ORDER BY deleted_at) FROM messages;
SELECT * FROM v WHERE room_id = 1 ORDER BY deleted_at LIMIT 20; -- grows: NULLs

VIEW v () AS SELECT id, sum(points) AS points FROM (SELECT id, seen AS points FROM users UNION ALL SELECT user_id, 5 FROM reactions) t GROUP BY 1 ORDER BY points DESC, id LIMIT 10;
SELECT * FROM v;
