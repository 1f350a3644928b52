package dev.lanternfish.fakemodel;

import dev.lanternfish.core.Json;
import java.util.Map;

/** An HTTP response. */
record Reply(int status, byte[] body, Map<String, String> headers) {
  static Reply ok(byte[] body) {
    return new Reply(200, body, Map.of());
  }

  static Reply json(Object value) {
    return ok(Json.write(value));
  }
}
