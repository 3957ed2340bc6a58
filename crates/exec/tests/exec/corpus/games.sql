-- Leaderboards, deliveries and analytics. Game 1, city 1 and site 1 are busy.
CREATE TABLE players (id bigint PRIMARY KEY, name text NOT NULL, team_id bigint NOT NULL, country text NOT NULL, rating int NOT NULL);
CREATE TABLE scores (id bigint PRIMARY KEY, game_id bigint NOT NULL, player_id bigint NOT NULL, points int NOT NULL);
CREATE TABLE couriers (id bigint PRIMARY KEY, city_id bigint NOT NULL, online bool NOT NULL);
CREATE TABLE trips (id bigint PRIMARY KEY, city_id bigint NOT NULL, courier_id bigint, status text NOT NULL, fare int NOT NULL, tip int, asked timestamp NOT NULL);
CREATE TABLE pings (courier_id bigint, at bigint, x int NOT NULL, PRIMARY KEY (courier_id, at));
CREATE TABLE hits (id bigint PRIMARY KEY, site_id bigint NOT NULL, visitor_id bigint NOT NULL, path text NOT NULL, at timestamp NOT NULL, ms int NOT NULL);
INSERT INTO players SELECT g, 'p' || g, g % 3, 'k' || g % 2, g * 7 % 1009 FROM series;
INSERT INTO scores SELECT g, g % 2, CASE WHEN g % 3 = 0 THEN 1 ELSE g / 3 + 1 END, g * 11 % 997 FROM generate_series(1, $N * 3) g;
INSERT INTO couriers SELECT g, 1, g < 6 FROM series;
INSERT INTO trips SELECT g, 1, CASE WHEN g > 5 THEN g % 3 + 1 END, CASE WHEN g < 6 THEN 'waiting' WHEN g < 8 THEN 'riding' ELSE 'done' END, g % 50, g % 4, timestamp '2020-01-01' + g % 5 * interval '1 day' FROM generate_series(1, $N * 2) g;
INSERT INTO pings SELECT c, g, g FROM series, generate_series(1, 2) c;
INSERT INTO hits SELECT g, 1, g / 3, '/' || g / 4, timestamp '2020-01-01' + g % 5 * interval '1 day' + g * interval '1 s', g % 90 FROM generate_series(1, $N * 2) g;

VIEW v (game_id) AS SELECT s.game_id, p.name, max(s.points) AS best, rank() OVER (PARTITION BY s.game_id ORDER BY max(s.points) DESC) AS place FROM scores s JOIN players p ON p.id = s.player_id GROUP BY s.game_id, p.id;
SELECT * FROM v WHERE game_id = 1 ORDER BY place LIMIT 20;
SELECT * FROM v WHERE game_id = 1 AND place <= 20;

VIEW v (game_id) AS SELECT * FROM (SELECT game_id, player_id, dense_rank() OVER (PARTITION BY game_id ORDER BY points DESC, id) AS place FROM scores) t WHERE place <= 10;
SELECT * FROM v WHERE game_id = 1;

VIEW v (game_id) AS SELECT DISTINCT ON (game_id, player_id) game_id, player_id, id, points FROM scores ORDER BY game_id, player_id, points DESC;
SELECT * FROM v WHERE game_id = 1 ORDER BY points DESC LIMIT 20;

VIEW v (game_id, country) AS SELECT s.game_id, p.country, p.name, sum(s.points) AS total FROM scores s JOIN players p ON p.id = s.player_id GROUP BY s.game_id, p.id;
SELECT * FROM v WHERE game_id = 1 AND country = 'k1' ORDER BY total DESC LIMIT 20;

VIEW v (id) AS SELECT id, name, rank() OVER (ORDER BY rating DESC) AS place FROM players;
SELECT * FROM v WHERE id = 1;

VIEW v (id) AS SELECT id, 1 + (SELECT count(*) FROM players o WHERE o.rating > p.rating) AS place FROM players p;
SELECT * FROM v WHERE id = 1;

VIEW totals (player_id) AS SELECT game_id, player_id, sum(points) AS total FROM scores GROUP BY 1, 2;
VIEW v (game_id, player_id) AS SELECT t.*, p.name, rank() OVER (PARTITION BY game_id ORDER BY total DESC) AS place FROM totals t JOIN players p ON p.id = t.player_id;
SELECT * FROM v WHERE game_id = 1 AND player_id = 7;

VIEW v (id) AS SELECT id, row_number() OVER (PARTITION BY country ORDER BY rating DESC, id) AS place FROM players;
SELECT * FROM v WHERE id = 1;

VIEW v () AS SELECT id, name, rank() OVER (ORDER BY rating DESC) AS place FROM players;
SELECT * FROM v ORDER BY place LIMIT 20;

VIEW v () AS SELECT p.team_id, sum(s.points) AS total, count(DISTINCT p.id) AS players FROM players p JOIN scores s ON s.player_id = p.id GROUP BY 1 ORDER BY total DESC LIMIT 10;
SELECT * FROM v;

