"""Stricter types, and constraints."""

import sqlalchemy as sa
from alembic import op

revision = "second"
down_revision = "first"


def upgrade() -> None:
    op.alter_column("customers", "email", type_=sa.String(200), nullable=False, comment="Where bills go")
    op.alter_column("customers", "email", new_column_name="mail")
    op.create_unique_constraint("one_each", "customers", ["mail"])
    op.alter_column("orders", "total", type_=sa.Numeric(10, 2), postgresql_using="total::numeric", schema="shop")
    op.alter_column("orders", "total", server_default="0", schema="shop")
    op.create_foreign_key("placed_by", "orders", "customers", ["customer"], ["id"], ondelete="CASCADE", source_schema="shop")
    with op.get_context().autocommit_block():
        op.create_index("by_customer", "orders", ["customer", "state"], schema="shop", postgresql_concurrently=True)


def downgrade() -> None:
    op.drop_index("by_customer", schema="shop")
    op.drop_constraint("placed_by", "orders", schema="shop")
    op.drop_constraint("one_each", "customers")
    op.alter_column("customers", "mail", new_column_name="email")
