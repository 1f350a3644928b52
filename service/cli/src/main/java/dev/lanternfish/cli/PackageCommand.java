package dev.lanternfish.cli;

import static com.google.common.base.Preconditions.checkState;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.apache.commons.compress.archivers.tar.TarArchiveEntry;
import org.apache.commons.compress.archivers.tar.TarArchiveOutputStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "package", description = "In a checkout: write lanternfish-VERSION.tar.gz.")
final class PackageCommand implements Callable<Integer> {
  @Option(names = "--out", description = "The directory to write it to.")
  Path out = Path.of("target");

  @Override
  public Integer call() throws IOException {
    String checkout = System.getProperty("lanternfish.home");
    checkState(checkout != null, "a release is packaged from a checkout");
    Path home = Path.of(checkout);
    Path folder = Path.of("lanternfish-" + Main.version());
    Path tarball = Files.createDirectories(out).resolve(folder + ".tar.gz");
    try (var tar =
        new TarArchiveOutputStream(new GZIPOutputStream(Files.newOutputStream(tarball), 1 << 16))) {
      tar.setLongFileMode(TarArchiveOutputStream.LONGFILE_POSIX);
      add(tar, home.resolve("lanternfish"), folder.resolve("bin/lanternfish"));
      add(tar, home.resolve("service/cli/target/lib"), folder.resolve("lib"));
      for (String pages :
          List.of("README.md", "CHANGELOG.md", "deploy", "docs", "journal", "releases")) {
        add(tar, home.resolve(pages), folder.resolve(pages));
      }
    }
    System.out.println(tarball);
    return 0;
  }

  private static void add(TarArchiveOutputStream tar, Path source, Path name) throws IOException {
    try (Stream<Path> tree = Files.walk(source)) {
      for (Path file : tree.filter(Files::isRegularFile).sorted().toList()) {
        TarArchiveEntry entry =
            new TarArchiveEntry(name.resolve(source.relativize(file)).toString());
        entry.setSize(Files.size(file));
        entry.setMode(Files.isExecutable(file) ? 0755 : 0644);
        tar.putArchiveEntry(entry);
        Files.copy(file, tar);
        tar.closeArchiveEntry();
      }
    }
  }
}
