#!/usr/bin/env python3
"""An online marketplace, for Weir or PostgreSQL: load it, offer it traffic, or check one against the other."""

import argparse
import math
import os
import random
import re
import shutil
import subprocess
import sys
import tempfile
import time
from collections import Counter, defaultdict
from datetime import datetime, timedelta, timezone
from pathlib import Path

import psycopg

HERE = Path(__file__).resolve().parent
REFUSED = "0A000"
NO_SUCH_RELATION = "42P01"
DAY = 86400

# Name: (weight, query). A `:name` is drawn by `variables`. Every ORDER BY is total, so answers can be compared.
READS = {
    "product_page": (160, "SELECT * FROM product_page WHERE id = :product"),
    "product_ratings": (50, "SELECT * FROM product_ratings WHERE product_id = :product"),
    "lowest_prices": (40, "SELECT * FROM lowest_prices WHERE product_id IN (:product, :product2, :product3) ORDER BY product_id"),
    "buy_box": (100, "SELECT * FROM buy_box WHERE product_id = :product"),
    "product_reviews": (70, "SELECT * FROM product_reviews WHERE product_id = :product ORDER BY created_at DESC, user_id LIMIT 10"),
    "my_reviews": (5, "SELECT * FROM product_reviews WHERE user_id = :user ORDER BY created_at DESC, product_id LIMIT 10"),
    "product_buyers": (30, "SELECT * FROM product_buyers WHERE product_id = :product"),
    "bought_together": (40, "SELECT * FROM bought_together WHERE product_id = :product ORDER BY times DESC, other_id LIMIT 5"),
    "category_cheapest": (30, "SELECT * FROM category_listing WHERE category_id = :category ORDER BY lowest_price, product_id LIMIT 24 OFFSET :skip"),
    "category_top_rated": (20, "SELECT * FROM category_listing WHERE category_id = :category AND stars >= 4 ORDER BY stars DESC, product_id LIMIT 24"),
    "best_sellers": (40, "SELECT * FROM best_sellers WHERE category_id = :category ORDER BY place LIMIT 10"),
    "trending": (30, "SELECT * FROM trending ORDER BY units DESC, product_id LIMIT 12"),
    "home_feed": (60, "SELECT * FROM home_feed WHERE user_id = :user ORDER BY listed_at DESC, offer_id LIMIT 20"),
    "cart": (30, "SELECT * FROM cart WHERE user_id = :user ORDER BY added_at, offer_id"),
    "cart_totals": (80, "SELECT * FROM cart_totals WHERE user_id = :user"),
    "order_history": (25, "SELECT * FROM order_history WHERE buyer_id = :user ORDER BY placed_at DESC, order_id LIMIT 10"),
    "order_details": (15, "SELECT * FROM order_details WHERE id = :order"),
    "awaiting_review": (10, "SELECT * FROM awaiting_review WHERE buyer_id = :user ORDER BY bought_at DESC, product_id LIMIT 5"),
    "unread_counts": (90, "SELECT unread FROM unread_counts WHERE user_id = :user"),
    "buyer_inbox": (20, "SELECT * FROM inbox WHERE buyer_id = :user ORDER BY sent_at DESC, conversation_id LIMIT 20"),
    "seller_inbox": (8, "SELECT * FROM inbox WHERE seller_id = :seller ORDER BY sent_at DESC, conversation_id LIMIT 20"),
    "shop_page": (30, "SELECT * FROM shop_page WHERE id = :seller"),
    "seller_dashboard": (10, "SELECT * FROM seller_dashboard WHERE seller_id = :seller"),
    "seller_daily_sales": (5, "SELECT * FROM seller_daily_sales WHERE seller_id = :seller ORDER BY day DESC LIMIT 30"),
    "price_guide": (2, "SELECT * FROM price_guide WHERE product_id = :product"),
}
READS_OF_THE_CLOCK = {"trending", "home_feed"}

ADD_TO_CART = """INSERT INTO cart_items (user_id, offer_id, quantity, added_at)
    SELECT :user, id, :quantity, now() FROM offers WHERE product_id = :product AND stock > 0 ORDER BY price, id LIMIT 1
    ON CONFLICT (user_id, offer_id) DO UPDATE SET quantity = cart_items.quantity + excluded.quantity"""

