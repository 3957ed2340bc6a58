// Knex's migrations, its schema builder and its query builder.
const knex = require("knex")({ client: "pg", connection: { database: "site" } });

const migrations = {
  first: {
    up: (db) => db.schema
      .createTable("authors", (t) => {
        t.increments();
        t.string("name").notNullable().unique();
        t.enu("rank", ["new", "old"], { useNative: true, enumName: "rank" }).defaultTo("new");
      })
      .createTable("stories", (t) => {
        t.uuid("id").primary().defaultTo(db.fn.uuid());
        t.integer("author").references("authors.id").onDelete("CASCADE").index();
        t.integer("score").checkPositive();
        t.jsonb("extra");
      }),
    down: (db) => db.schema.dropTable("stories").dropTable("authors").raw("DROP TYPE rank"),
  },
  second: {
    up: (db) => db.schema.alterTable("stories", (t) => t.decimal("score").notNullable().alter()),
    down: (db) => db.schema.alterTable("stories", (t) => t.integer("score").alter()),
  },
};
const migrationSource = {
  getMigrations: async () => Object.keys(migrations),
  getMigrationName: (name) => name,
  getMigration: (name) => migrations[name],
};

(async () => {
  console.log(await knex.migrate.up({ migrationSource }));
  console.log(await knex("authors").insert([{ name: "Ann" }, { name: "Bob" }]).returning("*"));
  await knex("stories").insert([1, 2].map((score) => ({ author: 1, score, extra: { a: { b: score } } })));
  console.log(await knex.migrate.latest({ migrationSource }));
  console.log(await knex("authors").insert({ name: "Ann", rank: "old" }).onConflict("name").merge().returning("*"));
  console.log(await knex("authors").leftJoin("stories", "author", "authors.id").groupBy("name").select("name").sum("score").orderBy("name"));
  console.log(await knex("stories").whereJsonSupersetOf("extra", { a: { b: 2 } }).select("score"));
  console.log(await knex("stories").columnInfo("score"), await knex.schema.hasColumn("stories", "extra"));
  console.log(await knex.migrate.rollback({ migrationSource }, true));
  await knex.destroy();
})();
