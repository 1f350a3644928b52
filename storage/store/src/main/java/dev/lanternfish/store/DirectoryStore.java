package dev.lanternfish.store;

import static java.util.Objects.requireNonNull;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.lanternfish.core.SqlState;
import java.io.EOFException;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.channels.AsynchronousFileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * A store in a directory. An object is written under a temporary name, synced, and then renamed or
 * hard-linked into place; a link fails if the name exists, which makes it a put-if-absent.
 *
 * <p>No FileChannel is used, since an interrupt would close it halfway through a commit.
 */
public final class DirectoryStore implements ObjectStore {

  private final Path root;
  private final Cache<Path, Boolean> durableDirectories =
      CacheBuilder.newBuilder().maximumSize(10_000).build();

  /** Touches nothing: directories are made as objects need them. */
  public DirectoryStore(Path root) {
    this.root = root.toAbsolutePath().normalize();
  }

  @Override
  public String uri(String key) {
    return "file://" + root + (root.getNameCount() == 0 ? "" : "/") + key;
  }

  @Override
  public Optional<byte[]> get(String key) {
    Path path = path(key);
    if (stat(key).isEmpty()) {
      return Optional.empty();
    }
    try {
      byte[] content = Files.readAllBytes(path);
      // The writer may not have synced the name yet, and what was read must not vanish.
      sync(parent(path));
      return Optional.of(content);
    } catch (NoSuchFileException e) {
      return Optional.empty();
    } catch (IOException e) {
      throw failure("read", path, e);
    }
  }

  @Override
  public Optional<Listed> stat(String key) {
    Path path = path(key);
    try {
      BasicFileAttributes attributes = Files.readAttributes(path, BasicFileAttributes.class);
      return attributes.isRegularFile() ? Optional.of(listed(path, attributes)) : Optional.empty();
    } catch (NoSuchFileException e) {
      return Optional.empty();
    } catch (IOException e) {
      throw failure("read", path, e);
    }
  }

  @Override
  public void put(String key, byte[] content) {
    try (Upload upload = create(key)) {
      upload.write(content, 0, content.length);
      upload.finish();
    }
  }

  @Override
  public boolean putIfAbsent(String key, byte[] content) {
    try (FileUpload upload = upload(key)) {
      upload.write(content, 0, content.length);
      return upload.publish((temporary, target) -> Files.createLink(target, temporary));
    }
  }

  @Override
  public List<Listed> list(String prefix) {
    return walk(prefix).stream()
        .filter(object -> !object.key().contains(FileUpload.UNFINISHED))
        .toList();
  }

  @Override
  public void discardUploads(String prefix, Predicate<String> keys) {
    for (Listed object : walk(prefix)) {
      int suffix = object.key().lastIndexOf(FileUpload.UNFINISHED);
      if (suffix >= 0 && keys.test(object.key().substring(0, suffix))) {
        delete(object.key());
      }
    }
  }

  private List<Listed> walk(String prefix) {
    Path directory = path(prefix.substring(0, prefix.lastIndexOf('/') + 1));
    List<Listed> found = new ArrayList<>();
    try {
      Files.walkFileTree(
          directory,
          Set.of(FileVisitOption.FOLLOW_LINKS),
          Integer.MAX_VALUE,
          new SimpleFileVisitor<>() {
            @Override
            public FileVisitResult preVisitDirectory(Path path, BasicFileAttributes attributes) {
              return path.equals(directory) || key(path).startsWith(prefix)
                  ? FileVisitResult.CONTINUE
                  : FileVisitResult.SKIP_SUBTREE;
            }

            @Override
            public FileVisitResult visitFile(Path path, BasicFileAttributes attributes) {
              if (attributes.isRegularFile() && key(path).startsWith(prefix)) {
                found.add(listed(path, attributes));
              }
              return FileVisitResult.CONTINUE;
            }

            @Override
            public FileVisitResult visitFileFailed(Path path, IOException e) throws IOException {
              if (e instanceof NoSuchFileException) {
                return FileVisitResult.CONTINUE;
              }
              throw e;
            }
          });
    } catch (IOException e) {
      throw failure("list", directory, e);
    }
    found.sort(Comparator.comparing(Listed::key));
    return found;
  }

  @Override
  public void delete(String key) {
    try {
      Files.deleteIfExists(path(key));
    } catch (IOException e) {
      throw failure("delete", path(key), e);
    }
  }

  @Override
  public Reader open(String key) {
    Path path = path(key);
    try {
      return new FileReader(path, new RandomAccessFile(path.toFile(), "r"));
    } catch (IOException e) {
      throw Files.notExists(path)
          ? StoreException.missing(path.toString())
          : failure("read", path, e);
    }
  }

  @Override
  public Upload create(String key) {
    return upload(key);
  }

  private Path path(String key) {
    Path path = root.resolve(key).normalize();
    if (!path.startsWith(root)) {
      throw new IllegalArgumentException("key outside the store: " + key);
    }
    return path;
  }

  private String key(Path path) {
    return root.relativize(path).toString().replace(File.separatorChar, '/');
  }

  private Listed listed(Path path, BasicFileAttributes attributes) {
    return new Listed(key(path), attributes.size(), attributes.lastModifiedTime().toInstant());
  }

  static Path parent(Path path) {
    return requireNonNull(path.getParent());
  }

  static void sync(Path directory) throws IOException {
    try (var channel = AsynchronousFileChannel.open(directory, StandardOpenOption.READ)) {
      channel.force(true);
    }
  }

  static StoreException failure(String verb, Path path, IOException cause) {
    String reason =
        switch (cause) {
          case AccessDeniedException _ -> "permission denied";
          case FileAlreadyExistsException file when !file.getFile().equals(path.toString()) ->
              file.getFile() + " is not a directory";
          default -> String.valueOf(cause.getMessage());
        };
    if (reason.contains("No space left") || reason.contains("quota exceeded")) {
      return StoreException.full(path.toString(), cause);
    }
    return StoreException.refused(
        SqlState.IO_ERROR, "could not " + verb + " \"" + path + "\": " + reason, cause);
  }

  private record FileReader(Path path, RandomAccessFile file) implements Reader {
    @Override
    public synchronized void readFully(long position, byte[] buffer, int offset, int length) {
      try {
        file.seek(position);
        file.readFully(buffer, offset, length);
      } catch (EOFException e) {
        throw failure("read", path, new IOException("the file is shorter than expected", e));
      } catch (IOException e) {
        throw failure("read", path, e);
      }
    }

    @Override
    public void close() {
      try {
        file.close();
      } catch (IOException e) {
        throw failure("close", path, e);
      }
    }
  }

  private FileUpload upload(String key) {
    Path target = path(key);
    try {
      createDurably(parent(target));
      return new FileUpload(target);
    } catch (IOException e) {
      throw failure("write", target, e);
    }
  }

  /** Syncs a directory's own name even if another process made it, which may have died since. */
  private void createDurably(Path directory) throws IOException {
    if (durableDirectories.getIfPresent(directory) != null && Files.isDirectory(directory)) {
      return;
    }
    if (directory.getParent() != null
        && (!Files.isDirectory(directory)
            || (directory.startsWith(root) && !directory.equals(root)))) {
      createDurably(parent(directory));
      Files.createDirectories(directory);
      sync(parent(directory));
    }
    durableDirectories.put(directory, true);
  }
}
