/** PostgreSQL's functions, casts and value formats, and the expression evaluator. */
package dev.lanternfish.expr;
