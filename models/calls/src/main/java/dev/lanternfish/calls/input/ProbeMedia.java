package dev.lanternfish.calls.input;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.primitives.Bytes;
import dev.lanternfish.core.attachment.Attachment;
import dev.lanternfish.core.attachment.MediaType;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.zip.CRC32;
import java.util.zip.Deflater;

/**
 * A blank picture, a blank page or silence, for a probe to carry in place of a row's attachment. A
 * probe without one would be answered by a model that takes no attachments, and the rows would get
 * the blame.
 */
public final class ProbeMedia {
  private static final int PIXELS = 64;
  private static final int PNG_CHUNK_BYTES = 12;
  private static final int SAMPLES_PER_SECOND = 48_000;
  private static final int WAV_BYTES_PER_SECOND = 2 * SAMPLES_PER_SECOND;
  private static final int WAV_HEADER_BYTES = 44;

  private static final int DOT_PIXELS = 4;
  private static final List<String> HOT =
      """
      ..#.#.###.###
      ..#.#.#.#..#.
      ..###.#.#..#.
      ..#.#.#.#..#.
      ..#.#.###..#.
      """
          .lines()
          .toList();
  private static final List<String> ICE =
      """
      ..###.###.###
      ...#..#...#..
      ...#..#...###
      ...#..#...#..
      ..###.###.###
      """
          .lines()
          .toList();

  /** Of the shortest of each. Padding adds tokens only to a recording. */
  private static final Map<MediaType, MediaTokens> TOKENS =
      Maps.toMap(
          List.of(MediaType.values()),
          type -> {
            Attachment shortest = like(type, 0);
            return MediaTokens.of(shortest.type(), shortest.content());
          });

  private ProbeMedia() {}

  /** Of the same family as that type, and at least so long. */
  public static Attachment like(MediaType type, int bytes) {
    return switch (type) {
      case PNG, JPEG, GIF, WEBP ->
          new Attachment(MediaType.PNG, png(bytes, new byte[PIXELS * (1 + PIXELS)]));
      case PDF -> new Attachment(MediaType.PDF, pdf(bytes, ""));
      case WAV, MP3 -> new Attachment(MediaType.WAV, wav(seconds(bytes)));
    };
  }

  /** One of two pictures or pages that any model which gets them tells apart. */
  public static Attachment oneOfTwo(MediaType type, boolean second) {
    return type == MediaType.PDF
        ? new Attachment(MediaType.PDF, pdf(0, wordOn(type, second)))
        : new Attachment(MediaType.PNG, png(0, printed(second ? HOT : ICE)));
  }

  /** What {@link #oneOfTwo} has printed on it. */
  public static String wordOn(MediaType type, boolean second) {
    return (type == MediaType.PDF ? List.of("APPLE", "RIVER") : List.of("ICE", "HOT"))
        .get(second ? 1 : 0);
  }

  public static MediaTokens tokens(MediaType type, int bytes) {
    return requireNonNull(TOKENS.get(type)).times(type.isAudio() ? seconds(bytes) : 1);
  }

  private static int seconds(int bytes) {
    return Math.max(1, Math.ceilDiv(bytes, WAV_BYTES_PER_SECOND));
  }

  /** Black on white. Each row starts with the number of its filter. */
  private static byte[] printed(List<String> dots) {
    byte[] rows = new byte[PIXELS * (1 + PIXELS)];
    for (int y = 0; y < PIXELS; y++) {
      int line = y / DOT_PIXELS - (PIXELS / DOT_PIXELS - dots.size()) / 2;
      for (int x = 0; x < PIXELS; x++) {
        boolean ink =
            line >= 0 && line < dots.size() && dots.get(line).startsWith("#", x / DOT_PIXELS);
        rows[y * (1 + PIXELS) + 1 + x] = (byte) (ink ? 0 : 0xFF);
      }
    }
    return rows;
  }

  /** In 8-bit grey. Readers skip a chunk whose name starts in lower case. */
  private static byte[] png(int padding, byte[] rows) {
    byte[] pixels = new byte[rows.length];
    try (Deflater deflater = new Deflater()) {
      deflater.setInput(rows);
      deflater.finish();
      pixels = Arrays.copyOf(pixels, deflater.deflate(pixels));
    }
    return Bytes.concat(
        "\211PNG\r\n\032\n".getBytes(ISO_8859_1),
        chunk("IHDR", ByteBuffer.allocate(13).putInt(PIXELS).putInt(PIXELS).put((byte) 8).array()),
        chunk("paDd", new byte[padding]),
        chunk("IDAT", pixels),
        chunk("IEND", new byte[0]));
  }

  private static byte[] chunk(String name, byte[] data) {
    ByteBuffer out =
        ByteBuffer.allocate(PNG_CHUNK_BYTES + data.length)
            .putInt(data.length)
            .put(name.getBytes(ISO_8859_1))
            .put(data);
    var check = new CRC32();
    check.update(out.array(), Integer.BYTES, out.position() - Integer.BYTES);
    return out.putInt((int) check.getValue()).array();
  }

  private static byte[] pdf(int padding, String word) {
    String text = "BT /F 40 Tf 20 90 Td (" + word + ") Tj ET";
    List<String> objects =
        List.of(
            "<</Type/Catalog/Pages 2 0 R>>",
            "<</Type/Pages/Kids[3 0 R]/Count 1>>",
            "<</Type/Page/Parent 2 0 R/MediaBox[0 0 200 200]/Contents 4 0 R"
                + "/Resources<</Font<</F<</Type/Font/Subtype/Type1/BaseFont/Helvetica>>>>>>>>",
            "<</Length " + text.length() + ">>\nstream\n" + text + "\nendstream");
    StringBuilder file = new StringBuilder("%PDF-1.4\n").repeat('\n', padding);
    StringBuilder index = new StringBuilder("xref\n0 5\n0000000000 65535 f \n");
    for (int i = 0; i < objects.size(); i++) {
      index.append(String.format(Locale.ROOT, "%010d 00000 n \n", file.length()));
      file.append(i + 1).append(" 0 obj\n").append(objects.get(i)).append("\nendobj\n");
    }
    String end = "trailer\n<</Size 5/Root 1 0 R>>\nstartxref\n" + file.length() + "\n%%EOF\n";
    return file.append(index).append(end).toString().getBytes(ISO_8859_1);
  }

  /** In 16-bit PCM, on one channel. */
  private static byte[] wav(int seconds) {
    int bytes = seconds * WAV_BYTES_PER_SECOND;
    ByteBuffer out = ByteBuffer.allocate(WAV_HEADER_BYTES + bytes).order(ByteOrder.LITTLE_ENDIAN);
    out.put("RIFF".getBytes(ISO_8859_1)).putInt(out.capacity() - 8);
    out.put("WAVEfmt ".getBytes(ISO_8859_1)).putInt(16).putShort((short) 1).putShort((short) 1);
    out.putInt(SAMPLES_PER_SECOND).putInt(WAV_BYTES_PER_SECOND);
    out.putShort((short) 2).putShort((short) 16);
    return out.put("data".getBytes(ISO_8859_1)).putInt(bytes).array();
  }
}
