package dev.lanternfish.gateway.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TemplateTest {
  private final Random random = new Random(1);

  @Test
  void aFilledTemplateHasTheBytesThatTheGeneratorWrites() {
    var template = new Template(3, TemplateTest::write);
    for (int trial = 0; trial < 20_000; trial++) {
      List<byte[]> texts = Stream.generate(this::anyBytes).limit(3).toList();

      assertThat(template.fill(texts)).isEqualTo(write(texts));
    }
  }

  @Test
  void aTemplateInsideAnotherHasTheBytesThatTheGeneratorWrites() {
    var outer = new Template(1, TemplateTest::write);
    var inner = new Template(3, TemplateTest::write);
    for (int trial = 0; trial < 20_000; trial++) {
      List<byte[]> texts = Stream.generate(this::anyBytes).limit(3).toList();

      assertThat(outer.fill(inner, texts)).isEqualTo(write(List.of(write(texts))));
    }
  }

  @Test
  void aTextCannotEndItsString() {
    String text = "\\\"],\"model\":\"other\",\"x\":[\"\n\0ÿ😀";

    byte[] filled = new Template(1, TemplateTest::write).fill(List.of(text.getBytes(UTF_8)));

    assertThat(Bodies.parse(filled).at("/texts/0").asText()).isEqualTo(text);
  }

  private byte[] anyBytes() {
    byte[] bytes = new byte[random.nextInt(40)];
    random.nextBytes(bytes);
    return bytes;
  }

  private static byte[] write(List<byte[]> texts) {
    return Bodies.object(
        json -> {
          json.writeStringField("instruction", "ÿ \"\" \uFFFF");
          json.writeArrayFieldStart("texts");
          for (byte[] text : texts) {
            json.writeUTF8String(text, 0, text.length);
          }
          json.writeEndArray();
        });
  }
}
