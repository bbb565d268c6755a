// node-postgres with its defaults. The argument is the cluster's DSN.
const assert = require("node:assert/strict");
const { Pool } = require("pg");

async function main() {
  const pool = new Pool({ connectionString: process.argv[2] });
  await pool.query(`CREATE TABLE events (id serial PRIMARY KEY, name text, at timestamptz, tags text[], body jsonb,
    price numeric(8,2), scan bytea, is_paid boolean)`);
  const event = {
    name: "it's é", at: new Date("2025-01-02T03:04:05.678Z"), tags: ["a", 'b"c', null], body: { n: [1, 2] },
    price: "1.50", scan: Buffer.from([0, 255]), is_paid: true,
  };
  const text = `INSERT INTO events (${Object.keys(event)}) VALUES ($1, $2, $3, $4, $5, $6, $7) RETURNING *`;
  assert.deepEqual((await pool.query({ name: "add", text, values: Object.values(event) })).rows, [{ id: 1, ...event }]);
  await assert.rejects(pool.query("INSERT INTO events (id) VALUES ($1)", [1]), { code: "23505" });

  const client = await pool.connect();
  await client.query("BEGIN");
  assert.equal((await client.query("DELETE FROM events WHERE id = ANY($1)", [[1, 2]])).rowCount, 1);
  await client.query("ROLLBACK");
  client.release();
  assert.deepEqual((await pool.query("SELECT count(*) FROM events")).rows, [{ count: "1" }]);
  await pool.end();
}

main();
