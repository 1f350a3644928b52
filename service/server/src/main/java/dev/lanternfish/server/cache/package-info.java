/** Joins the nodes' caches of table data into one, in which each file has a home. */
package dev.lanternfish.server.cache;
