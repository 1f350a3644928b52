package dev.lanternfish.runner.build;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toMap;

import dev.lanternfish.runner.build.SourceSet.Kind;
import java.io.File;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import javax.tools.Diagnostic;
import javax.tools.DiagnosticCollector;
import javax.tools.JavaCompiler;
import javax.tools.JavaFileObject;
import javax.tools.StandardJavaFileManager;
import javax.tools.ToolProvider;

/**
 * Compiles the files that have changed since the last build. Where that changes a class's API, the
 * files that use the class are stale in their turn. They are marked before the class is replaced,
 * so a build that fails or is killed leaves the next one all that it must do.
 */
final class IncrementalBuild {
  /** The ordinal is the exit status, which the launcher reads. */
  enum Outcome {
    BUILT,
    FAILED,
    NEEDS_MAVEN
  }

  private final Path home;
  private final List<SourceSet> sets = new ArrayList<>();
  private final List<Path> libraries = new ArrayList<>();
  private final Fingerprints fingerprints;
  private final PrintStream out;

  IncrementalBuild(Path home, PrintStream out) throws IOException {
    this.home = home;
    this.out = out;
    List<Path> sources = new ArrayList<>(List.of(home.resolve("pom.xml")));
    for (Path module : Modules.in(home)) {
      libraries.add(module.resolve("target/lib"));
      sources.add(module.resolve("pom.xml"));
      for (Kind kind : Kind.values()) {
        SourceSet set = new SourceSet(module, kind);
        sets.add(set);
        sources.addAll(SourceSet.filesIn(set.javaFolder(), Integer.MAX_VALUE));
        sources.addAll(SourceSet.filesIn(set.resourceFolder(), Integer.MAX_VALUE));
      }
    }
    fingerprints = new Fingerprints(home, sources);
  }

  /** Takes the checkout, and then {@code main}, {@code all}, or {@code adopt} and a file. */
  static void main(String[] arguments) throws IOException {
    var build = new IncrementalBuild(Path.of(arguments[0]), System.err);
    switch (arguments[1]) {
      case "adopt" -> build.adopt(Files.getLastModifiedTime(Path.of(arguments[2])));
      case "main" -> System.exit(build.run(EnumSet.of(Kind.MAIN)).ordinal());
      default -> System.exit(build.run(EnumSet.allOf(Kind.class)).ordinal());
    }
  }

  /** Records that Maven has built every file that was last changed before it began. */
  void adopt(FileTime began) throws IOException {
    List<Path> sources = fingerprints.stale();
    fingerprints.markStale(sources);
    fingerprints.markBuilt(
        sources.stream().filter(file -> file.toFile().lastModified() < began.toMillis()).toList());
  }

  Outcome run(Set<Kind> kinds) throws IOException {
    if (fingerprints.stale().stream()
        .anyMatch(file -> sets.stream().noneMatch(s -> s.holds(file)))) {
      return Outcome.NEEDS_MAVEN;
    }
    for (SourceSet set : sets) {
      while (kinds.contains(set.kind()) && !staleIn(set).isEmpty()) {
        if (!build(set, staleIn(set))) {
          return Outcome.FAILED;
        }
      }
    }
    return Outcome.BUILT;
  }

  private List<Path> staleIn(SourceSet set) {
    return fingerprints.stale().stream().filter(set::holds).toList();
  }

  private boolean build(SourceSet set, List<Path> stale) throws IOException {
    List<String> deleted = new ArrayList<>();
    Map<String, byte[]> written = new HashMap<>();
    Set<Path> sources = new HashSet<>();
    for (Path file : stale) {
      if (file.startsWith(set.resourceFolder())) {
        String name = set.resourceFolder().relativize(file).toString();
        deleted.add(name);
        if (fingerprints.exists(file)) {
          written.put(name, Files.readAllBytes(file));
        }
      } else if (file.toString().endsWith(".java")) {
        sources.add(file);
      }
    }
    Path draft = Files.createDirectories(home.resolve("target/draft-classes"));
    for (Path left : SourceSet.filesIn(draft, Integer.MAX_VALUE)) {
      Files.delete(left);
    }
    if (!compile(set, sources.stream().filter(fingerprints::exists).toList(), draft)) {
      return false;
    }
    List<CompiledClass> before = set.classesOf(sources);
    List<CompiledClass> after = SourceSet.classesIn(draft, Integer.MAX_VALUE);
    before.forEach(compiled -> deleted.add(compiled.file()));
    after.forEach(compiled -> written.put(compiled.file(), compiled.bytes()));

    Set<Path> users = usersOf(changedApis(before, after), set);
    fingerprints.markStale(users);
    set.update(deleted, written, libraries);
    // A file may have been compiled against a class that has only now been deleted.
    boolean lostClass = !written.keySet().containsAll(deleted);
    fingerprints.markBuilt(
        stale.stream().filter(file -> !(lostClass && users.contains(file))).toList());
    return true;
  }

