/** SQL types, values and filters in the terms of Iceberg. */
package dev.lanternfish.tables.schema;
