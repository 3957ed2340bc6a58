// TypeORM makes its tables, finds nothing to change in them, and uses them.
const { DataSource, EntitySchema, ILike } = require("typeorm");

const Author = new EntitySchema({
  name: "author",
  columns: {
    id: { type: "uuid", primary: true, generated: "uuid" },
    name: { type: "varchar", length: 40, unique: true, comment: "In full" },
    rank: { type: "enum", enum: ["new", "old"], default: "new" },
    joined: { type: "timestamptz", createDate: true },
  },
  relations: { stories: { type: "one-to-many", target: "story", inverseSide: "author", cascade: true } },
});
const Story = new EntitySchema({
  name: "story",
  columns: {
    id: { type: "int", primary: true, generated: true },
    score: { type: "numeric", precision: 8, scale: 2, default: 0 },
    tags: { type: "text", array: true, default: [] },
    extra: { type: "jsonb", nullable: true },
  },
  relations: { author: { type: "many-to-one", target: "author", onDelete: "CASCADE" } },
  indices: [{ columns: ["score"], where: "extra IS NULL" }],
  checks: [{ expression: "score >= 0" }],
});

(async () => {
  const db = await new DataSource({ type: "postgres", database: "site", entities: [Author, Story], synchronize: true }).initialize();
  console.log((await db.driver.createSchemaBuilder().log()).upQueries);
  await db.manager.save(Author, { name: "Ann", stories: [{ score: 1 }, { tags: ["a"], extra: { n: 2 } }] });
  const [[ann], count] = await db.manager.findAndCount(Author, { where: { name: ILike("a%") }, relations: { stories: true }, take: 5 });
  console.log(count, ann.rank, ann.stories.sort((a, b) => a.id - b.id));
  await db.dropDatabase();
  await db.destroy();
})();
