/** Statements that define tables, views, functions and schemas. */
package dev.lanternfish.engine.ddl;
