package dev.lanternfish.calls.answers;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers on this node's disk, in files that only grow and are evicted whole, oldest first. Paid
 * answers go to a spool file, which is one series and is not evicted until the store has it all.
 * Copies of what the store has go to other files. Methods block.
 */
final class ValueFiles implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ValueFiles.class);
  private static final Pattern NAME = Pattern.compile("(\\d{1,9})-(\\p{XDigit}{16})(-\\d{1,18})?");
  private static final long NO_SERIES = -1;
  private static final int MOST_OPEN = 128;
  private static final int CHUNK_BYTES = 256 << 10;

  /**
   * A spool file as it stands.
   *
   * @param complete whether it has stopped growing
   */
  record Spool(int file, long namespace, long series, int size, boolean complete) {}

  /** Where appended entries begin. */
  record Start(int file, int offset, long series) {}

  private record Tail(long namespace, boolean spool) {}

  private static final class File {
    final int number;
    final long namespace;
    long series;
    int size;

    File(int number, long namespace, long series) {
      this.number = number;
      this.namespace = namespace;
      this.series = series;
    }

    boolean isSpool() {
      return series != NO_SERIES;
    }
  }

  private final Path directory;
  private final long fileBytes;
  private final NavigableMap<Integer, File> files = new TreeMap<>();
  private final Map<Tail, File> tails = new HashMap<>();
  private final SequencedMap<Integer, FileChannel> open = new LinkedHashMap<>(16, 0.75f, true);
  private long mostBytes;
  private long bytes;
  private volatile long spooledBytes;
  private int lastNumber;

  /** A file is complete once it has {@code fileBytes}. */
  ValueFiles(Path directory, long fileBytes, long mostBytes) throws IOException {
    this.directory = Files.createDirectories(directory);
    this.fileBytes = fileBytes;
    this.mostBytes = mostBytes;
    try (Stream<Path> found = Files.list(directory)) {
      for (Path path : found.toList()) {
        Matcher name = NAME.matcher(path.getFileName().toString());
        if (name.matches()) {
          long series = name.group(3) == null ? NO_SERIES : -Long.parseLong(name.group(3));
          int number = Integer.parseInt(name.group(1));
          File file = new File(number, HexFormat.fromHexDigitsToLong(name.group(2)), series);
          files.put(number, file);
          grow(file, (int) Files.size(path));
          lastNumber = Math.max(lastNumber, number);
        }
      }
    }
  }

  /** Adds to the namespace's spool, or else to its copies. */
  synchronized Start append(long namespace, boolean spool, List<Entry> entries) throws IOException {
    Tail tail = new Tail(namespace, spool);
    File file = tails.remove(tail);
    if (file == null) {
      file = new File(++lastNumber, namespace, spool ? Segment.newSeries() : NO_SERIES);
      files.put(file.number, file);
    }
    byte[] records = Entry.concat(entries);
    int offset = file.size;
    try {
      write(channel(file), offset, records);
    } catch (IOException e) {
      if (offset == 0) {
        delete(file);
      }
      throw e;
    }
    grow(file, records.length);
    if (file.size < fileBytes) {
      tails.put(tail, file);
    }
    evict();
    return new Start(file.number, offset, file.series);
  }

  /** Null if it was evicted, or is damaged. */
  synchronized @Nullable Entry read(Place place) {
    File file = files.get(place.file());
    if (file == null || place.offset() + place.length() > file.size) {
      return null;
    }
    try {
      byte[] record = read(channel(file), place.offset(), place.length());
      return Records.is(Records.Kind.ANSWER, record) ? new Entry(record) : null;
    } catch (IOException e) {
      LOG.debug("could not read an answer", e);
      return null;
    }
  }

  /** A spool file's bytes from an offset on. None once it is erased. */
  synchronized byte[] read(Spool spool, int offset) throws IOException {
    File file = files.get(spool.file());
    return file == null ? new byte[0] : read(channel(file), offset, spool.size() - offset);
  }

  /** Oldest first. */
  synchronized List<Spool> spools() {
    return files.values().stream()
        .filter(File::isSpool)
        .map(f -> new Spool(f.number, f.namespace, f.series, f.size, !tails.containsValue(f)))
        .toList();
  }

  long spooledBytes() {
    return spooledBytes;
  }

  /** The store has all of a complete spool file, which may now be evicted. */
  synchronized void release(Spool spool) throws IOException {
    if (files.get(spool.file()) instanceof File file) {
      Path before = path(file);
      file.series = NO_SERIES;
      spooledBytes -= file.size;
      Files.move(before, path(file));
      evict();
    }
  }

  /** Makes every file complete, and returns the number of the last. */
  synchronized int completeAll() {
    tails.clear();
    return lastNumber;
  }

  synchronized void complete(long namespace) {
    tails.keySet().removeIf(tail -> tail.namespace() == namespace);
  }

  synchronized List<Long> namespaces() {
    return files.values().stream().map(file -> file.namespace).distinct().toList();
  }

  synchronized void erase(long namespace) {
    deleteIf(file -> file.namespace == namespace);
  }

  /** Spool files stay. */
  synchronized void evictIf(Predicate<Integer> number) {
    deleteIf(file -> !file.isSpool() && number.test(file.number));
  }

  /** Whatever the cap, half of the disk's free space is left to others. */
  synchronized void limitTo(long cap) {
    mostBytes = Math.min(cap, (bytes + directory.toFile().getUsableSpace()) / 2);
    evict();
  }

  private void evict() {
    List<File> evicted = new ArrayList<>();
    long left = bytes;
    for (File file : files.values()) {
      if (left <= mostBytes) {
        break;
      }
      if (!file.isSpool()) {
        evicted.add(file);
        left -= file.size;
      }
    }
    evicted.forEach(this::delete);
  }

  private void deleteIf(Predicate<File> chosen) {
    files.values().stream().filter(chosen).toList().forEach(this::delete);
  }

  private void delete(File file) {
    files.remove(file.number);
    tails.values().remove(file);
    grow(file, -file.size);
    try (FileChannel _ = open.remove(file.number)) {
      Files.deleteIfExists(path(file));
    } catch (IOException e) {
      LOG.warn("could not delete {}: {}", path(file), e.getMessage());
    }
  }

  private void grow(File file, int by) {
    file.size += by;
    bytes += by;
    spooledBytes += file.isSpool() ? by : 0;
  }

  static void write(FileChannel channel, long offset, byte[] bytes) throws IOException {
    for (int at = 0; at < bytes.length; ) {
      at += channel.write(chunk(ByteBuffer.wrap(bytes), at), offset + at);
    }
  }

  /** What a file lacks reads as zeros, which fail the checksum. */
  static byte[] read(FileChannel channel, long offset, int length) throws IOException {
    ByteBuffer in = ByteBuffer.allocate(length);
    int count = 0;
    for (int at = 0; at < length && count >= 0; at += count) {
      count = channel.read(chunk(in, at), offset + at);
    }
    return in.array();
  }

  /** The JDK copies each transfer through native memory of its size, and keeps that. */
  private static ByteBuffer chunk(ByteBuffer buffer, int at) {
    return buffer.slice(at, Math.min(CHUNK_BYTES, buffer.limit() - at));
  }

  private FileChannel channel(File file) throws IOException {
    FileChannel channel = open.get(file.number);
    if (channel == null || !channel.isOpen()) {
      if (open.size() >= MOST_OPEN) {
        open.pollFirstEntry().getValue().close();
      }
      var ownerOnly =
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));
      channel = FileChannel.open(path(file), Set.of(CREATE, READ, WRITE), ownerOnly);
      open.put(file.number, channel);
    }
    return channel;
  }

  private Path path(File file) {
    return directory.resolve(
        file.number
            + "-"
            + CacheNamespace.hex(file.namespace)
            + (file.isSpool() ? "-" + file.series : ""));
  }

  @Override
  public synchronized void close() throws IOException {
    files.clear();
    while (!open.isEmpty()) {
      open.pollFirstEntry().getValue().close();
    }
  }
}
