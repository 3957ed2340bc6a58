"""The models that the revisions must lead to, and how Alembic connects."""

import sqlalchemy as sa
from alembic import context

models = sa.MetaData()
sa.Table(
    "customers",
    models,
    sa.Column("id", sa.Integer, primary_key=True),
    sa.Column("mail", sa.String(200), nullable=False, comment="Where bills go"),
    sa.UniqueConstraint("mail", name="one_each"),
)
sa.Table(
    "orders",
    models,
    sa.Column("id", sa.BigInteger, sa.Identity(start=10), primary_key=True),
    sa.Column("customer", sa.ForeignKey("customers.id", ondelete="CASCADE", name="placed_by")),
    sa.Column("total", sa.Numeric(10, 2), server_default="0"),
    sa.Column("state", sa.Enum("open", "paid", name="state"), server_default="open", nullable=False),
    sa.Index("by_customer", "customer", "state"),
    schema="shop",
)

with sa.create_engine("postgresql+psycopg:///shop").connect() as connection:
    context.configure(connection, target_metadata=models, include_schemas=True, compare_server_default=True)
    with context.begin_transaction():
        context.run_migrations()
