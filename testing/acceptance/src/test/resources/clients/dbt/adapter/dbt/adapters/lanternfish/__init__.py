"""The least that dbt-core needs of an adapter, for tests. PG* variables say where to connect."""

import contextlib
import dataclasses
import os

import psycopg2
from dbt.adapters.base import AdapterPlugin
from dbt.adapters.contracts.connection import AdapterResponse, ConnectionState, Credentials
from dbt.adapters.sql import SQLAdapter, SQLConnectionManager
from dbt_common.exceptions import DbtDatabaseError


@dataclasses.dataclass
class Target(Credentials):
    type = "lanternfish"
    unique_field = "test"

    def _connection_keys(self):
        return "database", "schema"


class Connections(SQLConnectionManager):
    TYPE = Target.type

    @classmethod
    def open(cls, connection):
        if connection.state != ConnectionState.OPEN:
            connection.handle = psycopg2.connect(dbname=connection.credentials.database)
            # dbt sends BEGIN and COMMIT itself.
            connection.handle.autocommit = True
            connection.state = ConnectionState.OPEN
        return connection

    @classmethod
    def _rollback_handle(cls, connection):
        connection.handle.cursor().execute("ROLLBACK")

    @classmethod
    def get_response(cls, cursor):
        return AdapterResponse(cursor.statusmessage, rows_affected=cursor.rowcount)

    @classmethod
    def data_type_code_to_name(cls, type_code):
        return psycopg2.extensions.string_types[type_code].name

    def cancel(self, connection):
        connection.handle.cancel()

    @contextlib.contextmanager
    def exception_handler(self, sql):
        try:
            yield
        except psycopg2.Error as error:
            raise DbtDatabaseError(f"{error.pgcode}: {error}") from error


class LanternfishAdapter(SQLAdapter):
    ConnectionManager = Connections

    @classmethod
    def date_function(cls):
        return "now()"

    def valid_incremental_strategies(self):
        return ["append", "delete+insert", "merge"]

    def set_relations_cache(self, *arguments, **options):
        """dbt must know which views go with a table that it drops."""
        super().set_relations_cache(*arguments, **options)
        database = self.config.credentials.database
        for row in self.execute_macro("lanternfish__view_sources"):
            source, view = self.Relation.create(database, *row[:2]), self.Relation.create(database, *row[2:])
            if (database, view.schema) in self.cache:
                self.cache.add_link(source, view)


Plugin = AdapterPlugin(LanternfishAdapter, Target, os.path.dirname(__file__))
