package dev.lanternfish.tables.unpack;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.collect.AbstractIterator;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.tables.text.MalformedFile;
import dev.lanternfish.tables.text.TextOptions;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.regex.Pattern;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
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

  private final ZipEnd input;
  private final ZipInputStream archive;
  private int entries;
  private boolean hasData;
  private boolean hasHidden;

  ZipEntries(InputStream packed) {
    input = new ZipEnd(packed);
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
      throw TextOptions.unreadable(Unpacking.damage(String.valueOf(e.getMessage()), e));
    }
    if (hasHidden && !hasData) {
      throw new SqlException(
          SqlState.BAD_COPY_FILE_FORMAT, "the archive holds only hidden files and markers");
    }
    return endOfData();
  }

  private void requireWhole() throws IOException {
    input.transferTo(OutputStream.nullOutputStream());
    if (!input.counts(entries)) {
      throw new MalformedFile.Damage("the archive is damaged or cut off", null);
    }
  }
}