# Name: (weight, statements). Several statements are one transaction.
WRITES = {
    "add_to_cart": (220, ADD_TO_CART),
    "remove_from_cart": (60, """DELETE FROM cart_items WHERE user_id = :user
        AND offer_id = (SELECT offer_id FROM cart_items WHERE user_id = :user ORDER BY added_at, offer_id LIMIT 1)"""),
    "checkout": (100, ADD_TO_CART + """;
        INSERT INTO orders (id, buyer_id, placed_at) VALUES (:new_id, :user, now());
        INSERT INTO order_items (order_id, product_id, seller_id, quantity, unit_price)
            SELECT :new_id, o.product_id, o.seller_id, c.quantity, o.price
            FROM cart_items c JOIN offers o ON o.id = c.offer_id WHERE c.user_id = :user;
        UPDATE offers SET stock = greatest(stock - c.quantity, 0)
            FROM cart_items c WHERE c.user_id = :user AND offers.id = c.offer_id;
        DELETE FROM cart_items WHERE user_id = :user"""),
    "ship_order": (60, """UPDATE orders SET status = 'shipped'
        WHERE id = (SELECT id FROM orders WHERE buyer_id = :user AND status = 'paid' ORDER BY placed_at, id LIMIT 1)"""),
    "deliver_orders": (50, "UPDATE orders SET status = 'delivered' WHERE buyer_id = :user AND status = 'shipped'"),
    "cancel_order": (10, "UPDATE orders SET status = 'cancelled' WHERE id = :order AND status <> 'delivered'"),
    "review": (50, """INSERT INTO reviews (product_id, user_id, rating, body, created_at)
        VALUES (:product, :user, :rating, 'It came on time and does what the listing says.', now())
        ON CONFLICT (product_id, user_id) DO UPDATE SET rating = excluded.rating, body = excluded.body"""),
    "delete_review": (5, """DELETE FROM reviews WHERE user_id = :user
        AND product_id = (SELECT max(product_id) FROM reviews WHERE user_id = :user)"""),
    "reprice": (90, "UPDATE offers SET price = greatest(round(price * :percent / 100, 2), 0.99) WHERE id = :offer"),
    "restock": (50, "UPDATE offers SET stock = stock + 25 WHERE id = :offer"),
    "list_offer": (20, """INSERT INTO offers (id, product_id, seller_id, price, stock, condition, listed_at)
        VALUES (:new_id, :any_product, :seller, :price, 10, 'used', now()) ON CONFLICT DO NOTHING"""),
    "list_product": (10, """INSERT INTO products (id, category_id, title, description, created_at)
            VALUES (:new_id, :category, 'Handmade oak shelf', 'New this week, and made to order.', now());
        INSERT INTO offers (id, product_id, seller_id, price, stock, condition, listed_at)
            VALUES (:new_id, :new_id, :seller, :price, 20, 'new', now())"""),
    "withdraw_offer": (10, "DELETE FROM offers WHERE id = :any_offer"),
    "recategorize": (3, "UPDATE products SET category_id = :category WHERE id = :any_product"),
    "edit_title": (4, "UPDATE products SET title = left(title, 40) || ' v' || :percent WHERE id = :product"),
    "vacation": (2, "UPDATE sellers SET on_vacation = (:percent > 107) WHERE id = :seller"),
    "follow": (35, "INSERT INTO follows (user_id, seller_id) VALUES (:user, :seller) ON CONFLICT DO NOTHING"),
    "unfollow": (15, """DELETE FROM follows WHERE user_id = :user
        AND seller_id = (SELECT min(seller_id) FROM follows WHERE user_id = :user)"""),
    "ask_seller": (20, """INSERT INTO conversations (id, buyer_id, seller_id, subject) VALUES (:new_id, :user, :seller, 'A question');
        INSERT INTO messages (id, conversation_id, sender_id, recipient_id, body, sent_at)
            SELECT :new_id, :new_id, :user, user_id, 'Do you ship abroad?', now() FROM sellers WHERE id = :seller"""),
    "reply": (90, """INSERT INTO messages (id, conversation_id, sender_id, recipient_id, body, sent_at)
        SELECT :new_id, c.id, s.user_id, c.buyer_id, 'Thanks for asking. It will go out tomorrow morning.', now()
        FROM conversations c JOIN sellers s ON s.id = c.seller_id WHERE c.id = :conversation"""),
    "mark_read": (80, "UPDATE messages SET read_at = now() WHERE conversation_id = :conversation AND read_at IS NULL"),
    "delete_conversation": (2, "DELETE FROM conversations WHERE id = :any_conversation"),
    "sign_up": (10, """INSERT INTO users (id, email, name, country, created_at)
        VALUES (:new_id, 'user' || :new_id || '@example.com', 'New user', 'US', now())"""),
    "rename_user": (4, "UPDATE users SET name = 'Shopper ' || :percent WHERE id = :user"),
}

