package dev.lanternfish.gateway.batch;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.primitives.Ints;
import java.util.OptionalInt;

/** A line's {@code custom_id} is its creation's tag and its number, so no other batch has it. */
final class LineIds {
  private LineIds() {}

  static String of(String tag, int request) {
    return tag + "_" + request;
  }

  /** Empty if the result line is not one of that creation's. */
  static OptionalInt requestOf(String tag, JsonNode line) {
    String id = line.path("custom_id").asText();
    Integer request = Ints.tryParse(id.substring(id.lastIndexOf('_') + 1));
    return request != null && id.equals(of(tag, request))
        ? OptionalInt.of(request)
        : OptionalInt.empty();
  }
}
