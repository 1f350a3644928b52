package dev.lanternfish.runner.build;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** A module's main source or its tests, and what Maven has made of them. */
record SourceSet(Path module, Kind kind) {
  enum Kind {
    MAIN,
    TEST
  }

  Path javaFolder() {
    return module.resolve(kind == Kind.MAIN ? "src/main/java" : "src/test/java");
  }

  Path resourceFolder() {
    return javaFolder().resolveSibling("resources");
  }

  Path output() {
    return module.resolve(kind == Kind.MAIN ? "target/classes" : "target/test-classes");
  }

  boolean holds(Path source) {
    return source.startsWith(javaFolder()) || source.startsWith(resourceFolder());
  }

  /** The source file that a class of this set was compiled from. */
  Path sourceOf(CompiledClass compiled) {
    return javaFolder().resolve(compiled.source());
  }

  List<CompiledClass> classes() throws IOException {
    return classesIn(output(), Integer.MAX_VALUE);
  }

  /** The classes that were last compiled from these files. */
  List<CompiledClass> classesOf(Collection<Path> sources) throws IOException {
    List<CompiledClass> classes = new ArrayList<>();
    for (Path folder : sources.stream().map(Path::getParent).distinct().toList()) {
      classes.addAll(classesIn(output().resolve(javaFolder().relativize(folder)), 1));
    }
    classes.removeIf(compiled -> !sources.contains(sourceOf(compiled)));
    return classes;
  }

  /**
   * Deletes some files of the output and writes others, there and in the set's jar.
   *
   * @param libraries folders that may hold a copy of the jar
   */
  void update(Collection<String> deleted, Map<String, byte[]> written, List<Path> libraries)
      throws IOException {
    apply(output(), deleted, written);
    for (Path jar : filesIn(module.resolve("target"), 1)) {
      String name = jar.toFile().getName();
      if (name.endsWith(".jar") && name.endsWith("-tests.jar") == (kind == Kind.TEST)) {
        // A running node keeps the jar that it has opened.
        Path draft = Files.copy(jar, jar.resolveSibling(name + ".new"), REPLACE_EXISTING);
        try (FileSystem zip = FileSystems.newFileSystem(draft)) {
          apply(zip.getPath("/"), deleted, written);
        }
        for (Path library : libraries) {
          if (Files.deleteIfExists(library.resolve(name))) {
            Files.copy(draft, library.resolve(name));
          }
        }
        Files.move(draft, jar, ATOMIC_MOVE);
      }
    }
  }

  static List<CompiledClass> classesIn(Path folder, int depth) throws IOException {
    List<CompiledClass> classes = new ArrayList<>();
    for (Path file : filesIn(folder, depth)) {
      if (file.toString().endsWith(".class")) {
        classes.add(new CompiledClass(Files.readAllBytes(file)));
      }
    }
    return classes;
  }

  static List<Path> filesIn(Path folder, int depth) throws IOException {
    if (!Files.isDirectory(folder)) {
      return List.of();
    }
    try (Stream<Path> files = Files.find(folder, depth, (_, file) -> file.isRegularFile())) {
      return files.toList();
    }
  }

  private static void apply(Path root, Collection<String> deleted, Map<String, byte[]> written)
      throws IOException {
    for (String name : deleted) {
      Files.deleteIfExists(root.resolve(name));
    }
    for (var file : written.entrySet()) {
      Files.createDirectories(root.resolve(file.getKey()).getParent());
      Files.write(root.resolve(file.getKey()), file.getValue());
    }
  }
}
