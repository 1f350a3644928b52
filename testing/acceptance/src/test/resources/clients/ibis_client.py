"""Ibis, through its PostgreSQL backend. It fails if anything is wrong."""
import os

import ibis
import pandas
from ibis import _

names = {"host": "PGHOST", "port": "PGPORT", "user": "PGUSER", "password": "PGPASSWORD", "database": "PGDATABASE"}
database = ibis.postgres.connect(**{name: os.environ[variable] for name, variable in names.items()})


@ibis.udf.scalar.builtin
def ai_sentiment(text: str) -> str: ...


def rows(query):
    return list(query.execute().itertuples(index=False, name=None))


frame = pandas.DataFrame({"id": [1, 2, 3], "team": ["a", "a", "b"], "via": ['{"channel": "mail"}', '{"channel": "chat"}', "{}"]})
tickets = database.create_table("from_ibis", frame)
assert "from_ibis" in database.list_tables()
assert database.table("from_ibis").schema() == ibis.schema({"id": "int64", "team": "string", "via": "string"})

teams = tickets.group_by("team").agg(n=_.count(), mean=_.id.mean())
assert rows(teams.order_by("team")) == [("a", 2, 1.5), ("b", 1, 3.0)]
assert rows(tickets.join(teams, "team").filter(_.n == 1).select("id")) == [(3,)]
assert rows(tickets.select("id", total=_.id.sum().over(group_by="team")).order_by("id")) == [(1, 3), (2, 3), (3, 3)]
channels = tickets.select("id", channel=_.via.cast("json")["channel"].unwrap_as(str))
assert rows(channels.order_by("id")) == [(1, "mail"), (2, "chat"), (3, None)]
moods = rows(tickets.select(mood=ai_sentiment(tickets.team)).limit(2))
assert len(moods) == 2 and all(mood for (mood,) in moods), moods