VIEW v (team_id) AS SELECT p.team_id, max(s.points) AS record FROM players p JOIN scores s ON s.player_id = p.id GROUP BY 1;
SELECT * FROM v WHERE team_id = 1;

VIEW v (player_id) AS SELECT s.player_id, s.game_id, max(s.points) AS best, (SELECT max(points) FROM scores WHERE game_id = s.game_id) AS record FROM scores s GROUP BY 1, 2;
SELECT * FROM v WHERE player_id = 1;

VIEW v (id) AS SELECT p.id, (SELECT avg(points) FROM (SELECT points FROM scores WHERE player_id = p.id ORDER BY id DESC LIMIT 10) l) AS form FROM players p;
SELECT * FROM v WHERE id = 1;

VIEW v (city_id) AS SELECT city_id, id, asked FROM trips WHERE status = 'waiting' AND courier_id IS NULL ORDER BY asked;
SELECT * FROM v WHERE city_id = 1 LIMIT 20;

VIEW v (courier_id) AS SELECT courier_id, id FROM trips WHERE status IN ('waiting', 'riding');
SELECT * FROM v WHERE courier_id = 1;

VIEW v (courier_id) AS SELECT courier_id, id FROM trips WHERE status <> 'done';
SELECT * FROM v WHERE courier_id = 1;

VIEW v (city_id) AS SELECT c.city_id, c.id, (SELECT x FROM pings WHERE courier_id = c.id ORDER BY at DESC LIMIT 1) FROM couriers c WHERE online AND NOT EXISTS (SELECT FROM trips WHERE courier_id = c.id AND status = 'riding');
SELECT * FROM v WHERE city_id = 1;

VIEW v (city_id) AS SELECT DISTINCT ON (c.id) c.city_id, c.id, p.x FROM couriers c JOIN pings p ON p.courier_id = c.id WHERE c.online ORDER BY c.id, p.at DESC;
SELECT * FROM v WHERE city_id = 1;

VIEW v (courier_id, day) AS SELECT courier_id, date_trunc('day', asked) AS day, count(*), sum(fare + coalesce(tip, 0)) AS earned, max(fare) FROM trips WHERE status = 'done' GROUP BY 1, 2;
SELECT * FROM v WHERE courier_id = 1 AND day = '2020-01-02';

VIEW v (site_id) AS SELECT site_id, at::date AS day, count(*) AS hits, count(DISTINCT visitor_id) AS visitors, avg(ms) FROM hits GROUP BY 1, 2;
SELECT * FROM v WHERE site_id = 1 AND day >= '2020-01-03' ORDER BY day;
SELECT sum(hits) FROM v WHERE site_id = 1; -- warns: until

VIEW v (site_id) AS SELECT site_id, path, count(*) AS hits, count(DISTINCT visitor_id) AS visitors FROM hits GROUP BY 1, 2;
SELECT * FROM v WHERE site_id = 1 ORDER BY hits DESC LIMIT 20;
SELECT * FROM v WHERE site_id = 1 ORDER BY visitors DESC LIMIT 20;

VIEW v (site_id) AS SELECT site_id, count(*) FILTER (WHERE n = 1) AS bounces, avg(n) AS depth FROM (SELECT site_id, visitor_id, count(*) AS n FROM hits GROUP BY 1, 2) s GROUP BY 1;
SELECT * FROM v WHERE site_id = 1;

VIEW v (site_id) AS SELECT site_id, first::date AS day, count(*) AS newcomers FROM (SELECT site_id, visitor_id, min(at) AS first FROM hits GROUP BY 1, 2) s GROUP BY 1, 2;
SELECT * FROM v WHERE site_id = 1;

VIEW v (site_id) AS SELECT site_id, max(n) AS longest FROM (SELECT site_id, visitor_id, count(*) AS n FROM hits GROUP BY 1, 2) s GROUP BY 1;
SELECT * FROM v WHERE site_id = 1;

VIEW v () AS SELECT (SELECT count(*) FROM players) AS players, (SELECT max(points) FROM scores) AS record, (SELECT count(DISTINCT visitor_id) FROM hits) AS visitors;
SELECT * FROM v;

CREATE TABLE seasons (player_id bigint, season int, points bigint NOT NULL, PRIMARY KEY (player_id, season));
CREATE TABLE pals (player_id bigint, pal_id bigint, PRIMARY KEY (player_id, pal_id));
INSERT INTO seasons SELECT g, 1, g FROM series;
INSERT INTO pals VALUES (1, 2), (1, 3), (1, 5);
VIEW v (player_id, season) AS SELECT f.player_id, s.season, f.pal_id, s.points FROM pals f JOIN seasons s ON s.player_id = f.pal_id;
SELECT * FROM v WHERE player_id = 1 AND season = 1 ORDER BY points DESC LIMIT 20; -- warns: sorts
