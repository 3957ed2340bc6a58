// Drizzle pushes a schema, pulls it back, and runs nested queries.
const { execFileSync } = require("child_process");
const { readFileSync } = require("fs");
const { drizzle } = require("drizzle-orm/node-postgres");
const schema = require("./drizzle-schema");

const { PGHOST, PGPORT, NODE_PATH, SCRATCH } = process.env;
const url = `postgres://weir@${PGHOST}:${PGPORT}/site`;
const kit = (...words) => execFileSync(`${NODE_PATH}/.bin/drizzle-kit`, [...words, "--dialect=postgresql", `--url=${url}`], { cwd: SCRATCH });

(async () => {
  kit("push", `--schema=${__dirname}/drizzle-schema.js`);
  console.log(kit("push", `--schema=${__dirname}/drizzle-schema.js`).includes("No changes detected"));
  kit("pull", "--out=pulled");
  console.log(readFileSync(`${SCRATCH}/pulled/schema.ts`, "utf8").split("\n").filter((line) => !line.startsWith("import")).sort().join("\n"));
  const db = drizzle(url, { schema });
  await db.transaction(async (tx) => {
    const [{ id }] = await tx.insert(schema.authors).values({ name: "Ann" }).returning();
    await tx.insert(schema.stories).values([{ author: id, tags: ["a"] }, { author: id, score: 2 }]);
  });
  const stories = { orderBy: (story, { desc }) => desc(story.score), limit: 5, with: { by: true } };
  console.log(JSON.stringify(await db.query.authors.findMany({ with: { stories } })));
  await db.$client.end();
})();
