package dev.lanternfish.tables.workbook;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.collect.Streams;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.tables.text.Loss;
import dev.lanternfish.tables.text.TextOptions;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.zip.CRC32;
import javax.xml.stream.XMLStreamException;
import org.apache.commons.compress.archivers.zip.ZipArchiveEntry;
import org.apache.commons.compress.archivers.zip.ZipFile;
import org.apache.commons.io.FilenameUtils;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.input.ChecksumInputStream;
import org.jspecify.annotations.Nullable;

/** An .xlsx file. Its parts come in any order, so it is copied to a temporary file first. */
final class Workbook implements AutoCloseable {
  private static final long MAX_BYTES = 2L << 30;

  /** What each item of a list counts for, beyond its text. */
  private static final int ITEM_CHARACTERS = 64;

  record Sheet(String name, boolean visible, String part) {}

  private record Link(String id, String type, String part) {}

  private final FileChannel file;
  private final Loss loss;
  private final SharedStrings strings = new SharedStrings();
  private final List<Sheet> sheets = new ArrayList<>();
  private final List<NumberFormat> styles = new ArrayList<>();
  private @Nullable ZipFile parts;
  private boolean from1904;
  private boolean needsCalculating;
  private long heldCharacters;

  Workbook(Loss loss) throws IOException {
    this.loss = loss;
    file = FileChannel.open(Files.createTempFile("workbook", null), READ, WRITE, DELETE_ON_CLOSE);
  }

  void load(InputStream input) throws IOException, XMLStreamException {
    try {
      requireSmall(IOUtils.copyLarge(input, Channels.newOutputStream(file), 0, MAX_BYTES + 1));
    } catch (IOException e) {
      throw TextOptions.unreadable(e);
    }
    parts = ZipFile.builder().setSeekableByteChannel(file).get();
    String main = part(links(""), "officeDocument").orElseThrow();
    List<Link> links = links(main);
    readSheets(main, links);
    if (part(links, "styles").orElse(null) instanceof String part) {
      readStyles(part);
    }
    if (part(links, "sharedStrings").orElse(null) instanceof String part) {
      try (Xml xml = open(part)) {
        strings.load(xml);
      }
    }
  }

  static void requireSmall(long bytes) {
    if (bytes > MAX_BYTES) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED, "a workbook, and its texts, may each have at most 2 GB");
    }
  }

  List<Sheet> sheets() {
    return sheets;
  }

  String sharedString(String number) {
    return strings.get(Integer.parseInt(number.strip()));
  }

  NumberFormat format(int style) {
    return style < styles.size() ? styles.get(style) : NumberFormat.GENERAL;
  }

  boolean countsFrom1904() {
    return from1904;
  }

  /** Whether its writer has left the formulas for a spreadsheet to calculate. */
  boolean needsCalculating() {
    return needsCalculating;
  }

  /** Damage shows only once the part has been read to its end. */
  Xml open(String part) throws IOException, XMLStreamException {
    ZipFile zip = Objects.requireNonNull(parts);
    ZipArchiveEntry entry =
        Streams.stream(zip.getEntries().asIterator())
            .filter(found -> found.getName().equalsIgnoreCase(part))
            .findFirst()
            .orElseThrow();
    return new Xml(
        ChecksumInputStream.builder()
            .setInputStream(zip.getInputStream(entry))
            .setChecksum(new CRC32())
            .setExpectedChecksumValue(entry.getCrc())
            .get(),
        loss);
  }

  /** The parts that one refers to, or that the package does, given no name. */
  private List<Link> links(String part) throws IOException, XMLStreamException {
    String folder = part.substring(0, part.lastIndexOf('/') + 1);
    List<Link> links = new ArrayList<>();
    try (Xml xml = open(folder + "_rels/" + part.substring(folder.length()) + ".rels")) {
      while (xml.next()) {
        if (xml.is("Relationship")) {
          String target = held(xml.attribute("Target", ""));
          String name =
              FilenameUtils.normalize(
                  target.startsWith("/") ? target.substring(1) : folder + target, true);
          links.add(
              new Link(
                  held(xml.attribute("Id", "")),
                  held(xml.attribute("Type", "")),
                  String.valueOf(name)));
        }
      }
    }
    return links;
  }

  private static Optional<String> part(List<Link> links, String type) {
    return links.stream()
        .filter(link -> link.type.endsWith("/" + type))
        .map(Link::part)
        .findFirst();
  }

  private void readSheets(String main, List<Link> links) throws IOException, XMLStreamException {
    Map<String, String> byId = new HashMap<>();
    links.forEach(link -> byId.put(link.id, link.part));
    try (Xml xml = open(main)) {
      while (xml.next()) {
        if (xml.is("workbookPr")) {
          from1904 |= xml.attribute("date1904", "").matches("1|true");
        } else if (xml.is("calcPr")) {
          needsCalculating = xml.attribute("fullCalcOnLoad", "").matches("1|true");
        } else if (xml.is("sheet") && byId.get(xml.attribute("id", "")) instanceof String part) {
          sheets.add(
              new Sheet(
                  held(xml.attribute("name", "")),
                  xml.attribute("state", "visible").equals("visible"),
                  part));
        }
      }
    }
  }

  private void readStyles(String part) throws IOException, XMLStreamException {
    Map<Integer, NumberFormat> custom = new HashMap<>();
    try (Xml xml = open(part)) {
      while (xml.next()) {
        if (xml.is("numFmt") && styles.isEmpty()) {
          custom.put(formatId(xml), NumberFormat.of(held(xml.attribute("formatCode", ""))));
        } else if (xml.is("cellXfs")) {
          while (xml.nextIn("cellXfs")) {
            if (xml.is("xf")) {
              styles.add(custom.computeIfAbsent(formatId(xml), NumberFormat::builtIn));
            }
          }
        }
      }
    }
  }

  private int formatId(Xml xml) {
    return Integer.parseInt(held(xml.attribute("numFmtId", "0")));
  }

  private String held(String text) {
    heldCharacters += ITEM_CHARACTERS + text.length();
    Xml.requireShort(heldCharacters);
    return text;
  }

  @Override
  public void close() {
    IOUtils.closeQuietly(parts, file);
    strings.close();
  }
}
