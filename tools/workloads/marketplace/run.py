#!/usr/bin/env python3
"""An online marketplace, for Weir or PostgreSQL: load it, offer it traffic, or check one against the other."""

import math
import sys
from collections import defaultdict
from datetime import timedelta
from pathlib import Path

HERE = Path(__file__).resolve().parent
sys.path.insert(0, str(HERE.parent))

from driver import Workload, main, rank, zipf  # noqa: E402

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


def sizes(scale):
    """About how many rows each table starts with."""
    at_scale_one = dict(users=10_000, sellers=500, products=10_000, offers=25_000, reviews=30_000, orders=30_000,
                        cart_items=6_000, follows=25_000, conversations=5_000, messages=25_000)
    n = {table: max(20, int(rows * scale)) for table, rows in at_scale_one.items()}
    return n | {"departments": 10, "categories": max(10, int(60 * math.sqrt(scale)))}


def variables(n):
    """How each variable is drawn, as an expression that means the same to pgbench and to Python."""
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


WORDS = """oak steel linen wool vintage compact wireless ceramic folding classic bright quiet lamp chair kettle jacket
    camera speaker basket bicycle notebook blanket mirror backpack good sturdy small heavy works well again""".split()


def generate(n, dice, now):
    """Yields each table's name and rows, parents first."""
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


def reach(postgres, batch, touched):
    touched["order"] += [values["new_id"] for name, values in batch if name == "checkout"]
    touched["product"] += [p for p, in postgres.execute("SELECT product_id FROM offers WHERE id = ANY(%s) ORDER BY id", [touched["offer"]])]
    touched["user"] += [u for u, in postgres.execute("SELECT buyer_id FROM conversations WHERE id = ANY(%s) ORDER BY id", [touched["conversation"]])]


if __name__ == "__main__":
    schema, views = ((HERE / name).read_text() for name in ("schema.sql", "views.sql"))
    main(Workload(__doc__, schema, views, READS, WRITES, 40, sizes, variables, generate, frozenset(READS_OF_THE_CLOCK), reach))
