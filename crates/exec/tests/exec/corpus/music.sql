-- Music. User 1 follows two artists and two users, and has played most. Playlist 1 is long.
CREATE TABLE artists (id bigint PRIMARY KEY, name text NOT NULL, genre text NOT NULL);
CREATE TABLE albums (id bigint PRIMARY KEY, artist_id bigint NOT NULL, released int NOT NULL);
CREATE TABLE tracks (id bigint PRIMARY KEY, album_id bigint NOT NULL, title text NOT NULL, seconds int NOT NULL);
CREATE TABLE plays (id bigint PRIMARY KEY, user_id bigint NOT NULL, track_id bigint NOT NULL, at bigint NOT NULL);
CREATE TABLE playlists (id bigint PRIMARY KEY, owner_id bigint NOT NULL, name text NOT NULL);
CREATE TABLE entries (playlist_id bigint, place int, track_id bigint NOT NULL, PRIMARY KEY (playlist_id, place));
CREATE TABLE fans (user_id bigint, artist_id bigint, PRIMARY KEY (user_id, artist_id));
CREATE TABLE friends (user_id bigint, friend_id bigint, PRIMARY KEY (user_id, friend_id));
INSERT INTO artists SELECT g, 'a' || g, 'g' || g % 2 FROM series;
INSERT INTO albums SELECT g, g % 2 + 1, g * 7 % 1009 FROM series;
INSERT INTO tracks SELECT g, g / 2 + 1, 't' || g, g % 300 FROM generate_series(1, $N * 2 - 1) g;
INSERT INTO plays SELECT g, CASE WHEN g % 2 = 0 AND g < $N * 2 THEN g % 3 + 1 ELSE g END, CASE WHEN g % 5 = 0 THEN 1 ELSE g / 2 + 1 END, g FROM generate_series(1, $N * 3) g;
INSERT INTO playlists SELECT g, g % 2, 'p' FROM series;
INSERT INTO entries SELECT 1, g, g FROM series UNION ALL SELECT g, 1, 1 FROM series WHERE g > 1;
INSERT INTO fans SELECT g, a FROM series, generate_series(1, 2) a;
INSERT INTO friends VALUES (1, 2), (1, 3);

VIEW v (playlist_id) AS SELECT e.playlist_id, e.place, t.title, r.name FROM entries e JOIN tracks t ON t.id = e.track_id JOIN albums a ON a.id = t.album_id JOIN artists r ON r.id = a.artist_id ORDER BY e.place;
SELECT * FROM v WHERE playlist_id = 1 AND place > 50 LIMIT 20;

VIEW v (id) AS SELECT p.id, p.owner_id, p.name, count(t.id) AS tracks, coalesce(sum(t.seconds), 0) AS seconds FROM playlists p LEFT JOIN entries e ON e.playlist_id = p.id LEFT JOIN tracks t ON t.id = e.track_id GROUP BY p.id;
CREATE INDEX ON v (owner_id);
SELECT * FROM v WHERE id = 1;
SELECT * FROM v WHERE owner_id = 1 ORDER BY id LIMIT 20;

VIEW v (artist_id) AS SELECT * FROM (SELECT a.artist_id, t.id, t.title, count(*) AS plays, row_number() OVER (PARTITION BY a.artist_id ORDER BY count(*) DESC) AS n FROM plays p JOIN tracks t ON t.id = p.track_id JOIN albums a ON a.id = t.album_id GROUP BY a.artist_id, t.id) t WHERE n <= 10;
SELECT * FROM v WHERE artist_id = 1;

VIEW counts (track_id) AS SELECT track_id, count(*) AS plays FROM plays GROUP BY 1;
VIEW v (artist_id) AS SELECT a.artist_id, t.title, c.plays FROM tracks t JOIN albums a ON a.id = t.album_id JOIN counts c ON c.track_id = t.id;
VIEW chart () AS SELECT t.title, c.plays FROM counts c JOIN tracks t ON t.id = c.track_id ORDER BY c.plays DESC LIMIT 20;
VIEW places (track_id) AS SELECT * FROM (SELECT track_id, row_number() OVER (ORDER BY plays DESC) AS place FROM counts) t WHERE place <= 50;
SELECT * FROM v WHERE artist_id = 1 ORDER BY plays DESC LIMIT 10;
SELECT * FROM chart;
SELECT * FROM places WHERE track_id = 1;

