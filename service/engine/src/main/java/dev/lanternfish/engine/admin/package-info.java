/** Statements that define gateways, models, users and grants. */
package dev.lanternfish.engine.admin;
