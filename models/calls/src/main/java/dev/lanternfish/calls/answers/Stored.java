package dev.lanternfish.calls.answers;

/**
 * A kept answer.
 *
 * @param expiresAtMillis when it may be deleted; a reader applies its own model's cache_ttl
 * @param writer a hash of the id of the statement that paid for it
 */
public record Stored(long storedAtMillis, long expiresAtMillis, long writer, byte[] value) {}
