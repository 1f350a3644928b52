package dev.lanternfish.calls.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import dev.lanternfish.core.attachment.Attachment;
import dev.lanternfish.core.attachment.MediaType;
import dev.lanternfish.fakemodel.Media;
import java.awt.image.BufferedImage;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.zip.DeflaterOutputStream;
import javax.imageio.ImageIO;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class MediaTokensTest {

  @ParameterizedTest
  @CsvSource({"png, 2600, 300, 4", "jpeg, 1024, 1024, 4", "gif, 513, 40, 2", "png, 1080, 1920, 6"})
  void anImageCountsByItsTilesHoweverFewItsBytes(String format, int width, int height, int tiles)
      throws IOException {
    var file = new ByteArrayOutputStream();
    ImageIO.write(new BufferedImage(width, height, BufferedImage.TYPE_INT_RGB), format, file);
    MediaType type = MediaType.of(file.toByteArray()).orElseThrow();
    assertThat(type.extension()).isEqualTo(format);
    assertThat(MediaTokens.of(type, file.toByteArray()))
        .isEqualTo(new MediaTokens(85 + 170L * tiles, 2833 + 5667L * tiles));
  }

  @ParameterizedTest
  @ValueSource(strings = {"102345", "678909", "111111", "888888"})
  void theDigitsOfAProbeCanBeReadFromItsPixelsAlone(String digits) throws IOException {
    Attachment picture = ProbeMedia.pictureOf(digits);
    assertThat(ImageIO.read(new ByteArrayInputStream(picture.content())).getWidth()).isEqualTo(400);
    for (Attachment file : List.of(picture, ProbeMedia.pageOf(digits))) {
      assertThat(new Media(file.type(), file.content()).digits()).contains(digits);
      assertThat(new String(file.content(), UTF_8)).doesNotContain(digits);
      assertThat(MediaTokens.of(file.type(), file.content()))
          .isEqualTo(ProbeMedia.tokens(file.type(), 0));
    }
  }

  @Test
  void paddingBeforeAPdfOrAnMp3DoesNotHideItsType() {
    assertThat(MediaType.of(("\uFEFF" + " \r\n".repeat(9) + "%PDF-1.4").getBytes(UTF_8)))
        .contains(MediaType.PDF);
    byte[] padding = new byte[417];
    assertThat(MediaType.of(Bytes.concat(padding, HexFormat.of().parseHex("fffb9064"))))
        .contains(MediaType.MP3);
    assertThat(MediaType.of(padding)).isEmpty();
    assertThat(MediaType.of("A document begins with %PDF-".getBytes(UTF_8))).isEmpty();
  }

  @Test
  void pagesAreCountedInCompressedObjectsToo() throws IOException {
    assertThat(PdfPages.count(pdf("<</Type /Pages>> <</Type /Page>> <</Type/Page/Parent 1 0 R>>")))
        .hasValue(3);
    assertThat(PdfPages.count(pdf(" ".repeat(20 << 20)))).isEmpty();
  }

  private static byte[] pdf(String compressed) throws IOException {
    var file = new ByteArrayOutputStream();
    file.writeBytes("%PDF-1.5\n<</Type/Page>>\n<</Type/ObjStm>>\nstream\r\n".getBytes(UTF_8));
    try (var deflating = new DeflaterOutputStream(file)) {
      deflating.write(compressed.getBytes(UTF_8));
    }
    return file.toByteArray();
  }

  @ParameterizedTest
  @EnumSource(MediaType.class)
  void aDamagedFileStillHasABound(MediaType type) {
    var random = new Random(1);
    for (int length = 1; length < 2000; length++) {
      byte[] content = new byte[length];
      random.nextBytes(content);
      MediaTokens tokens = MediaTokens.of(type, content);
      assertThat(tokens.usual()).isBetween(1L, tokens.most());
    }
  }

  @ParameterizedTest
  @EnumSource(MediaType.class)
  void aProbesAttachmentHasItsLengthAndItsTokens(MediaType type) throws IOException {
    Attachment probe = ProbeMedia.like(type, 300_000);
    assertThat(probe.content().length).isGreaterThan(300_000);
    assertThat(MediaType.of(probe.content())).contains(probe.type());
    assertThat(MediaTokens.of(probe.type(), probe.content()).most())
        .isLessThanOrEqualTo(ProbeMedia.tokens(type, 300_000).most());
    if (probe.type() == MediaType.PNG) {
      assertThat(ImageIO.read(new ByteArrayInputStream(probe.content())).getWidth()).isEqualTo(64);
    }
  }
}