VARIABLE = re.compile(r"(?<!:):([a-z]\w*)")


def sizes(scale):
    """About how many rows each table starts with."""
    at_scale_one = dict(users=10_000, sellers=500, products=10_000, offers=25_000, reviews=30_000, orders=30_000,
                        cart_items=6_000, follows=25_000, conversations=5_000, messages=25_000)
    n = {table: max(20, int(rows * scale)) for table, rows in at_scale_one.items()}
    return n | {"departments": 10, "categories": max(10, int(60 * math.sqrt(scale)))}


def variables(n):
    """How each variable is drawn, as an expression that means the same to pgbench and to Python."""

    def rank(count, flat):
        # Zipf's law with exponent 1: rank r, from 0, is drawn in proportion to 1 / (r + flat).
        return f"int({flat} * exp(random(0, 999999999) * {math.log(1 + count / flat) / 1e9:.15e}) - {flat})"

    def zipf(count, flat):
        # The large prime scatters the popular ids. The last id is clamped, since pgbench's int() may round up.
        return f"1 + (least({rank(count, flat)}, {count - 1}) * 15485863) % {count}"

    product = zipf(n["products"], 10)
    return {
        "user": zipf(n["users"], 100),
        "seller": zipf(n["sellers"], 5),
        "product": product,
        "product2": product,
        "product3": product,
        "any_product": f"random(1, {n['products']})",
        "offer": zipf(n["offers"], 100),
        "any_offer": f"random(1, {n['offers']})",
        "category": f"{n['departments']} + {zipf(n['categories'], 5)}",
        "order": f"greatest(1, {n['orders']} - {rank(n['orders'], 100)})",
        "conversation": zipf(n["conversations"], 50),
        "any_conversation": f"random(1, {n['conversations']})",
        "new_id": f"random({10**12}, {10**18})",
        "quantity": "greatest(1, random(-4, 3))",
        "rating": "least(5, random(1, 8))",
        "percent": "random(90, 110)",
        "price": "random(5, 200)",
        "skip": "24 * greatest(0, random(-6, 2))",
    }


class Dice(random.Random):
    """Draws the variables in Python, for loading and checking."""

    def __init__(self, n, seed):
        super().__init__(seed)
        functions = {"random": self.randint, "exp": math.exp, "least": min, "greatest": max}
        self.draws = {name: eval(f"lambda: {text}", functions) for name, text in variables(n).items()}

    def draw(self, name):
        return self.draws[name]()

    def bind(self, sql):
        return {name: self.draw(name) for name in dict.fromkeys(VARIABLE.findall(sql))}


def statements(sql):
    parts = re.sub(r"--.*", "", sql).split(";")
    return [" ".join(part.split()) for part in parts if part.strip()]


def connect(dsn):
    db = psycopg.connect(dsn, autocommit=True)
    db.execute("SET TIME ZONE 'UTC'")
    return db


def is_weir(db):
    return db.execute("SELECT current_setting('weir.consistency', true)").fetchone()[0] is not None


def execute(db, sql, values):
    """Sends parameters as pgbench does: one for each mention, as text, with no type."""
    return db.execute(VARIABLE.sub("%s", sql), [str(values[name]) for name in VARIABLE.findall(sql)])


def describe(error):
    return f"{error.sqlstate} {error.diag.message_primary or error}"


# Loading

WORDS = """oak steel linen wool vintage compact wireless ceramic folding classic bright quiet lamp chair kettle jacket
    camera speaker basket bicycle notebook blanket mirror backpack good sturdy small heavy works well again""".split()


