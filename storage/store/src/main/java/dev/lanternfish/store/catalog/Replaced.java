package dev.lanternfish.store.catalog;

/**
 * A value that a key once had.
 *
 * @param since the version that wrote it
 * @param until the first version that no longer has it
 */
public record Replaced<T>(T value, long since, long until) {}
