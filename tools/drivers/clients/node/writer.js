// Repeats the statements in $WRITES through a pool of node-postgres, until one fails. See src/migrations.rs.
const { Pool } = require("pg");

const me = Number(process.env.WRITER);
const groups = process.env.WRITES.split("\n\n").map((group) => group.split("\n"));

function run(db, statement, values) {
  const given = [];
  return db.query(statement.replace(/:(\w+)/g, (_, name) => `$${given.push(values[name])}`), given);
}

async function main() {
  const pool = new Pool();
  for (let round = 1; ; round++) {
    const values = { me, key: round * 100 + me, text: `round ${round}` };
    for (const group of groups) {
      if (group.length == 1) {
        await run(pool, group[0], values);
        continue;
      }
      const db = await pool.connect();
      for (const statement of ["BEGIN", ...group, "COMMIT"]) await run(db, statement, values);
      db.release();
    }
    console.log(String(round));
  }
}

main();