  private boolean compile(SourceSet set, List<Path> sources, Path into) throws IOException {
    if (sources.isEmpty()) {
      return true;
    }
    out.printf("Compiling %d in %s%n", sources.size(), home.relativize(set.javaFolder()));
    List<String> classPath = new ArrayList<>(List.of(set.output().toString()));
    classPath.add(new SourceSet(set.module(), Kind.MAIN).output().toString());
    classPath.addAll(Modules.dependencies(set.module()));
    List<String> options =
        new ArrayList<>(
            List.of("-g", "-parameters", "-proc:none", "--add-modules=jdk.incubator.vector"));
    options.addAll(
        List.of("-d", into.toString(), "-cp", String.join(File.pathSeparator, classPath)));
    JavaCompiler javac = ToolProvider.getSystemJavaCompiler();
    var diagnostics = new DiagnosticCollector<JavaFileObject>();
    try (StandardJavaFileManager files = javac.getStandardFileManager(null, null, UTF_8)) {
      var units = files.getJavaFileObjectsFromPaths(sources);
      boolean compiled = javac.getTask(null, files, diagnostics, options, null, units).call();
      diagnostics.getDiagnostics().stream()
          .filter(diagnostic -> diagnostic.getKind() == Diagnostic.Kind.ERROR)
          .forEach(out::println);
      return compiled;
    }
  }

  /** The classes that are new or gone, or that look different from other files. */
  private static Set<String> changedApis(List<CompiledClass> before, List<CompiledClass> after) {
    Map<String, String> old = apis(before);
    Map<String, String> now = apis(after);
    Set<String> changed = new HashSet<>(old.keySet());
    changed.addAll(now.keySet());
    changed.removeIf(name -> old.getOrDefault(name, "").equals(now.get(name)));
    return changed;
  }

  private static Map<String, String> apis(List<CompiledClass> classes) {
    return classes.stream()
        .filter(compiled -> !compiled.isLocal())
        .collect(toMap(CompiledClass::name, CompiledClass::api));
  }

  /**
   * The files that use one of these classes or a subclass. Some uses show only in a class file,
   * such as an inferred type. Others show only in the source, such as an import.
   */
  private Set<Path> usersOf(Set<String> classes, SourceSet origin) throws IOException {
    Set<Path> users = new HashSet<>();
    if (classes.isEmpty()) {
      return users;
    }
    Set<String> changed = new HashSet<>(classes);
    for (SourceSet set : sets.subList(sets.indexOf(origin), sets.size())) {
      List<CompiledClass> compiled = set.classes();
      List<String> subclasses;
      do {
        subclasses =
            compiled.stream().filter(c -> c.extendsAny(changed)).map(CompiledClass::name).toList();
      } while (changed.addAll(subclasses));
      compiled.stream()
          .filter(c -> c.refersToAny(changed))
          .forEach(c -> users.add(set.sourceOf(c)));
      for (Path source : SourceSet.filesIn(set.javaFolder(), Integer.MAX_VALUE)) {
        String text = Files.readString(source);
        if (classes.stream().anyMatch(name -> mentions(text, name))) {
          users.add(source);
        }
      }
    }
    users.removeIf(source -> !fingerprints.exists(source));
    return users;
  }

  /** Whether the source has the class's package, and its name with those of its outer classes. */
  private static boolean mentions(String source, String name) {
    int slash = name.lastIndexOf('/');
    if (!source.contains(name.substring(0, Math.max(slash, 0)).replace('/', '.'))) {
      return false;
    }
    return Pattern.compile("\\$")
        .splitAsStream(name.substring(slash + 1))
        .allMatch(source::contains);
  }
}
