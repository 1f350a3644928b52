package dev.lanternfish.pgwire;

/** What a client must present to cancel its session's statement. */
public record CancelKey(int processId, int secret) {}
