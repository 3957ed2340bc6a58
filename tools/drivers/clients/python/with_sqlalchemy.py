"""SQLAlchemy: a mapped model from creation to dropping, and reflection of all that a schema has."""

import os
from datetime import datetime

import sqlalchemy as sa
from sqlalchemy import orm
from sqlalchemy.dialects.postgresql import JSONB, insert


class Base(orm.DeclarativeBase):
    pass


class Author(Base):
    __tablename__ = "authors"
    __table_args__ = (sa.CheckConstraint("karma >= 0", name="fair"), {"comment": "Who writes"})
    id: orm.Mapped[int] = orm.mapped_column(primary_key=True)
    name: orm.Mapped[str] = orm.mapped_column(sa.String(40), unique=True, comment="As shown")
    karma: orm.Mapped[int] = orm.mapped_column(server_default="0", index=True)
    joined: orm.Mapped[datetime] = orm.mapped_column(server_default=sa.func.now())
    notes: orm.Mapped[list["Note"]] = orm.relationship(cascade="all, delete-orphan", order_by="Note.id")


class Note(Base):
    __tablename__ = "notes"
    id: orm.Mapped[int] = orm.mapped_column(sa.Sequence("note_ids", start=100), primary_key=True)
    author_id: orm.Mapped[int] = orm.mapped_column(sa.ForeignKey("authors.id", ondelete="CASCADE"))
    body: orm.Mapped[dict] = orm.mapped_column(JSONB)


engine = sa.create_engine("postgresql+psycopg://")
with engine.begin() as db:
    db.exec_driver_sql(os.environ["SCHEMA"])
Base.metadata.create_all(engine)
Base.metadata.create_all(engine)

with orm.Session(engine) as session:
    session.add_all(Author(name=name, notes=[Note(body={"n": n}) for n in range(3)]) for name in "abc")
    session.commit()
    for load in [orm.joinedload, orm.selectinload, orm.subqueryload]:
        query = sa.select(Author).options(load(Author.notes)).order_by(Author.name).limit(2)
        print([(a.name, [n.body for n in a.notes]) for a in session.scalars(query).unique()])
        session.expire_all()
    author = session.scalars(sa.select(Author).filter_by(name="b").with_for_update()).one()
    author.karma += 5
    try:
        with session.begin_nested():
            session.add(Author(name="a"))
    except sa.exc.IntegrityError as error:
        print(error.orig.sqlstate)
    session.delete(session.scalars(sa.select(Author).filter_by(name="c")).one())
    upsert = insert(Author).values(name="a").on_conflict_do_update(index_elements=["name"], set_={"karma": 9})
    session.execute(upsert)
    session.commit()
    has_two = Author.notes.any(Note.body["n"].as_integer() == 2)
    print(session.execute(sa.select(Author.name, Author.karma).where(has_two).order_by(Author.id)).all())

inspector = sa.inspect(engine)
print(sorted(inspector.get_table_names()), sorted(inspector.get_sequence_names()), inspector.get_schema_names())
print(sorted(inspector.get_view_names() + inspector.get_materialized_view_names()))
print("count(*)" in inspector.get_view_definition("totals"), inspector.has_table("nothing"))
for table in ["stories", "votes", "authors", "notes", "scores"]:
    for part in ["columns", "foreign_keys", "indexes", "unique_constraints", "check_constraints"]:
        for item in getattr(inspector, f"get_{part}")(table):
            print(table, part, item)
    print(inspector.get_pk_constraint(table), inspector.get_table_comment(table))

reflected = sa.MetaData()
reflected.reflect(engine, views=True)
stories, votes, scores = (reflected.tables[name] for name in ["stories", "votes", "scores"])
with engine.begin() as db:
    [id] = db.execute(stories.insert().values(title="first", tags=["a"])).inserted_primary_key
    db.execute(votes.insert(), [{"story_id": id, "voter": voter} for voter in range(4)])
with engine.connect() as db:
    print(db.execute(scores.select().where(scores.c.id == id)).all())

Base.metadata.drop_all(engine)
print(sorted(sa.inspect(engine).get_table_names()))
