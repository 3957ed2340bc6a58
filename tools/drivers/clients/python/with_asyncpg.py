"""asyncpg: a pool, the binary format throughout, binary COPY and a portal read in parts."""

import asyncio
import os
from decimal import Decimal

import asyncpg


async def main():
    async with asyncpg.create_pool(min_size=1, max_size=1) as pool:
        await pool.execute(os.environ["SCHEMA"])
        id = await pool.fetchval(
            "INSERT INTO stories (title, price, tags) VALUES ($1, $2, $3) RETURNING id",
            "first", Decimal("2.25"), ["a", "b"],
        )
        print(await pool.fetch("SELECT title, price, tags FROM stories"))
        await pool.executemany("INSERT INTO votes VALUES ($1, $2)", [(id, n) for n in range(5)])
        print(await pool.copy_records_to_table("votes", records=[(id, n) for n in range(5, 200)]))
        print(await pool.fetchrow("SELECT * FROM scores WHERE id = $1", id))
        async with pool.acquire() as db, db.transaction():
            print(sum([row["voter"] async for row in db.cursor("SELECT voter FROM votes")]))
            try:
                async with db.transaction():
                    await db.execute("INSERT INTO votes VALUES ($1, 0)", id)
            except asyncpg.UniqueViolationError as error:
                print(error.constraint_name)
            print(await db.execute("DELETE FROM votes WHERE voter < $1", 50))
        print(await pool.fetchval("SELECT votes FROM totals"))


asyncio.run(main())
