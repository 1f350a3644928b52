package dev.lanternfish.calls.input;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.lanternfish.core.attachment.MediaType;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.OptionalLong;

/**
 * The tokens of an attachment. Its bytes say little about them: a blank page of 2 kB can take
 * 36,000.
 *
 * @param usual what a common model counts. Replies correct it
 * @param most what none of the providers' published rules exceeds. Budgets reserve it
 */
public record MediaTokens(long usual, long most) {
  // OpenAI's counts by tile: those of most models, and those of gpt-4o-mini.
  private static final MediaTokens IMAGE = new MediaTokens(85, 2833);
  private static final MediaTokens TILE = new MediaTokens(170, 5667);
  private static final double TILE_PIXELS = 512;
  private static final double LONG_SIDE_PIXELS = 2048;
  private static final double SHORT_SIDE_PIXELS = 768;
  private static final int MOST_TILES = 8;

  /** A page is billed as its picture and its text. */
  private static final MediaTokens PAGE = new MediaTokens(1500, 50_000);

  /** The most that providers take in a request. */
  private static final int UNCOUNTED_PAGES = 100;

  private static final MediaTokens SECOND = new MediaTokens(10, 50);
  private static final int USUAL_MP3_BYTES_PER_SECOND = 8000;
  private static final int FEWEST_BYTES_PER_SECOND = 1000;
  private static final int WAV_HEADER_BYTES = 4096;

  static MediaTokens of(MediaType type, byte[] content) {
    return switch (type) {
      case PNG, JPEG, GIF, WEBP ->
          IMAGE.plus(
              TILE.times(ImageSize.of(type, content).map(MediaTokens::tiles).orElse(MOST_TILES)));
      case PDF -> {
        OptionalLong pages = PdfPages.count(content);
        yield PAGE.times(pages.orElse(1), pages.orElse(UNCOUNTED_PAGES));
      }
      case WAV -> SECOND.times(Math.ceilDiv(content.length, bytesPerSecond(content)));
      case MP3 ->
          SECOND.times(
              Math.ceilDiv(content.length, USUAL_MP3_BYTES_PER_SECOND),
              Math.ceilDiv(content.length, FEWEST_BYTES_PER_SECOND));
    };
  }

  private static int tiles(ImageSize size) {
    int longSide = Math.max(size.width(), size.height());
    int shortSide = Math.min(size.width(), size.height());
    double scale =
        Math.min(1, Math.min(LONG_SIDE_PIXELS / longSide, SHORT_SIDE_PIXELS / shortSide));
    return (int)
        (Math.ceil(longSide * scale / TILE_PIXELS) * Math.ceil(shortSide * scale / TILE_PIXELS));
  }

  private static int bytesPerSecond(byte[] wav) {
    int format =
        new String(wav, 0, Math.min(wav.length, WAV_HEADER_BYTES), ISO_8859_1).indexOf("fmt ");
    int rate =
        format < 0 || format + 20 > wav.length
            ? 0
            : ByteBuffer.wrap(wav).order(ByteOrder.LITTLE_ENDIAN).getInt(format + 16);
    return Math.max(rate, FEWEST_BYTES_PER_SECOND);
  }

  MediaTokens plus(MediaTokens other) {
    return new MediaTokens(usual + other.usual, most + other.most);
  }

  MediaTokens times(long count) {
    return times(count, count);
  }

  private MediaTokens times(long usualCount, long mostCount) {
    return new MediaTokens(usual * usualCount, most * mostCount);
  }
}