VIEW v (id) AS SELECT r.id, (SELECT count(*) FROM fans WHERE artist_id = r.id) AS fans, (SELECT count(DISTINCT p.user_id) FROM plays p JOIN tracks t ON t.id = p.track_id JOIN albums a ON a.id = t.album_id WHERE a.artist_id = r.id) AS listeners FROM artists r;
SELECT * FROM v WHERE id = 1;

VIEW v (user_id) AS SELECT p.user_id, t.id, t.title, count(*) AS plays, max(p.at) AS last FROM plays p JOIN tracks t ON t.id = p.track_id GROUP BY p.user_id, t.id;
SELECT * FROM v WHERE user_id = 1 ORDER BY plays DESC LIMIT 20;
SELECT * FROM v WHERE user_id = 1 ORDER BY last DESC LIMIT 20;

VIEW v (user_id) AS SELECT p.user_id, r.id, r.name, count(*) AS plays FROM plays p JOIN tracks t ON t.id = p.track_id JOIN albums a ON a.id = t.album_id JOIN artists r ON r.id = a.artist_id GROUP BY p.user_id, r.id;
SELECT * FROM v WHERE user_id = 1 ORDER BY plays DESC LIMIT 5; -- warns: until

VIEW v (user_id) AS SELECT DISTINCT ON (user_id, track_id) user_id, track_id, at FROM plays ORDER BY user_id, track_id, at DESC;
SELECT * FROM v WHERE user_id = 1 ORDER BY at DESC LIMIT 20;

VIEW v (user_id) AS SELECT f.user_id, a.id, a.released, r.name FROM fans f JOIN artists r ON r.id = f.artist_id JOIN albums a ON a.artist_id = r.id;
SELECT * FROM v WHERE user_id = 1 ORDER BY released DESC, id DESC LIMIT 20;

VIEW v (user_id) AS SELECT f.user_id, t.id, t.title FROM fans f JOIN albums a USING (artist_id) JOIN tracks t ON t.album_id = a.id;
SELECT * FROM v WHERE user_id = 1 ORDER BY id DESC LIMIT 20;

VIEW v (user_id) AS SELECT DISTINCT ON (f.user_id, f.friend_id) f.user_id, f.friend_id, t.title, p.at FROM friends f JOIN plays p ON p.user_id = f.friend_id JOIN tracks t ON t.id = p.track_id ORDER BY f.user_id, f.friend_id, p.at DESC;
SELECT * FROM v WHERE user_id = 1;

VIEW v (user_id) AS SELECT f.user_id, p.track_id, count(*) AS plays FROM friends f JOIN plays p ON p.user_id = f.friend_id GROUP BY 1, 2;
SELECT * FROM v WHERE user_id = 1 ORDER BY plays DESC LIMIT 20;

VIEW v (user_id) AS SELECT u.user_id, p.id FROM (SELECT user_id, friend_id FROM friends UNION SELECT user_id, user_id FROM friends) u JOIN plays p ON p.user_id = u.friend_id;
SELECT * FROM v WHERE user_id = 1 ORDER BY id DESC LIMIT 20;

VIEW v (id) AS SELECT u.id, p.id AS play FROM artists u JOIN plays p ON p.user_id = u.id OR p.user_id IN (SELECT friend_id FROM friends WHERE user_id = u.id);
SELECT * FROM v WHERE id = 1 ORDER BY play DESC LIMIT 20;

VIEW v (genre) AS SELECT r.genre, r.id, count(f.user_id) AS fans FROM artists r LEFT JOIN fans f ON f.artist_id = r.id GROUP BY r.id;
SELECT * FROM v WHERE genre = 'g1' ORDER BY fans DESC, id LIMIT 20;

VIEW v (id) AS SELECT p.id, ARRAY(SELECT t.title FROM entries e JOIN tracks t ON t.id = e.track_id WHERE e.playlist_id = p.id ORDER BY e.place LIMIT 4) AS covers FROM playlists p;
SELECT * FROM v WHERE id = 1;
