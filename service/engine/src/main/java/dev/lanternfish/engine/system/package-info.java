/** The system, pg_catalog and information_schema tables, and the functions that read them. */
package dev.lanternfish.engine.system;
