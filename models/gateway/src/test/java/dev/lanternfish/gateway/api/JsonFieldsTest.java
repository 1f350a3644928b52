package dev.lanternfish.gateway.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Maps;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class JsonFieldsTest {
  private static final List<String> SCALARS =
      List.of("null", "true", "7", "-1.50", "12345678901", "1e400", "\"\"", "\"é\\n\"");

  private final Random random = new Random(1);

  @Test
  void chosenFieldsAreWhatATreeHasThere() {
    var reader = new JsonFields();
    Map<String, JsonFields.Field> fields =
        Maps.toMap(List.of("a", "b.a", "b.b.c", "c.0.a", "c.0.b.0", "c.a"), reader::add);
    int present = 0;
    for (int trial = 0; trial < 10_000; trial++) {
      String text = sometimesBroken(anyValue(4));
      JsonNode tree = Bodies.parse(text.getBytes(UTF_8));

      JsonFields.Values values = reader.read(text.getBytes(UTF_8));

      for (var field : fields.entrySet()) {
        JsonNode expected = tree.at("/" + field.getKey().replace('.', '/'));
        assertThat((Object) values.get(field.getValue())).as(text).isEqualTo(expected);
        present += expected.isMissingNode() ? 0 : 1;
      }
    }
    assertThat(present).isGreaterThan(3000);
  }

  @Test
  void theScannerReadsWhatJacksonDoesOrLeavesItToJackson() {
    var reader = new JsonFields();
    List<JsonFields.Field> fields =
        Stream.of("a", "b", "b.a", "b.b.c", "c.0", "c.0.a", "c.0.b.0", "d")
            .map(reader::add)
            .toList();
    List<String> pieces =
        List.of(
            " ", "\t\n", "\\", "\\\"", "\\/", "\\u0061", "\\ud83d", "\\u12", "\"", "0", "9", "-",
            ".", "e", "E+", ",", ":", "[", "]", "{", "}", "\0", "語", "😀", "x");
    int read = 0;
    for (int trial = 0; trial < 100_000; trial++) {
      var text =
          new StringBuilder(
              "{\"a\":%s,\"b\":%s,\"c\":%s,\"e\":%s}"
                  .formatted(anyValue(0), anyValue(2), anyValue(2), anyValue(1)));
      for (int changes = random.nextInt(3); changes > 0; changes--) {
        int at = random.nextInt(text.length() + 1);
        text.replace(at, at + random.nextInt(2), pieces.get(random.nextInt(pieces.size())));
      }
      byte[] document = text.toString().getBytes(UTF_8);
      if (trial % 10 == 0) {
        document[random.nextInt(document.length)] = (byte) random.nextInt();
      }
      JsonFields.Values expected = reader.parse(document);
      JsonFields.Values values = reader.read(document);
      for (JsonFields.Field field : fields) {
        if (!values.get(field).equals(expected.get(field))) {
          fail(
              "%s gave %s, not %s",
              new String(document, UTF_8), values.get(field), expected.get(field));
        }
      }
      read += expected.get(fields.getFirst()).isMissingNode() ? 0 : 1;
    }
    assertThat(read).isBetween(30_000, 70_000);
  }

  private String sometimesBroken(String json) {
    return switch (random.nextInt(10)) {
      case 0 -> json.substring(0, random.nextInt(json.length()));
      case 1 -> json + " {}";
      default -> json;
    };
  }

  private String anyValue(int depth) {
    Stream<String> names =
        Stream.of("a", "b", "c", "d", "b", "c").filter(_ -> random.nextInt(4) > 0);
    return switch (depth == 0 ? 0 : random.nextInt(4)) {
      case 0 -> SCALARS.get(random.nextInt(SCALARS.size()));
      case 1 -> names.map(_ -> anyValue(depth - 1)).collect(joining(",", "[", "]"));
      default ->
          names
              .map(name -> "\"" + name + "\":" + anyValue(depth - 1))
              .collect(joining(",", "{", "}"));
    };
  }
}
