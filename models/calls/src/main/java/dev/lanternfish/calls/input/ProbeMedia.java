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
import java.util.stream.Stream;
import java.util.zip.CRC32;
import java.util.zip.Deflater;

/**
 * The attachments of probes. A blank picture, a blank page or silence stands in for a row's
 * attachment: a probe without one would be answered by a model that takes no attachments, and the
 * rows would get the blame. Printed digits prove that a model sees what is attached.
 */
public final class ProbeMedia {
  private static final int PIXELS = 64;
  private static final int PNG_CHUNK_BYTES = 12;
  private static final int SAMPLES_PER_SECOND = 48_000;
  private static final int WAV_BYTES_PER_SECOND = 2 * SAMPLES_PER_SECOND;
  private static final int WAV_HEADER_BYTES = 44;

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
          new Attachment(
              MediaType.PNG, png(bytes, PIXELS, PIXELS, new byte[PIXELS * (1 + PIXELS)]));
      case PDF ->
          new Attachment(
              MediaType.PDF,
              pdf(bytes, "/MediaBox[0 0 200 200]/Resources<<>>", List.of(stream("", ""))));
      case WAV, MP3 -> new Attachment(MediaType.WAV, wav(seconds(bytes)));
    };
  }

  public static Attachment pictureOf(String digits) {
    var picture = new DigitPicture(digits);
    return new Attachment(MediaType.PNG, png(0, picture.width, DigitPicture.HEIGHT, picture.rows));
  }

  /** Like a scan, it has no text, so a gateway that passes on only a PDF's text shows nothing. */
  public static Attachment pageOf(String digits) {
    var picture = new DigitPicture(digits);
    int width = picture.width;
    int height = DigitPicture.HEIGHT;
    String image =
        stream(
            "/Type/XObject/Subtype/Image/Width "
                + width
                + "/Height "
                + height
                + "/ColorSpace/DeviceGray/BitsPerComponent 8/Filter/FlateDecode"
                + "/DecodeParms<</Predictor 15/Columns "
                + width
                + ">>",
            new String(deflated(picture.rows), ISO_8859_1));
    String drawing = stream("", "q " + width + " 0 0 " + height + " 0 0 cm /Digits Do Q");
    String page =
        "/MediaBox[0 0 " + width + " " + height + "]/Resources<</XObject<</Digits 5 0 R>>>>";
    return new Attachment(MediaType.PDF, pdf(0, page, List.of(drawing, image)));
  }

  public static MediaTokens tokens(MediaType type, int bytes) {
    return requireNonNull(TOKENS.get(type)).times(type.isAudio() ? seconds(bytes) : 1);
  }

  private static int seconds(int bytes) {
    return Math.max(1, Math.ceilDiv(bytes, WAV_BYTES_PER_SECOND));
  }

  private static byte[] deflated(byte[] rows) {
    try (Deflater deflater = new Deflater()) {
      byte[] packed = new byte[rows.length];
      deflater.setInput(rows);
      deflater.finish();
      return Arrays.copyOf(packed, deflater.deflate(packed));
    }
  }

  /** In 8-bit grey. Readers skip a chunk whose name starts in lower case. */
  private static byte[] png(int padding, int width, int height, byte[] rows) {
    return Bytes.concat(
        "\211PNG\r\n\032\n".getBytes(ISO_8859_1),
        chunk("IHDR", ByteBuffer.allocate(13).putInt(width).putInt(height).put((byte) 8).array()),
        chunk("paDd", new byte[padding]),
        chunk("IDAT", deflated(rows)),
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

  private static String stream(String entries, String content) {
    return "<<"
        + entries
        + "/Length "
        + content.length()
        + ">>\nstream\n"
        + content
        + "\nendstream";
  }

  /**
   * @param page the entries of its one page
   * @param streams the objects from number 4 on, of which the first is the page's content
   */
  private static byte[] pdf(int padding, String page, List<String> streams) {
    List<String> objects =
        Stream.concat(
                Stream.of(
                    "<</Type/Catalog/Pages 2 0 R>>",
                    "<</Type/Pages/Kids[3 0 R]/Count 1>>",
                    "<</Type/Page/Parent 2 0 R/Contents 4 0 R" + page + ">>"),
                streams.stream())
            .toList();
    int size = objects.size() + 1;
    StringBuilder file = new StringBuilder("%PDF-1.4\n").repeat('\n', padding);
    StringBuilder index = new StringBuilder("xref\n0 " + size + "\n0000000000 65535 f \n");
    for (int i = 0; i < objects.size(); i++) {
      index.append(String.format(Locale.ROOT, "%010d 00000 n \n", file.length()));
      file.append(i + 1).append(" 0 obj\n").append(objects.get(i)).append("\nendobj\n");
    }
    String end =
        "trailer\n<</Size " + size + "/Root 1 0 R>>\nstartxref\n" + file.length() + "\n%%EOF\n";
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
