package dev.lanternfish.calls.input;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.List;
import java.util.OptionalLong;
import java.util.regex.Pattern;
import java.util.zip.DataFormatException;
import java.util.zip.Inflater;

/**
 * Counts a PDF's page objects in bounded time and memory, whatever the file holds. See
 * journal/attachments.md.
 */
final class PdfPages {
  private static final Pattern PAGE = Pattern.compile("/Type\\s{0,8}/Page\\b");
  private static final int MOST_INFLATED_BYTES = 16 << 20;
  private static final int MOST_STREAM_BYTES = 1 << 20;

  private PdfPages() {}

  /** Empty if they cannot be counted, as in an encrypted file. */
  static OptionalLong count(byte[] content) {
    String file = new String(content, ISO_8859_1);
    long pages = PAGE.matcher(file).results().count();
    int at = nextObjectStream(file, 0);
    byte[] objects = new byte[at < 0 ? 0 : MOST_STREAM_BYTES];
    try (Inflater inflater = new Inflater()) {
      for (long inflated = 0;
          at >= 0;
          at = nextObjectStream(file, at + (int) inflater.getBytesRead())) {
        inflater.reset();
        inflater.setInput(content, at, content.length - at);
        int length = inflater.inflate(objects);
        inflated += length;
        if (!inflater.finished() || inflated > MOST_INFLATED_BYTES) {
          return OptionalLong.empty();
        }
        pages += PAGE.matcher(new String(objects, 0, length, ISO_8859_1)).results().count();
      }
    } catch (DataFormatException _) {
      return OptionalLong.empty();
    }
    return pages == 0 ? OptionalLong.empty() : OptionalLong.of(pages);
  }

  /** Where the data of the next stream of compressed objects starts, or -1. */
  private static int nextObjectStream(String file, int from) {
    int at = from;
    for (String word : List.of("/ObjStm", "stream", "\n")) {
      at = file.indexOf(word, at);
      if (at < 0) {
        return -1;
      }
    }
    return at + 1;
  }
}
