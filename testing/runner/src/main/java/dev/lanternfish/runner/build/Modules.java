package dev.lanternfish.runner.build;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;

/** What Maven knows of a checkout's modules. */
public final class Modules {
  private static final Pattern MODULE = Pattern.compile("<module>(.+)</module>");

  private Modules() {}

  /** Their folders, each after those that it depends on. */
  public static List<Path> in(Path home) throws IOException {
    return MODULE
        .matcher(Files.readString(home.resolve("pom.xml")))
        .results()
        .map(listed -> home.resolve(listed.group(1)))
        .toList();
  }

  /** The jars that the module's tests need, as the build has listed them. */
  public static List<String> dependencies(Path module) throws IOException {
    String listed = Files.readString(module.resolve("target/test-classpath"));
    return List.of(listed.strip().split(File.pathSeparator));
  }
}
