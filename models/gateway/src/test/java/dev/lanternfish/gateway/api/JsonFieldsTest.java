package dev.lanternfish.gateway.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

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
