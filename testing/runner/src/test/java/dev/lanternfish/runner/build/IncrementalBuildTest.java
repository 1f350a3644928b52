package dev.lanternfish.runner.build;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.runner.build.IncrementalBuild.Outcome;
import dev.lanternfish.runner.build.SourceSet.Kind;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.zip.ZipOutputStream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** After any edits, the jars hold what compiling everything gives, or both ways fail. */
class IncrementalBuildTest {
  private static final List<String> MODULES = List.of("a", "b");

  /** Each file's versions. An empty one deletes it. */
  private static final Map<String, List<String>> VERSIONS =
      new TreeMap<>(
          Map.of(
              "a/Limits",
              List.of(
                  "public class Limits { public static final int MOST = 1; }",
                  "public class Limits { public static final int MOST = 2; class Inner {} }"),
              "a/Derived",
              List.of("public class Derived { public static final int TWICE = 2 * Limits.MOST; }"),
              "a/Base",
              List.of(
                  "public class Base { public int size(long n) { return 1; } }",
                  "public class Base { public int size(long n) { return 2; } }",
                  "public class Base { public long size(int n) { return 1; } }",
                  "public class Base { }"),
              "a/Middle",
              List.of("public class Middle extends Base {}"),
              "a/Maker",
              List.of("public class Maker { public static Middle make() { return null; } }"),
              "b/Thread",
              List.of("", "class Thread {}"),
              "b/User",
              List.of(
                  """
                  class User {
                    Thread shadowed;
                    long inherited = a.Maker.make().size(1);
                    int label(int n) { return switch (n) { case a.Derived.TWICE -> 1; default -> 0; }; }
                  }""")));

  @TempDir Path home;
  private final ByteArrayOutputStream output = new ByteArrayOutputStream();

  @BeforeEach
  void buildTheFirstVersions() throws IOException {
    Files.createDirectory(home.resolve("target"));
    Files.writeString(home.resolve("pom.xml"), "<module>a</module>\n<module>b</module>");
    for (String module : MODULES) {
      Path target = Files.createDirectories(home.resolve(module).resolve("target"));
      Files.createFile(target.resolveSibling("pom.xml"));
      Files.writeString(target.resolve("test-classpath"), jar("a").toString());
      new ZipOutputStream(Files.newOutputStream(jar(module))).close();
    }
    new IncrementalBuild(home, System.out).adopt(FileTime.fromMillis(Long.MAX_VALUE));
    for (String file : VERSIONS.keySet()) {
      write(file, 0);
    }
    assertThat(build()).isEqualTo(Outcome.BUILT);
  }

  @Test
  void randomEditsGiveTheClassesOfACleanBuild(@TempDir Path scratch) throws IOException {
    Random random = new Random(1);
    List<String> files =
        VERSIONS.keySet().stream().filter(f -> VERSIONS.get(f).size() > 1).toList();
    for (int step = 0; step < 40; step++) {
      String file = files.get(random.nextInt(files.size()));
      write(file, random.nextInt(VERSIONS.get(file).size()));
      Path clean = scratch.resolve("step" + step);

      boolean compiles = compileEverything(clean);

      assertThat(build()).as("step %d", step).isEqualTo(compiles ? Outcome.BUILT : Outcome.FAILED);
      if (compiles) {
        assertThat(classesInJars()).as("step %d", step).isEqualTo(contents(clean));
      }
    }
  }

  @Test
  void aNewBodyCompilesOneFile() throws IOException {
    write("a/Base", 1);

    assertThat(build()).isEqualTo(Outcome.BUILT);
    assertThat(output.toString(UTF_8)).isEqualTo("Compiling 1 in a/src/main/java\n");
  }

  @Test
  void aChangedPomNeedsMaven() throws IOException {
    Files.writeString(home.resolve("b/pom.xml"), "<project/>");

    assertThat(build()).isEqualTo(Outcome.NEEDS_MAVEN);
  }

  private Outcome build() throws IOException {
    output.reset();
    return new IncrementalBuild(home, new PrintStream(output, true, UTF_8))
        .run(EnumSet.allOf(Kind.class));
  }

  private boolean compileEverything(Path into) {
    List<String> arguments = new ArrayList<>(List.of("-g", "-parameters", "-d", into.toString()));
    VERSIONS.keySet().stream()
        .map(this::source)
        .filter(Files::exists)
        .forEach(source -> arguments.add(source.toString()));
    OutputStream errors = OutputStream.nullOutputStream();
    return ToolProvider.getSystemJavaCompiler()
            .run(null, null, errors, arguments.toArray(String[]::new))
        == 0;
  }

  private void write(String file, int version) throws IOException {
    String text = VERSIONS.get(file).get(version);
    Files.createDirectories(source(file).getParent());
    Files.deleteIfExists(source(file));
    if (!text.isEmpty()) {
      Files.writeString(source(file), "package " + file.charAt(0) + ";\n" + text);
    }
  }

  private Path source(String file) {
    return home.resolve(file.charAt(0) + "/src/main/java/" + file + ".java");
  }

  private Path jar(String module) {
    return home.resolve(module + "/target/" + module + ".jar");
  }

  private Map<String, String> classesInJars() throws IOException {
    Map<String, String> classes = new TreeMap<>();
    for (String module : MODULES) {
      try (FileSystem zip = FileSystems.newFileSystem(jar(module))) {
        classes.putAll(contents(zip.getPath("/")));
      }
    }
    return classes;
  }

  private static Map<String, String> contents(Path root) throws IOException {
    Map<String, String> files = new TreeMap<>();
    for (Path file : SourceSet.filesIn(root, Integer.MAX_VALUE)) {
      files.put(root.relativize(file).toString(), Files.readString(file, ISO_8859_1));
    }
    return files;
  }
}
