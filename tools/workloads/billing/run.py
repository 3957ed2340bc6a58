#!/usr/bin/env python3
"""Billing by use, with wallets, invoices and a queue of jobs. Most of its traffic is writes, and half of those are transactions."""

import sys
from datetime import datetime, timedelta
from pathlib import Path

HERE = Path(__file__).resolve().parent
sys.path.insert(0, str(HERE.parent))

from driver import Dice, Operations, Sizes, Tables, Workload, main, zipf

METRICS, QUEUES = 6, 16

READS: Operations = {
    "balance": (40, "SELECT balance, lock_version FROM wallets WHERE customer_id = :customer"),
    "statement": (15, "SELECT * FROM wallet_entries WHERE customer_id = :customer ORDER BY created_at DESC, id LIMIT 20"),
    "usage": (20, "SELECT * FROM customer_usage WHERE customer_id = :customer ORDER BY metric"),
    "debts": (15, "SELECT * FROM customer_debts WHERE customer_id = :customer"),
    "customers": (5, "SELECT id, name FROM customers WHERE org_id = :org AND deleted_at IS NULL ORDER BY id LIMIT 25"),
    "next_jobs": (5, "SELECT id FROM jobs WHERE queue = :queue AND finished_at IS NULL ORDER BY priority DESC, scheduled_at, id LIMIT 5"),
}

EVENT = "INSERT INTO events VALUES (:new_id, :customer, :metric, :units, now()) ON CONFLICT DO NOTHING"
ENQUEUE = "INSERT INTO jobs VALUES (:new_id, :queue, :priority, :customer, now(), NULL)"


def move(customer: str, amount: str) -> str:
    return f"UPDATE wallets SET balance = balance + {amount}, lock_version = lock_version + 1, updated_at = now() WHERE customer_id = {customer}"


WRITES: Operations = {
    "event": (300, EVENT),
    "metered_event": (200, f"""{EVENT};
        INSERT INTO meters VALUES (:customer, :metric, :units)
        ON CONFLICT (customer_id, metric) DO UPDATE SET units = meters.units + excluded.units"""),
    "top_up": (80, f"INSERT INTO wallet_entries VALUES (:new_id, :customer, :amount, 'top-up', now()); {move(':customer', ':amount')}"),
    # Wallets are written in the order of their ids, as applications do to avoid deadlocks.
    "transfer": (100, f"""SELECT balance FROM wallets WHERE customer_id = :lower;
        {move(":lower", "0 - :amount")}; {move(":higher", ":amount")};
        INSERT INTO wallet_entries VALUES (:new_id, :lower, 0 - :amount, 'transfer', now()), (:other_id, :higher, :amount, 'transfer', now())"""),
    "invoice": (40, f"""INSERT INTO invoices SELECT :new_id, :customer, 'open', coalesce(sum(units), 0) * 3, now() FROM meters WHERE customer_id = :customer;
        INSERT INTO fees SELECT :new_id, metric, units * 3 FROM meters WHERE customer_id = :customer;
        DELETE FROM meters WHERE customer_id = :customer; {ENQUEUE}"""),
    "pay": (40, """UPDATE invoices SET status = 'paid'
        WHERE id = (SELECT id FROM invoices WHERE customer_id = :customer AND status = 'open' ORDER BY issued_at, id LIMIT 1)"""),
    "enqueue": (80, ENQUEUE),
    "work": (125, """UPDATE jobs SET finished_at = now() WHERE id = (SELECT id FROM jobs WHERE queue = :queue AND finished_at IS NULL
        ORDER BY priority DESC, scheduled_at, id LIMIT 1 FOR UPDATE SKIP LOCKED)"""),
    "close_account": (1, "UPDATE customers SET deleted_at = now() WHERE id = :any_customer"),
}


def sizes(scale: float) -> Sizes:
    at_scale_one = {"orgs": 100, "customers": 20_000, "entries": 60_000, "events": 100_000, "invoices": 40_000, "jobs": 60_000}
    return {table: max(20, int(rows * scale)) for table, rows in at_scale_one.items()}


def variables(n: Sizes) -> dict[str, str]:
    half = n["customers"] // 2
    return {
        "customer": zipf(n["customers"], 50),
        "any_customer": f"random(1, {n['customers']})",
        "lower": zipf(half, 50),
        "higher": f"{half} + {zipf(half, 50)}",
        "org": zipf(n["orgs"], 5),
        "metric": f"random(1, {METRICS})",
        "queue": f"random(1, {QUEUES})",
        "priority": "greatest(0, random(-7, 2))",
        "units": "random(1, 50)",
        "amount": "random(1, 500)",
        "new_id": f"random({10**12}, {10**18})",
        "other_id": f"random({10**12}, {10**18})",
    }


def generate(n: Sizes, dice: Dice, now: datetime) -> Tables:
    draw = dice.draw

    def ids(table: str) -> range:
        return range(1, n[table] + 1)

    def at(nth: int, table: str) -> datetime:
        return now - timedelta(days=90) * (1 - nth / n[table])

    yield "customers", ((i, draw("org"), f"Customer {i}", now if i % 20 == 0 else None) for i in ids("customers"))
    yield "wallets", ((i, 100_000, 0, now) for i in ids("customers"))
    yield "wallet_entries", ((i, draw("customer"), draw("amount"), "top-up", at(i, "entries")) for i in ids("entries"))
    yield "events", ((i, draw("customer"), draw("metric"), draw("units"), at(i, "events")) for i in ids("events"))
    yield "meters", ((i, draw("metric"), draw("units")) for i in ids("customers"))
    yield "invoices", ((i, draw("customer"), "paid" if i % 8 else "open", draw("amount"), at(i, "invoices")) for i in ids("invoices"))
    yield "fees", ((i, draw("metric"), draw("amount")) for i in ids("invoices"))
    yield "jobs", ((i, draw("queue"), draw("priority"), i, at(i, "jobs"), now if i < 0.95 * n["jobs"] else None) for i in ids("jobs"))


if __name__ == "__main__":
    schema, views = ((HERE / name).read_text() for name in ("schema.sql", "views.sql"))
    main(Workload(__doc__, schema, views, READS, WRITES, 0.25, sizes, variables, generate))
