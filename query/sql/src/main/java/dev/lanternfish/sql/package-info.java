/** SQL text to statements and relational algebra. */
package dev.lanternfish.sql;
