/** The catalog: a versioned map from key to JSON, kept as a numbered log in the store. */
package dev.lanternfish.store.catalog;
