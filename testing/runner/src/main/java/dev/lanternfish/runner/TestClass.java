package dev.lanternfish.runner;

import dev.lanternfish.runner.build.Modules;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.CRC32;

/** A top-level class among a module's test sources, by its qualified name. */
record TestClass(Path module, String name) {
  /** Those of every module that the checkout's pom.xml lists. */
  static List<TestClass> allIn(Path home) throws IOException {
    List<TestClass> classes = new ArrayList<>();
    for (Path module : Modules.in(home)) {
      Path sources = module.resolve("src/test/java");
      if (Files.isDirectory(sources)) {
        try (Stream<Path> files = Files.walk(sources)) {
          files
              .map(file -> sources.relativize(file).toString())
              .filter(file -> file.endsWith(".java"))
              .map(file -> file.substring(0, file.lastIndexOf('.')).replace('/', '.'))
              .sorted()
              .forEach(name -> classes.add(new TestClass(module, name)));
        }
      }
    }
    return classes;
  }

  /** The name in reports and lists, such as {@code acceptance.quota.QuotaTest}. */
  String shortName() {
    return name.replaceFirst("^dev\\.lanternfish\\.", "");
  }

  /** A checksum of its source. */
  String version() throws IOException {
    var checksum = new CRC32();
    checksum.update(
        Files.readAllBytes(module.resolve("src/test/java/" + name.replace('.', '/') + ".java")));
    return "%08x".formatted(checksum.getValue());
  }

  boolean isAcceptance() {
    return module.endsWith("acceptance");
  }
}
