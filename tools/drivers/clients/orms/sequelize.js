// Sequelize makes its tables, alters them to match changed models, and uses them.
const { Sequelize, DataTypes, Op } = require("sequelize");

const { PGHOST: host, PGPORT: port } = process.env;
const db = new Sequelize("site", "weir", "", { dialect: "postgres", host, port, logging: false, define: { timestamps: false } });
const show = (value) => console.log(JSON.stringify(value));
const Author = db.define("author", { name: { type: DataTypes.STRING, unique: true }, rank: DataTypes.ENUM("new", "old") });
const Story = db.define("story", { score: DataTypes.INTEGER, extra: DataTypes.JSONB, tags: DataTypes.ARRAY(DataTypes.TEXT) }, { indexes: [{ fields: ["score"] }] });
Author.hasMany(Story);

(async () => {
  await db.sync({ force: true });
  await Author.create({ name: "Ann", stories: [1, 2].map((score) => ({ score, extra: { n: score }, tags: ["a"] })) }, { include: Story });
  await db.sync({ alter: true });
  show(await Author.upsert({ name: "Ann", rank: "old" }));
  show(await Author.findCreateFind({ where: { name: "Bob" } }));
  await db.transaction((transaction) => Story.increment("score", { where: { score: { [Op.gt]: 1 } }, transaction }));
  show(await Author.findAndCountAll({ include: Story, order: ["id", [Story, "id"]], limit: 5 }));
  const schema = db.getQueryInterface();
  show((await schema.describeTable("authors")).rank);
  show((await schema.showIndex("stories")).map((index) => index.definition));
  show(await schema.getForeignKeyReferencesForTable("stories"));
  await db.drop({});
  await db.close();
})();
