package dev.lanternfish.runner.build;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;

/** What each source file held when it was last built, and what it holds now. */
final class Fingerprints {
  private static final String UNBUILT = "unbuilt";

  private final Path home;
  private final Map<Path, String> built = new HashMap<>();
  private final Map<Path, String> current = new HashMap<>();

  Fingerprints(Path home, Collection<Path> sources) throws IOException {
    this.home = home;
    for (Path source : sources) {
      current.put(source, UUID.nameUUIDFromBytes(Files.readAllBytes(source)).toString());
    }
    if (Files.exists(file())) {
      for (String line : Files.readAllLines(file())) {
        String[] fields = line.split(" ", 2);
        built.put(home.resolve(fields[1]), fields[0]);
      }
    }
  }

  /** The files that are new, changed or gone, and those that were marked as stale. */
  List<Path> stale() {
    return Stream.concat(built.keySet().stream(), current.keySet().stream())
        .distinct()
        .filter(source -> !built.getOrDefault(source, UNBUILT).equals(current.get(source)))
        .toList();
  }

  boolean exists(Path source) {
    return current.containsKey(source);
  }

  void markStale(Collection<Path> sources) throws IOException {
    sources.forEach(source -> built.put(source, UNBUILT));
    save();
  }

  void markBuilt(Collection<Path> sources) throws IOException {
    sources.forEach(source -> built.compute(source, (_, _) -> current.get(source)));
    save();
  }

  private void save() throws IOException {
    List<String> lines =
        built.entrySet().stream()
            .map(entry -> entry.getValue() + " " + home.relativize(entry.getKey()))
            .toList();
    Files.move(Files.write(home.resolve("target/fingerprints.new"), lines), file(), ATOMIC_MOVE);
  }

  private Path file() {
    return home.resolve("target/fingerprints");
  }
}
