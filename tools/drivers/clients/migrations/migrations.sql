-- Each paragraph is a migration, spelled as Rails, Django or Knex would, and each line is sent by itself.
ALTER TABLE "posts" ADD "pinned" boolean DEFAULT FALSE NOT NULL;

ALTER TABLE "authors" ADD COLUMN "karma" integer DEFAULT 0 NOT NULL CHECK ("karma" >= 0);

alter table "comments" add column "created_at" timestamptz not null default CURRENT_TIMESTAMP, add column "updated_at" timestamptz not null default CURRENT_TIMESTAMP;

-- References.
ALTER TABLE "posts" ADD "topic_id" bigint;
CREATE INDEX "index_posts_on_topic_id" ON "posts" ("topic_id");
ALTER TABLE "posts" ADD CONSTRAINT "fk_posts_topic" FOREIGN KEY ("topic_id") REFERENCES "topics" ("id");

ALTER TABLE "comments" ADD COLUMN "editor_id" integer NULL CONSTRAINT "comments_editor_fk" REFERENCES "authors"("id") DEFERRABLE INITIALLY DEFERRED; SET CONSTRAINTS "comments_editor_fk" IMMEDIATE;
CREATE INDEX "comments_editor_id" ON "comments" ("editor_id");

alter table "comments" add constraint "comments_post_id_foreign" foreign key ("post_id") references "posts" ("id") on delete CASCADE;

ALTER TABLE "posts" DROP CONSTRAINT "posts_author_id_fkey";
ALTER TABLE "posts" ADD CONSTRAINT "fk_posts_author" FOREIGN KEY ("author_id") REFERENCES "authors" ("id") ON DELETE CASCADE;

CREATE TABLE "likes" ("id" bigserial primary key, "post_id" integer NOT NULL, CONSTRAINT "fk_likes_post" FOREIGN KEY ("post_id") REFERENCES "posts" ("id"));
CREATE INDEX "index_likes_on_post_id" ON "likes" ("post_id");

-- Indexes and constraints.
CREATE INDEX "index_posts_on_title" ON "posts" ("title");

CREATE UNIQUE INDEX "index_authors_on_name" ON "authors" ("name");

ALTER TABLE "comments" ADD CONSTRAINT "comments_post_id_body_uniq" UNIQUE ("post_id", "body");

ALTER TABLE "posts" ADD CONSTRAINT "score_check" CHECK (score >= 0);

ALTER TABLE "posts" ALTER COLUMN "state" SET NOT NULL;

ALTER TABLE "posts" ADD COLUMN "slug" varchar(50) DEFAULT '' NULL;
ALTER TABLE "posts" ALTER COLUMN "slug" DROP DEFAULT;

-- Renames, widenings and defaults.
ALTER TABLE "authors" RENAME COLUMN "bio" TO "about";

ALTER TABLE "posts" RENAME COLUMN "topic_id" TO "forum_id";
ALTER INDEX "index_posts_on_topic_id" RENAME TO "index_posts_on_forum_id";

ALTER TABLE "topics" RENAME TO "forums";

ALTER TABLE "posts" ALTER COLUMN "score" TYPE bigint;

ALTER TABLE "visits" ALTER COLUMN "total" TYPE bigint USING "total"::bigint;

ALTER TABLE "comments" ALTER COLUMN "post_id" TYPE integer, ALTER COLUMN "flags" TYPE integer;

alter table "posts" alter column "title" drop default;
alter table "posts" alter column "title" drop not null;
alter table "posts" alter column "title" type varchar(255) using ("title"::varchar(255));
alter table "posts" alter column "title" set not null;

ALTER TABLE "posts" ALTER COLUMN "state" SET DEFAULT 'draft';

-- Views.
CREATE MATERIALIZED VIEW author_scores WITH (key = 'id') AS SELECT author_id AS id, sum(score) AS score FROM posts GROUP BY author_id;

CREATE OR REPLACE MATERIALIZED VIEW post_comments WITH (key = 'id') AS SELECT p.id, p.title, count(c.id) AS comments, max(c.id) AS latest FROM posts p LEFT JOIN comments c ON c.post_id = p.id GROUP BY p.id, p.title;

CREATE OR REPLACE VIEW author_names AS SELECT id, name, karma FROM authors;

DROP MATERIALIZED VIEW author_scores;

-- Drops.
ALTER TABLE "posts" DROP COLUMN "legacy" CASCADE;

DROP INDEX "index_posts_on_title";

ALTER TABLE "comments" DROP CONSTRAINT "comments_post_id_foreign";

DROP TABLE "likes" CASCADE;
