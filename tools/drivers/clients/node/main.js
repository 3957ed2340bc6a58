// node-postgres: a pool, untyped text parameters, named statements, a cursor and COPY streams.
const { Readable } = require("node:stream");
const { text } = require("node:stream/consumers");
const { pipeline } = require("node:stream/promises");
const { Pool } = require("pg");
const copy = require("pg-copy-streams");
const Cursor = require("pg-cursor");

const show = (value) => console.log(JSON.stringify(value));

async function main() {
  const pool = new Pool();
  const db = await pool.connect();
  await db.query(process.env.SCHEMA);

  const story = await db.query(
    "INSERT INTO stories (title, price, tags, details, picture, posted) VALUES ($1, $2, $3, $4, $5, $6) RETURNING *",
    ["first", 1.5, ["a", 'b"c'], { k: [1] }, Buffer.from([0, 255]), new Date(1720000000123)],
  );
  show(story.rows);
  const { id } = story.rows[0];

  for (const voter of [1, 2, 3]) {
    await db.query({ name: "vote", text: "INSERT INTO votes VALUES ($1, $2)", values: [id, voter] });
    show((await db.query({ name: "score", text: "SELECT * FROM scores WHERE id = $1", values: [id] })).rows);
  }

  const lines = Array.from({ length: 300 }, (_, n) => `${id},${n + 10}\n`);
  await pipeline(Readable.from(lines), db.query(copy.from("COPY votes FROM STDIN (FORMAT csv)")));
  show(await text(db.query(copy.to("COPY (SELECT * FROM totals) TO STDOUT"))));

  await db.query("BEGIN");
  show((await db.query("DELETE FROM votes WHERE voter = ANY($1)", [[1, 2]])).rowCount);
  await db.query("INSERT INTO votes VALUES ($1, 1)", [99]).catch((e) => show([e.code, e.constraint, e.detail]));
  await db.query("SELECT 1").catch((e) => show(e.code));
  show((await db.query("COMMIT")).command);

  const cursor = db.query(new Cursor("SELECT voter FROM votes WHERE story_id = $1 ORDER BY voter", [id]));
  show([await cursor.read(2), await cursor.read(2)]);
  await cursor.close();

  await db.query("SET statement_timeout = 50");
  await db.query("SELECT count(*) FROM (SELECT generate_series(1, 100000000000)) AS endless").catch((e) => show(e.code));
  await db.query("RESET statement_timeout");
  db.release();
  show((await pool.query("SELECT * FROM totals")).rows);
  await pool.end();
}

main();
