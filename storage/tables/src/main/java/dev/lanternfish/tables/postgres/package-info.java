/** Reads the tables of a PostgreSQL server. See journal/postgresql-catalogs.md. */
package dev.lanternfish.tables.postgres;
