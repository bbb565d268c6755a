"""SQLAlchemy's reflection, and pandas on top of it."""

import pandas as pd
import psycopg
import pytest
import sqlalchemy as sa
from sqlalchemy.dialects import postgresql

pytestmark = pytest.mark.filterwarnings("error::sqlalchemy.exc.SAWarning")


@pytest.fixture(scope="module")
def engine(shop):
    engine = sa.create_engine("postgresql+psycopg://", creator=lambda: psycopg.connect(shop.dsn))
    yield engine
    engine.dispose()


def test_names(engine):
    inspector = sa.inspect(engine)
    assert inspector.default_schema_name == "public"
    assert inspector.get_schema_names() == ["information_schema", "public", "sales"]
    assert sorted(inspector.get_table_names()) == ["Mixed Case", "orders"]
    assert inspector.get_table_names(schema="sales") == ["regions"]
    assert inspector.get_view_names() == ["big"]
    assert "total > 100" in inspector.get_view_definition("big")
    assert inspector.has_table("orders") and not inspector.has_table("regions")
    assert inspector.get_sequence_names() == inspector.get_materialized_view_names() == inspector.get_enums() == []
    with pytest.raises(sa.exc.NoSuchTableError):
        inspector.get_columns("missing")


def test_reflection(engine):
    metadata = sa.MetaData()
    metadata.reflect(engine, views=True)
    orders = metadata.tables["orders"]
    assert [column.type.compile(engine.dialect) for column in orders.c] == [
        "BIGINT", "INTEGER", "NUMERIC(12, 2)", "VARCHAR(40)", "BOOLEAN", "SMALLINT", "REAL", "DOUBLE PRECISION", "TEXT",
        "BYTEA", "DATE", "TIMESTAMP WITHOUT TIME ZONE", "TIMESTAMP WITH TIME ZONE", "INTERVAL", "UUID", "NUMERIC",
    ]  # fmt: skip
    assert [column.name for column in orders.c if not column.nullable] == ["id", "customer"]
    assert not orders.primary_key and not orders.indexes and not orders.foreign_keys
    assert metadata.tables["big"].c.keys() == ["id", "total"]
    with engine.connect() as connection:
        # What was reflected can be created again, and is seen by the transaction that created it.
        orders.to_metadata(sa.MetaData(), schema="sales").create(connection)
        assert sa.inspect(connection).has_table("orders", schema="sales")
        assert not sa.inspect(engine).has_table("orders", schema="sales")
        assert connection.scalar(sa.select(sa.func.count()).where(orders.c.customer.in_([0, 1]))) == 285


@pytest.mark.parametrize("method", [None, "multi"])
def test_pandas_writes_and_reads(engine, method):
    frame = pd.DataFrame({"k": range(300)}).assign(
        half=lambda f: f.k / 2,
        name=lambda f: f.k.map("n{}".format),
        odd=lambda f: f.k % 2 == 1,
        at=lambda f: (pd.Timestamp("2024-01-01") + pd.to_timedelta(f.k, unit="h")).astype("datetime64[us]"),
    )
    frame[:100].to_sql("frame", engine, schema="sales", index=False, if_exists="replace", method=method)
    frame[100:].to_sql("frame", engine, schema="sales", index=False, if_exists="append", method=method)
    read = pd.read_sql_table("frame", engine, schema="sales").sort_values("k", ignore_index=True)
    pd.testing.assert_frame_equal(read, frame, check_dtype=False)
    assert len(pd.read_sql(sa.text("select * from sales.frame where k < :k"), engine, params={"k": 10})) == 10
    with engine.connect().execution_options(stream_results=True) as connection:
        chunks = list(pd.read_sql("select k from sales.frame order by k", connection, chunksize=70))
    assert [len(chunk) for chunk in chunks] == [70, 70, 70, 70, 20] and list(pd.concat(chunks).k) == list(frame.k)


def test_pandas_with_its_defaults(engine):
    frame = pd.DataFrame({"k": [3, 1, 2], "name": ["c", "a", None]})
    assert frame.to_sql("plain", engine) is not None
    frame.to_sql("plain", engine, if_exists="replace")
    read = pd.read_sql("plain", engine).set_index("index").sort_index().rename_axis(None)
    pd.testing.assert_frame_equal(read, frame, check_index_type=False)
    assert list(pd.read_sql("select indexname from pg_indexes", engine).indexname) == ["ix_plain_index"]
    sa.Table("plain", sa.MetaData()).drop(engine)


def test_defaults_checks_and_comments_are_reflected(engine):
    columns = [
        sa.Column("id", sa.Integer, sa.Identity()),
        sa.Column("n", sa.Integer, server_default=sa.text("5"), comment="a count"),
        sa.CheckConstraint("n > 0", name="positive"),
    ]
    with engine.connect() as connection:
        sa.Table("ruled", sa.MetaData(), *columns, comment="with rules").create(connection)
        table = sa.Table("ruled", sa.MetaData(), autoload_with=connection)
    assert (table.comment, table.c.n.comment, table.c.n.server_default.arg.text) == ("with rules", "a count", "5")
    checks = [(it.name, it.sqltext.text) for it in table.constraints if isinstance(it, sa.CheckConstraint)]
    assert checks == [("positive", "n > 0")]


def test_keys_are_reflected_and_writes_return_them(engine):
    metadata = sa.MetaData()
    keyed = sa.Table(
        "keyed",
        metadata,
        sa.Column("id", sa.Integer, primary_key=True),
        sa.Column("name", sa.Text, unique=True),
        sa.Column("rank", sa.Integer),
        sa.Index("by_rank", "rank", "id", unique=True),
    )
    with engine.connect() as connection:
        metadata.create_all(connection)
        inspector = sa.inspect(connection)
        assert inspector.get_pk_constraint("keyed")["constrained_columns"] == ["id"]
        assert [key["column_names"] for key in inspector.get_unique_constraints("keyed")] == [["name"]]
        assert inspector.get_indexes("keyed")[0]["column_names"] == ["rank", "id"]
        insert = keyed.insert().returning(keyed.c.id, sort_by_parameter_order=True)
        assert connection.execute(insert, [{"name": name} for name in "cab"]).scalars().all() == [1, 2, 3]
        upsert = postgresql.insert(keyed).values(name="a").on_conflict_do_update(index_elements=["name"], set_={"rank": 1})
        assert connection.execute(upsert.returning(keyed)).all() == [(2, "a", 1)]
