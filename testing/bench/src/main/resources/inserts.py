"""Times executemany and to_sql on the cluster that the PG variables name, and on PostgreSQL."""

import statistics
import sys
import time

import pandas
import psycopg
import sqlalchemy

WARMUPS, RUNS = 4, 5
ROWS = [(i, f"ticket {i} " + "about a parcel " * 10, i / 8) for i in range(20_000)]


def executemany(connect):
    with connect() as connection:
        connection.execute("CREATE TABLE inserted (id bigint, body text, amount float8)")
        connection.cursor().executemany("INSERT INTO inserted VALUES (%s, %s, %s)", ROWS)


def to_sql(connect):
    engine = sqlalchemy.create_engine("postgresql+psycopg://", creator=connect)
    pandas.DataFrame(ROWS, columns=["id", "body", "amount"]).to_sql("inserted", engine, index=False)
    engine.dispose()


def millis(load, uri):
    start = time.perf_counter()
    load(lambda: psycopg.connect(uri))
    taken = time.perf_counter() - start
    with psycopg.connect(uri) as connection:
        assert connection.execute("SELECT * FROM inserted ORDER BY id").fetchall() == ROWS
        connection.execute("DROP TABLE inserted")
    return taken * 1000


for load in executemany, to_sql:
    rounds = [(millis(load, ""), millis(load, sys.argv[1])) for _ in range(WARMUPS + RUNS)]
    ours, theirs = map(statistics.median, zip(*rounds[WARMUPS:]))
    print(f"{load.__name__:15} {ours:5.0f} ms, PostgreSQL {theirs:5.0f} ms {ours / theirs:5.2f}x")
