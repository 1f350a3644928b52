package dev.lanternfish.server;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.UUID;

/** A node's own directory, which one process uses at a time. */
final class NodeDirectory implements AutoCloseable {
  private final Path root;
  private final FileChannel lock;

  NodeDirectory(Path root) throws IOException {
    this.root = Files.createDirectories(root);
    // Answers, spilled rows and tables' data are kept here.
    Files.setPosixFilePermissions(root, PosixFilePermissions.fromString("rwx------"));
    lock =
        FileChannel.open(root.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    if (lock.tryLock() == null) {
      throw new IOException("another node is using " + root);
    }
    for (Path scratch : List.of(spill(), data())) {
      MoreFiles.deleteDirectoryContents(
          Files.createDirectories(scratch), RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  /** Whether a directory is that of a node, this or another. */
  static boolean isOne(Path directory) {
    return Files.exists(directory.resolve("answers/store-id"));
  }

  /**
   * Holds one store's answers, and adopts those that name none. Another store's are set aside until
   * the node is started on that one again, since some may be nowhere else.
   */
  Path answers(UUID store) throws IOException {
    Path answers = root.resolve("answers");
    Path owner = answers.resolve("store-id");
    if (Files.exists(owner) && !Files.readString(owner).equals(store.toString())) {
      Files.move(answers, setAside(Files.readString(owner)));
    }
    if (!Files.exists(answers) && Files.exists(setAside(store.toString()))) {
      Files.move(setAside(store.toString()), answers);
    }
    if (!Files.exists(owner)) {
      Path written = Files.createDirectories(answers).resolve("store-id.new");
      Files.writeString(
          written, store.toString(), StandardOpenOption.CREATE, StandardOpenOption.SYNC);
      Files.move(written, owner);
    }
    return answers;
  }

  private Path setAside(String store) {
    return root.resolve("answers-of-" + store);
  }

  Path data() {
    return root.resolve("data-cache");
  }

  Path spill() {
    return root.resolve("spill");
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }
}
