package dev.lanternfish.fakemodel;

import dev.lanternfish.core.Json;

/** An HTTP response. An empty {@code retryAfter} sends no such header. */
record Reply(int status, byte[] body, String retryAfter) {
  static Reply json(Object value) {
    return new Reply(200, Json.write(value), "");
  }
}
