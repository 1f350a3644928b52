"""Uses a cluster through each Python client. The argument names the client; PG* variables say where."""

import asyncio
import contextlib
import datetime
import decimal
import os
import shutil
import sys
import tempfile
import uuid

ROW = (
    2**40,
    "naïve 🐟",
    1.5,
    decimal.Decimal("-12.30"),
    True,
    datetime.date(2026, 1, 4),
    datetime.datetime(2026, 1, 4, 5, 6, 7, 8),
    datetime.datetime(2026, 1, 4, 5, 6, 7, tzinfo=datetime.timezone.utc),
    uuid.UUID(int=7),
    b"\x00\xff",
    ["a", None],
)
COLUMNS = """(a bigint, b text, c float8, d numeric(6, 2), e boolean, f date, g timestamp,
              h timestamptz, i uuid, j bytea, k text[])"""


def check(actual, expected):
    assert actual == expected, f"{actual!r} is not {expected!r}"


def use_psycopg():
    import psycopg

    with psycopg.connect() as db:
        db.execute(f"CREATE TABLE by_psycopg {COLUMNS}")
        db.cursor().executemany(f"INSERT INTO by_psycopg VALUES ({', '.join(['%s'] * len(ROW))})", [ROW] * 7)
        for run in range(8):
            found = db.execute("SELECT * FROM by_psycopg WHERE a = %s", [ROW[0]], binary=run % 2 == 0)
            check(found.fetchall(), [ROW] * 7)
        db.commit()
        try:
            with db.transaction():
                db.execute("DELETE FROM by_psycopg")
                db.execute("SELECT 1 / 0")
        except psycopg.errors.DivisionByZero:
            pass
        with db.cursor().copy("COPY by_psycopg FROM STDIN") as copy:
            copy.write_row(ROW)
        with db.cursor(name="server_side") as cursor:
            cursor.execute("SELECT * FROM by_psycopg WHERE b = %s", [ROW[1]])
            check(cursor.fetchmany(3), [ROW] * 3)
            check(cursor.fetchall(), [ROW] * 5)
        with db.cursor().copy("COPY (SELECT a, b FROM by_psycopg) TO STDOUT") as copy:
            check(list(copy.rows()), [(str(ROW[0]), ROW[1])] * 8)
        with db.cursor().copy("COPY (SELECT a, k FROM by_psycopg) TO STDOUT (FORMAT binary)") as copy:
            copy.set_types(["int8", "text[]"])
            check(list(copy.rows()), [(ROW[0], ROW[-1])] * 8)
        check(db.execute("SELECT ai_classify(%s, %s)", ["text", ["only"]]).fetchone(), ("only",))


async def with_asyncpg():
    import asyncpg

    async with asyncpg.create_pool(min_size=1, max_size=1) as pool:
        async with pool.acquire() as db:
            await db.execute(f"CREATE TABLE by_asyncpg {COLUMNS}")
            marks = ", ".join(f"${i + 1}" for i in range(len(ROW)))
            await db.executemany(f"INSERT INTO by_asyncpg VALUES ({marks})", [ROW] * 3)
            check(tuple(await db.fetchrow("SELECT * FROM by_asyncpg")), ROW)
            await db.execute("ALTER TABLE by_asyncpg ADD COLUMN l int")
            check(tuple(await db.fetchrow("SELECT * FROM by_asyncpg")), (*ROW, None))
            async with db.transaction():
                check([row["a"] async for row in db.cursor("SELECT a FROM by_asyncpg", prefetch=2)], [ROW[0]] * 3)
            await db.execute("CREATE TABLE copied (n bigint, t text)")
            await db.copy_records_to_table("copied", records=[(1, "a"), (2, None)])
            check([tuple(row) for row in await db.fetch("SELECT * FROM copied ORDER BY n")], [(1, "a"), (2, None)])
        check(len(await pool.fetchval("SELECT ai_embed($1)", "text")), 16)
        check(await pool.fetchval("SELECT count(*) FROM by_asyncpg WHERE a = ANY($1)", [1, ROW[0]]), 3)


def use_asyncpg():
    asyncio.run(with_asyncpg())


def use_pandas():
    import pandas
    import sqlalchemy

    frame = pandas.DataFrame(
        {"n": [1, 2], "x": [0.5, 1.5], "t": ["a", None], "at": pandas.to_datetime(["2026-01-04", "2026-01-05"])}
    )
    for driver in ["psycopg", "psycopg2"]:
        engine = sqlalchemy.create_engine(f"postgresql+{driver}://")
        frame.to_sql("by_pandas", engine, index=False, if_exists="replace")
        pandas.testing.assert_frame_equal(pandas.read_sql("SELECT * FROM by_pandas ORDER BY n", engine), frame)
        whole = pandas.read_sql_table("by_pandas", engine).sort_values("n", ignore_index=True)
        pandas.testing.assert_frame_equal(whole, frame)
        inspector = sqlalchemy.inspect(engine)
        assert "by_pandas" in inspector.get_table_names()
        assert "public" in inspector.get_schema_names()
        check([str(column["type"]) for column in inspector.get_columns("by_pandas")],
              ["BIGINT", "DOUBLE PRECISION", "TEXT", "TIMESTAMP"])


def use_pyiceberg():
    """An external table, and views of it, while another engine changes its columns."""
    import psycopg
    import pyarrow
    from pyiceberg.catalog.sql import SqlCatalog
    from pyiceberg.types import StringType

    with tempfile.TemporaryDirectory() as folder, psycopg.connect(autocommit=True) as connection:

        def rows(sql):
            return connection.execute(sql).fetchall()

        def columns():
            return rows("""SELECT string_agg(column_name, ' ' ORDER BY ordinal_position)
                           FROM information_schema.columns WHERE table_name = 'lake'""")[0][0]

        catalog = SqlCatalog("other", uri=f"sqlite:///{folder}/catalog.db", warehouse=f"file://{folder}")
        catalog.create_namespace("theirs")
        data = pyarrow.table({"a": [1], "b": [2], "c": [3]})
        table = catalog.create_table("theirs.t", data.schema, location=f"file://{folder}/t")
        table.append(data)
        connection.execute(f"""CREATE TABLE lake () WITH (external_location = '{folder}/t', external_version = 'newest');
                               CREATE VIEW lake_a AS SELECT a FROM lake;
                               CREATE VIEW lake_b AS SELECT q FROM lake AS l (p, q)""")
        with table.update_schema() as change:
            change.delete_column("a").add_column("d", StringType()).move_first("c")
        check(columns(), "c b d")
        connection.execute("ALTER TABLE lake SET (external_version = 'committed')")
        try:
            check(rows("SELECT * FROM lake_b"), "a refusal")
        except psycopg.errors.InvalidParameterValue as refusal:
            check("external_version = 'newest'" in str(refusal), True)
        connection.execute("ALTER TABLE lake SET (external_version = 'newest')")
        check(rows("SELECT * FROM lake"), [(3, 2, None)])
        with table.update_schema() as change:
            change.move_first("b")
        check(rows("SELECT * FROM lake_b"), [(2,)])
        with contextlib.suppress(psycopg.errors.UndefinedColumn):
            check(rows("SELECT * FROM lake_a"), "an error")

        shutil.rmtree(f"{folder}/t")
        check(columns(), "a b c")
        connection.execute("DROP TABLE lake CASCADE")


globals()["use_" + sys.argv[1]]()

# An ordinary exit can hang while a thread of Arrow's still holds a buffer of Python's.
sys.stdout.flush()
os._exit(0)
