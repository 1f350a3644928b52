/** PostgreSQL's arithmetic and limits for single values. */
package dev.lanternfish.expr.value;
