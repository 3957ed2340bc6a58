const { relations, sql } = require("drizzle-orm");
const pg = require("drizzle-orm/pg-core");

const rank = pg.pgEnum("rank", ["new", "old"]);
const authors = pg.pgTable("authors", {
  id: pg.integer().primaryKey().generatedAlwaysAsIdentity(),
  name: pg.varchar({ length: 40 }).notNull().unique(),
  rank: rank().default("new"),
});
const stories = pg.pgTable("stories", {
  id: pg.serial().primaryKey(),
  author: pg.integer().references(() => authors.id, { onDelete: "cascade" }),
  score: pg.integer().default(0),
  tags: pg.text().array(),
}, (t) => [pg.index().on(t.author, t.score.desc()), pg.check("no_debt", sql`${t.score} >= 0`)]);
const ofAuthors = relations(authors, ({ many }) => ({ stories: many(stories) }));
const ofStories = relations(stories, ({ one }) => ({ by: one(authors, { fields: [stories.author], references: [authors.id] }) }));
module.exports = { rank, authors, stories, ofAuthors, ofStories };
