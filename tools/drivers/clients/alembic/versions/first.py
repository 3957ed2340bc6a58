"""Customers and their orders."""

import sqlalchemy as sa
from alembic import op

revision = "first"
down_revision = None


def upgrade() -> None:
    op.execute("CREATE SCHEMA shop")
    customers = op.create_table("customers", sa.Column("id", sa.Integer, primary_key=True), sa.Column("email", sa.Text))
    orders = op.create_table(
        "orders",
        sa.Column("id", sa.BigInteger, sa.Identity(start=10), primary_key=True),
        sa.Column("customer", sa.Integer),
        sa.Column("total", sa.Text),
        sa.Column("state", sa.Enum("open", "paid", name="state"), server_default="open", nullable=False),
        schema="shop",
    )
    op.bulk_insert(customers, [{"email": "ann@example.com"}, {"email": "bob@example.com"}])
    op.bulk_insert(orders, [{"customer": 2, "total": "12.5"}])


def downgrade() -> None:
    op.drop_table("orders", schema="shop")
    op.drop_table("customers")
    sa.Enum(name="state").drop(op.get_bind())
    op.execute("DROP SCHEMA shop")
