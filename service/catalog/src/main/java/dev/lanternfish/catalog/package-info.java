/** The engine's entries in the catalog, and transactions over them. */
package dev.lanternfish.catalog;
