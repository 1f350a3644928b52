package dev.lanternfish.tables.copy;

import dev.lanternfish.core.type.Column;
import dev.lanternfish.expr.format.TextFormat;
import dev.lanternfish.tables.text.EscapedLines;
import io.airlift.slice.DynamicSliceOutput;
import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import io.trino.spi.Page;
import io.trino.spi.block.Block;
import java.time.ZoneId;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The text and csv lines of COPY TO, as PostgreSQL writes them. */
public final class CopyWriter implements LineFormat {
  private static final Slice MARK = Slices.utf8Slice("\uFEFF");
  private static final Slice END_OF_DATA = Slices.utf8Slice(CopyCsv.END_OF_DATA);

  private final CopyFormat format;
  private final List<Column> columns;
  private final ZoneId zone;
  private final char delimiter;
  private final char quote;
  private final Slice nullText;
  private final Set<Integer> alwaysQuoted;

  /** The bytes that make a csv field need quotes, or that need a backslash in the text format. */
  private final boolean[] special = new boolean[256];

  private final DynamicSliceOutput out = new DynamicSliceOutput(1024);

  CopyWriter(CopyFormat format, List<Column> columns, ZoneId zone) {
    this.format = format;
    this.columns = columns;
    this.zone = zone;
    delimiter = format.delimiter();
    quote = format.quote();
    nullText = Slices.utf8Slice(format.nullText());
    alwaysQuoted = format.listed("force_quote", columns);
    (delimiter + (format.isCsv() ? quote + "\r\n" : "\\" + EscapedLines.CONTROLS))
        .chars()
        .forEach(c -> special[c] = true);
  }

  @Override
  public Optional<byte[]> header() {
    return format.hasHeader()
        ? Optional.of(line(column -> Slices.utf8Slice(columns.get(column).name()), Set.of()))
        : Optional.empty();
  }

  @Override
  public byte[] line(Page page, int position) {
    return line(
        column -> {
          Block block = page.getBlock(column);
          return block.isNull(position)
              ? null
              : TextFormat.format(columns.get(column).type(), block, position, zone);
        },
        alwaysQuoted);
  }

  private byte[] line(IntFunction<@Nullable Slice> fields, Set<Integer> quoted) {
    out.reset();
    for (int column = 0; column < columns.size(); column++) {
      if (column > 0) {
        out.writeByte(delimiter);
      }
      Slice text = fields.apply(column);
      if (text == null) {
        out.writeBytes(nullText);
      } else if (!format.isCsv()) {
        writeEscaped(text);
      } else if (quoted.contains(column) || needsQuotes(text)) {
        writeQuoted(text);
      } else {
        out.writeBytes(text);
      }
    }
    out.writeByte('\n');
    return out.slice().getBytes();
  }

  private boolean needsQuotes(Slice text) {
    return nextSpecial(text, 0) < text.length()
        || text.equals(nullText)
        // At the start of a file it would be taken for a byte-order mark.
        || (text.length() >= MARK.length() && text.equals(0, MARK.length(), MARK, 0, MARK.length()))
        || (columns.size() == 1 && text.equals(END_OF_DATA));
  }

  private void writeQuoted(Slice text) {
    out.writeByte(quote);
    writeMarking(
        text,
        special -> {
          if (special == quote) {
            out.writeByte(quote);
          }
          out.writeByte(special);
        });
    out.writeByte(quote);
  }

  private void writeEscaped(Slice text) {
    writeMarking(
        text,
        special -> {
          int control = EscapedLines.CONTROLS.indexOf(special);
          out.writeByte('\\');
          out.writeByte(control < 0 ? special : EscapedLines.LETTERS.charAt(control));
        });
  }

  private void writeMarking(Slice text, IntConsumer writeSpecial) {
    for (int start = 0; start < text.length(); ) {
      int end = nextSpecial(text, start);
      out.writeBytes(text, start, end - start);
      if (end < text.length()) {
        writeSpecial.accept(text.getByte(end));
      }
      start = end + 1;
    }
  }

  private int nextSpecial(Slice text, int from) {
    byte[] bytes = text.byteArray();
    int offset = text.byteArrayOffset();
    int position = from;
    while (position < text.length() && !special[bytes[offset + position] & 0xff]) {
      position++;
    }
    return position;
  }
}
