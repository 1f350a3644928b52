package dev.lanternfish.server;

import dev.lanternfish.core.SqlException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A value that is made from some files' texts, and again when they change. A change counts once two
 * polls in a row have seen it, so a file that is being written is not taken. While the files are of
 * no use, the last good value stays.
 */
final class Reloaded<T> implements Supplier<T> {
  private static final Logger LOG = LoggerFactory.getLogger(Reloaded.class);
  private static final int MAX_FILE_BYTES = 1 << 20;

  private final List<Path> files;
  private final Function<List<String>, T> parser;
  private volatile T value;
  private volatile boolean failing;
  private List<String> taken;
  private List<String> lastSeen;

  /** Throws if the files are of no use now. */
  Reloaded(List<Path> files, Function<List<String>, T> parser) throws IOException {
    this.files = files;
    this.parser = parser;
    taken = read();
    lastSeen = taken;
    value = parser.apply(taken);
  }

  @Override
  public T get() {
    return value;
  }

  /** Whether the files hold something that a restart would refuse. */
  boolean isFailing() {
    return failing;
  }

  /** Says whether the value has changed. */
  boolean poll() {
    try {
      List<String> before = lastSeen;
      lastSeen = read();
      if (!lastSeen.equals(before)) {
        return false;
      }
      boolean changed = !lastSeen.equals(taken);
      if (changed) {
        value = parser.apply(lastSeen);
        taken = lastSeen;
        LOG.info("Took up the change to {}", files);
      }
      failing = false;
      return changed;
    } catch (IOException | SqlException | IllegalArgumentException e) {
      if (!failing) {
        LOG.warn(
            "Keeping what {} held before: {}",
            files,
            e instanceof IOException ? e.toString() : e.getMessage());
      }
      failing = true;
      return false;
    }
  }

  private List<String> read() throws IOException {
    List<String> texts = new ArrayList<>();
    for (Path file : files) {
      if (Files.isDirectory(file)) {
        throw new IOException(file + " is a directory");
      }
      try (InputStream in = Files.newInputStream(file)) {
        texts.add(
            new String(in.readNBytes(MAX_FILE_BYTES), StandardCharsets.UTF_8)
                .replace("\uFEFF", ""));
      }
    }
    return texts;
  }
}
