/** PostgreSQL's names and categories of types, and the casts between them. */
package dev.lanternfish.expr.type;
