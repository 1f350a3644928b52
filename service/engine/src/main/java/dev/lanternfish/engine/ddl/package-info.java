/** Statements that define tables, views, schemas, gateways, models and users. */
package dev.lanternfish.engine.ddl;
