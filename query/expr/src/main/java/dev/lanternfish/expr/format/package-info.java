/** Values as PostgreSQL writes and reads them, in text and in binary. */
package dev.lanternfish.expr.format;
