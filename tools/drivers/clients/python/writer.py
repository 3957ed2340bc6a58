"""Repeats the statements in $WRITES through psycopg or asyncpg, until one fails. See src/migrations.rs."""
import asyncio
import itertools
import os
import re
import sys

import asyncpg
import psycopg

ME = int(os.environ["WRITER"])
GROUPS = [group.splitlines() for group in os.environ["WRITES"].split("\n\n")]


def rounds():
    for round in itertools.count(1):
        yield {"me": ME, "key": round * 100 + ME, "text": f"round {round}"}
        print(round, flush=True)


def with_psycopg():
    lone, blocks = psycopg.connect(autocommit=True), psycopg.connect()
    for values in rounds():
        for group in GROUPS:
            for statement in group:
                (lone if len(group) == 1 else blocks).execute(re.sub(r":(\w+)", r"%(\1)s", statement), values)
            blocks.commit()


async def with_asyncpg():
    async def run(db, statement, values):
        places = itertools.count(1)
        arguments = [values[name] for name in re.findall(r":(\w+)", statement)]
        await db.fetch(re.sub(r":\w+", lambda _: f"${next(places)}", statement), *arguments)

    pool = await asyncpg.create_pool()
    for values in rounds():
        for group in GROUPS:
            async with pool.acquire() as db:
                if len(group) == 1:
                    await run(db, group[0], values)
                    continue
                async with db.transaction():
                    for statement in group:
                        await run(db, statement, values)


with_psycopg() if sys.argv[1] == "psycopg" else asyncio.run(with_asyncpg())