def generate(n, seed, now):
    """Yields each table's name and rows, parents first."""
    dice = Dice(n, seed)
    draw = dice.draw

    def ids(table):
        return range(1, n[table] + 1)

    def words(low, high):
        return " ".join(dice.choices(WORDS, k=dice.randint(low, high)))

    def ago(days):
        return now - timedelta(seconds=days * DAY * dice.random() ** 2)

    def pairs(count, left, right):
        return dict.fromkeys((draw(left), draw(right)) for _ in range(count))

    def owner(seller):
        return seller * (n["users"] // n["sellers"])

    countries = ["US", "US", "US", "GB", "DE", "FR", "IN", "BR"]
    yield "users", ((u, f"user{u}@example.com", f"User {u}", dice.choice(countries), ago(1500)) for u in ids("users"))
    yield "sellers", ((s, owner(s), f"{words(1, 2).title()} Shop {s}", dice.random() < 0.03) for s in ids("sellers"))
    yield "categories", ((d, None, f"Department {d}") for d in ids("departments"))
    yield "categories", ((n["departments"] + c, 1 + c % n["departments"], f"Category {c}") for c in ids("categories"))
    yield "products", ((p, draw("category"), words(2, 5).capitalize(), words(15, 60), ago(1000)) for p in ids("products"))

    # Every product has an offer, and popular ones have many.
    listed = dict.fromkeys((p, draw("seller")) for p in ids("products"))
    while len(listed) < n["offers"]:
        listed[draw(dice.choice(["product", "any_product", "any_product"])), draw("seller")] = None
    list_price = {p: 2 + dice.lognormvariate(3, 1) for p in ids("products")}
    offers, offers_of = [], defaultdict(list)
    for offer, (product, seller) in enumerate(listed, 1):
        price = f"{list_price[product] * dice.uniform(0.8, 1.3):.2f}"
        stock = 0 if dice.random() < 0.1 else dice.randint(1, 100)
        offers.append((offer, product, seller, price, stock, "used" if dice.random() < 0.2 else "new", ago(700)))
        offers_of[product].append((offer, seller, price))
    yield "offers", offers

    orders, items, purchases = [], [], []
    for order, placed in enumerate(sorted(ago(365) for _ in ids("orders")), 1):
        buyer, age = draw("user"), (now - placed).days
        status = "cancelled" if dice.random() < 0.03 else "paid" if age < 1 else "shipped" if age < 5 else "delivered"
        orders.append((order, buyer, status, placed))
        for product in dict.fromkeys(draw("product") for _ in range(min(20, 1 + int(dice.expovariate(0.7))))):
            _, seller, price = dice.choice(offers_of[product])
            items.append((order, product, seller, draw("quantity"), price))
            purchases.append((product, buyer))
    yield "orders", orders
    yield "order_items", items

    reviewed = dict.fromkeys(dice.choices(purchases, k=n["reviews"] * 2 // 3)) | pairs(n["reviews"] // 3, "product", "user")
    yield "reviews", ((p, u, draw("rating"), words(5, 50) if dice.random() < 0.7 else None, ago(365)) for p, u in reviewed)
    in_carts = dict.fromkeys((draw("user"), dice.choice(offers_of[draw("product")])[0]) for _ in ids("cart_items"))
    yield "cart_items", ((u, o, draw("quantity"), ago(30)) for u, o in in_carts)
    yield "follows", pairs(n["follows"], "user", "seller")

    conversations = [(c, draw("user"), draw("seller"), words(2, 5)) for c in ids("conversations")]
    yield "conversations", conversations

    def message(m):
        conversation, buyer, seller, _ = conversations[(m if m <= len(conversations) else draw("conversation")) - 1]
        sender, recipient = dice.sample([buyer, owner(seller)], 2)
        sent = ago(180)
        return m, conversation, sender, recipient, words(3, 30), sent, None if dice.random() < 0.15 else sent

    yield "messages", map(message, ids("messages"))


def define(db, sqls):
    """Runs DDL. Reports and skips what is refused, and whatever needs it."""
    skipped = set()

    def notice(diagnostic):
        print(f"  notice: {diagnostic.message_primary}")

    db.add_notice_handler(notice)
    for sql in sqls:
        try:
            db.execute(sql)
        except psycopg.Error as error:
            needs_skipped = error.sqlstate == NO_SUCH_RELATION and skipped & set(re.findall(r"\w+", sql))
            if error.sqlstate != REFUSED and not needs_skipped:
                raise
            skipped.update(re.findall(r"VIEW (\w+)", sql))
            print(f"  {'skipped' if needs_skipped else 'REFUSED'}: {sql.split(' AS ')[0]}: {describe(error)}")
    db.remove_notice_handler(notice)


def load(db, n, seed, now):
    weir = is_weir(db)
    print(f"Loading {'Weir' if weir else 'PostgreSQL'}")
    schema, views = (HERE / "schema.sql").read_text(), (HERE / "views.sql").read_text()
    for view in reversed(re.findall(r"CREATE MATERIALIZED VIEW (\w+)", views)):
        db.execute(f"DROP {'MATERIALIZED ' if weir else ''}VIEW IF EXISTS {view}")
    for table in reversed(re.findall(r"CREATE TABLE (\w+)", schema)):
        db.execute(f"DROP TABLE IF EXISTS {table}")
    define(db, statements(schema))

    start, total = time.monotonic(), 0
    for table, rows in generate(n, seed, now):
        with db.cursor().copy(f"COPY {table} FROM STDIN") as copy:
            for row in rows:
                copy.write_row(row)
                total += 1
    db.execute("VACUUM ANALYZE")
    print(f"  {total:,} rows in {time.monotonic() - start:.1f} s")

    start, sqls = time.monotonic(), statements(views)
    if not weir:
        sqls = [sql.replace("MATERIALIZED VIEW", "VIEW") for sql in sqls if not sql.startswith("CREATE INDEX")]
    define(db, sqls)
    print(f"  views in {time.monotonic() - start:.1f} s")


def accepted(db, operations, n, skip):
    """Tries each operation once, to no effect, and returns those that are not refused."""
    dice, kept = Dice(n, 0), {}
    for name, (weight, sql) in operations.items():
        if name in skip:
            continue
        try:
            if name in READS:
                execute(db, sql, dice.bind(sql))
            else:
                with db.transaction(force_rollback=True):
                    values = dice.bind(sql)
                    for statement in statements(sql):
                        execute(db, statement, values)
            kept[name] = (weight, sql)
        except psycopg.Error as error:
            if error.sqlstate not in (REFUSED, NO_SUCH_RELATION):
                raise
            print(f"Skipping {name}: {describe(error)}")
    return kept


# Offering load


def pgbench_script(sql, n):
    draws, body = variables(n), statements(sql)
    if len(body) > 1:
        body = ["BEGIN", *body, "COMMIT"]
    lines = [f"\\set {name} {draws[name]}" for name in dict.fromkeys(VARIABLE.findall(sql))]
    return "\n".join(lines + [f"{statement};" for statement in body]) + "\n"


def run(args, n):
    with connect(args.dsn[0]) as db:
        reads, writes = accepted(db, READS, n, args.skip), accepted(db, WRITES, n, args.skip)
    names = [*reads, *writes]
    # A fresh seed each time, since a run that repeated another's ids would collide with its rows.
    command = [args.pgbench, "-n", "-M", "prepared", "--max-tries=20", "--random-seed=rand", "-l",
               f"--sampling-rate={args.sampling}", "-T", str(args.warmup + args.seconds),
               "-c", str(args.clients), "-j", str(args.threads)]
    if args.rate:
        command += ["-R", str(args.rate / len(args.dsn))]

    with tempfile.TemporaryDirectory() as folder:
        for group, share in (reads, args.reads_per_write), (writes, 1):
            total = sum(weight for weight, _ in group.values())
            for name, (weight, sql) in group.items():
                Path(folder, f"{name}.sql").write_text(pgbench_script(sql, n))
                command += ["-f", f"{folder}/{name}.sql@{round(100_000 * share * weight / total)}"]
        start = time.time() + args.warmup
        benches = []
        for i, dsn in enumerate(args.dsn):
            with open(f"{folder}/errors{i}", "w") as errors:
                benches.append(subprocess.Popen([*command, f"--log-prefix={folder}/log{i}", dsn],
                                                stdout=subprocess.DEVNULL, stderr=errors))
        codes = [bench.wait() for bench in benches]

        latencies, retries, failures = defaultdict(list), Counter(), Counter()
        for log in Path(folder).glob("log*"):
            with log.open() as lines:
                for line in lines:
                    _, _, micros, script, second, fraction, *_, retried = line.split()
                    if not start <= int(second) + int(fraction) / 1e6 < start + args.seconds:
                        continue
                    name = names[int(script)]
                    retries[name] += int(retried)
                    if micros.isdigit():
                        latencies[name].append(int(micros) / 1000)
                    else:
                        failures[name] += 1
        complaints = "".join(path.read_text() for path in Path(folder).glob("errors*"))

    def report(label, group):
        times = sorted(t for name in group for t in latencies[name])
        quantiles = "".join(f"{times[int(q * (len(times) - 1))] if times else math.nan:10.2f}" for q in (0.5, 0.95, 0.99, 1))
        print(f"{label:22}{len(times) / args.sampling / args.seconds:10.1f}{quantiles}"
              f"{sum(retries[name] for name in group):9}{sum(failures[name] for name in group):8}")

    print(f"{'':22}{'a second':>10}{'p50 ms':>10}{'p95 ms':>10}{'p99 ms':>10}{'max ms':>10}{'retries':>9}{'failed':>8}")
    for name in names:
        report(name, [name])
    print()
    report("all reads", reads)
    report("all writes", writes)
    if any(codes):
        sys.exit(f"pgbench lost clients, so these figures are not of the load that was asked for:\n{complaints[-4000:]}")


# Checking


def answer(db, sql, values):
    """A read's column names and types, and its rows as the server wrote them."""
    try:
        result = execute(db, sql, values).pgresult
    except psycopg.Error as error:
        return [describe(error)]
    columns = range(result.nfields)
    header = tuple((result.fname(c), result.ftype(c)) for c in columns)
    return [header, *(tuple(result.get_value(r, c) for c in columns) for r in range(result.ntuples))]


def apply(db, sql, values):
    """Makes a write at the time in `values`. Returns each statement's command tag, or the SQLSTATE."""
    body = statements(sql.replace("now()", "CAST(:now AS timestamptz)"))
    try:
        if len(body) == 1:
            return [execute(db, body[0], values).statusmessage]
        with db.transaction():
            return [execute(db, statement, values).statusmessage for statement in body]
    except psycopg.Error as error:
        if error.sqlstate is None:
            raise
        return [error.sqlstate]


def check(args, n):
    weir, postgres = connect(args.weir), connect(args.postgres)
    now = datetime.now(timezone.utc)
    for db in weir, postgres:
        load(db, n, args.seed, now)
    reads, writes = accepted(weir, READS, n, args.skip), accepted(weir, WRITES, n, args.skip)
    dice = Dice(n, args.seed + 1)
    tally, last_answer, wrong = defaultdict(Counter), {}, 0

    def compare(name, values, got, expected):
        nonlocal wrong
        if got == expected:
            return
        wrong += 1
        tally[name]["wrong"] += 1
        if tally[name]["wrong"] <= 3:
            line, (ours, theirs) = next((i, pair) for i, pair in enumerate(zip([*got, None], [*expected, None])) if pair[0] != pair[1])
            print(f"DIFFERENT: {name} {values}, at line {line}\n  Weir:       {ours}\n  PostgreSQL: {theirs}")

    def read_all(samples):
        # Rows leave a window of time by themselves, and Weir's clock may be a second behind. So such a read
        # is compared only if PostgreSQL gives one answer both over a second before it and after it.
        before = {i: answer(postgres, READS[name][1], values) for i, (name, values) in enumerate(samples) if name in READS_OF_THE_CLOCK}
        time.sleep(1.1)
        for i, (name, values) in sorted(enumerate(samples), key=lambda sample: sample[0] not in before):
            got, expected = (answer(db, READS[name][1], values) for db in (weir, postgres))
            if before.get(i, expected) != expected:
                tally[name]["unsettled"] += 1
                continue
            key = (name, *values.values())
            tally[name].update({"compared": 1, "with rows": int(len(expected) > 1), "changed": int(last_answer.get(key, expected) != expected)})
            last_answer[key] = expected
            compare(name, values, got, expected)

    def sample(touched):
        """Reads of every view, half of them by keys that the given writes name."""
        samples = {}
        for name, (_, sql) in reads.items():
            for i in range(args.samples):
                values = dice.bind(sql)
                if i % 2:
                    values |= {key: dice.choice(touched[key]) for key in values if touched[key]}
                samples[name, *values.values()] = (name, values)
        return list(samples.values())

    for round_ in range(1, args.rounds + 1):
        batch, touched = [], defaultdict(list)
        # Every kind of write comes once, however rare it is, and the rest come by weight.
        for name in [*writes, *dice.choices(list(writes), [weight for weight, _ in writes.values()], k=args.writes)]:
            values = dice.bind(writes[name][1])
            batch.append((name, values))
            for key, value in values.items():
                touched[key.removeprefix("any_")].append(value)
            if name == "checkout":
                touched["order"].append(values["new_id"])
        touched["product"] += [p for p, in postgres.execute("SELECT product_id FROM offers WHERE id = ANY(%s) ORDER BY id", [touched["offer"]])]
        touched["user"] += [u for u, in postgres.execute("SELECT buyer_id FROM conversations WHERE id = ANY(%s) ORDER BY id", [touched["conversation"]])]
        # The same keys are read before the writes and after them, so that held answers have to change. Others are read only after.
        held = sample(touched)
        read_all(held)
        for name, values in batch:
            values["now"] = now = now + timedelta(milliseconds=1)
            got, expected = (apply(db, writes[name][1], values) for db in (weir, postgres))
            compare(name, values, got, expected)
        read_all(held + sample(touched))
        print(f"Round {round_}: {len(batch)} writes, {wrong} differences so far")

    columns = ["compared", "with rows", "changed", "unsettled", "wrong"]
    print(f"{'':22}" + "".join(f"{column:>11}" for column in columns))
    for name in reads:
        print(f"{name:22}" + "".join(f"{tally[name][column]:11}" for column in columns))
    print(f"{sum(tally[name]['compared'] for name in reads)} reads compared, {wrong} differences")
    never = [name for name in reads if not tally[name]["with rows"]]
    if never:
        print(f"Never compared with any rows: {', '.join(never)}")
    sys.exit(1 if wrong or never else 0)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    modes = parser.add_subparsers(dest="mode", required=True)

    def mode(name, summary):
        sub = modes.add_parser(name, help=summary, description=summary, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
        sub.add_argument("--scale", type=float, default=1, help="1 is 10,000 users and about 220,000 rows")
        if name != "run":
            sub.add_argument("--seed", type=int, default=1, help="chooses the data, and the writes of a check")
        if name != "load":
            sub.add_argument("--skip", action="append", default=[], choices=[*READS, *WRITES], metavar="NAME", help="a read or write to leave out")
        return sub

    sub = mode("load", "Drops the marketplace's tables, loads them anew and creates the views")
    sub.add_argument("dsn")

    sub = mode("run", "Offers reads and writes to a database that was loaded at the same scale")
    sub.add_argument("dsn", nargs="+", help="one for each worker that is to get clients")
    sub.add_argument("--reads-per-write", type=int, default=40, help="40 for browsing, 4 for a sale")
    sub.add_argument("--seconds", type=int, default=30, help="how long to measure")
    sub.add_argument("--warmup", type=int, default=5, help="seconds before that")
    sub.add_argument("--clients", type=int, default=8, help="for each DSN")
    sub.add_argument("--threads", type=int, default=2, help="of pgbench, for each DSN")
    sub.add_argument("--rate", type=float, help="operations a second in all; without it, as fast as they are answered")
    sub.add_argument("--sampling", type=float, default=1, help="the share of operations to record")
    sub.add_argument("--pgbench", default=shutil.which("pgbench", path=f"/usr/lib/postgresql/15/bin:{os.environ['PATH']}") or "pgbench", help="version 15 or later")

    sub = mode("check", "Loads both databases anew, gives them the same writes and compares their answers")
    sub.add_argument("weir")
    sub.add_argument("postgres", help="a database with collation C")
    sub.add_argument("--rounds", type=int, default=5, help="of reads, writes and reads again")
    sub.add_argument("--writes", type=int, default=200, help="in a round, beyond one of each kind")
    sub.add_argument("--samples", type=int, default=30, help="keys for each read")

    args = parser.parse_args()
    sys.stdout.reconfigure(line_buffering=True)
    n = sizes(args.scale)
    if args.mode == "load":
        load(connect(args.dsn), n, args.seed, datetime.now(timezone.utc))
    elif args.mode == "run":
        run(args, n)
    else:
        check(args, n)


if __name__ == "__main__":
    main()
