package dev.lanternfish.tables.unpack;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.collect.AbstractIterator;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.tables.text.TextOptions;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.regex.Pattern;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.apache.commons.io.input.TeeInputStream;
import org.jspecify.annotations.Nullable;

/**
 * The files of a zip archive, as it streams by. ZipInputStream takes any damage between two entries
 * for the end, so they are counted against the archive's last record.
 */
final class ZipEntries extends AbstractIterator<Unpacking.Part> {
  /** Hidden files, and what macOS, Spark, Hadoop and exporters put beside the data. */
  private static final Pattern NOT_DATA =
      Pattern.compile(
          "(?:^|[/\\\\])(?:\\.[^./\\\\]|(?:__MACOSX|_temporary|_SUCCESS|_(?:spark_|common_)?metadata|_(?:started|committed)_\\w+"
              + "|_(?i:readme|manifest|metadata|schema|license)(?:\\.\\w+)?)(?:$|[/\\\\]))");

  private static final String LAST_RECORD = "PK\5\6";
  private static final int LAST_RECORD_BYTES = 22;
  private static final int COUNT_OFFSET = 10;

  /** The count has 16 bits, and all are set in an archive of the 64-bit form. */
  private static final int MOST = 0xFFFF;

  private final Tail tail = new Tail();
  private final InputStream input;
  private final ZipInputStream archive;
  private int entries;
  private boolean hasData;
  private boolean hasHidden;

  ZipEntries(InputStream packed) {
    input = new TeeInputStream(packed, tail);
    archive = new ZipInputStream(input, ISO_8859_1);
  }

  @Override
  protected Unpacking.@Nullable Part computeNext() {
    try {
      for (ZipEntry entry = archive.getNextEntry(); entry != null; entry = archive.getNextEntry()) {
        entries++;
        if (NOT_DATA.matcher(entry.getName()).find()) {
          hasHidden = true;
        } else if (!entry.isDirectory()) {
          hasData = true;
          return new Unpacking.Part(entry.getName(), Unpacking.reportingDamage(archive));
        }
      }
      requireWhole();
    } catch (IOException e) {
      throw TextOptions.unreadable(e);
    }
    if (hasHidden && !hasData) {
      throw new SqlException(
          SqlState.BAD_COPY_FILE_FORMAT, "the archive holds only hidden files and markers");
    }
    return endOfData();
  }

  private void requireWhole() throws IOException {
    input.transferTo(OutputStream.nullOutputStream());
    String end = tail.bytes.toString();
    int last = end.lastIndexOf(LAST_RECORD, end.length() - LAST_RECORD_BYTES);
    int count =
        last < 0
            ? -1
            : end.charAt(last + COUNT_OFFSET) | end.charAt(last + COUNT_OFFSET + 1) << Byte.SIZE;
    if (count != (entries & MOST) && count != MOST) {
      throw new IOException("the archive is damaged or cut off");
    }
  }

  /** Keeps enough of the last bytes for the last record and its comment. */
  private static final class Tail extends OutputStream {
    private static final int KEPT = LAST_RECORD_BYTES + MOST;

    final StringBuilder bytes = new StringBuilder();

    @Override
    public void write(int oneByte) {
      write(new byte[] {(byte) oneByte}, 0, 1);
    }

    @Override
    public void write(byte[] more, int offset, int length) {
      bytes.append(new String(more, offset, length, ISO_8859_1));
      if (bytes.length() > 2 * KEPT) {
        bytes.delete(0, bytes.length() - KEPT);
      }
    }
  }
}
