package dev.lanternfish.store;

import static java.util.Objects.requireNonNull;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.sun.security.auth.module.UnixSystem;
import dev.lanternfish.core.SqlException;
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
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A store in a directory. An object is written under a temporary name, synced, and then renamed or
 * hard-linked into place; a link fails if the name exists, which makes it a put-if-absent.
 *
 * <p>No FileChannel is used, since an interrupt would close it halfway through a commit.
 */
public final class DirectoryStore implements ObjectStore {
  /** The JDK takes a native buffer as large as a read or write, and the allocator keeps it. */
  static final int IO_BYTES = 64 << 10;

  /** Nothing for others, whatever the umask. The group is how another engine is let in. */
  static final FileAttribute<?> FILE_MODE = mode("rw-rw----");

  static final FileAttribute<?> FOLDER_MODE = mode("rwxrwx---");

  /** At the root of a file system, and closed to all but root. */
  static final String LOST_AND_FOUND = "lost+found";

  private static final int MAX_LINKS = 40;

  private static final Logger LOG = LoggerFactory.getLogger(DirectoryStore.class);

  private final Path root;
  private final Cache<Path, Boolean> durableDirectories =
      CacheBuilder.newBuilder().maximumSize(10_000).build();
  private volatile @Nullable DirectoryFence fence;

  /** Touches nothing: directories are made as objects need them. */
  public DirectoryStore(Path root) {
    this.root = root.toAbsolutePath().normalize();
  }

  @Override
  public String uri(String key) {
    return "file://" + root + (root.getNameCount() == 0 ? "" : "/") + key;
  }

  /** Nodes may reach one directory by different links. */
  @Override
  public boolean isAt(String location) {
    try {
      return location.startsWith("file://")
          && Files.isSameFile(root, Path.of(location.substring("file://".length())));
    } catch (IOException e) {
      return false;
    }
  }

  /** Refuses a folder of another user, who could not read the files that this process makes. */
  public void requireOwner(String folder) {
    Path path = path(folder);
    try {
      if (Files.exists(path)
          && !Files.getAttribute(path, "unix:uid").equals((int) new UnixSystem().getUid())) {
        String owner = Files.getOwner(path).getName();
        throw new SqlException(
            SqlState.INSUFFICIENT_PRIVILEGE,
            "\"%s\" belongs to %s, who could not read what this user writes: run the command with 'sudo -u %s'"
                .formatted(root, owner, owner));
      }
    } catch (IOException e) {
      throw failure("read", path, e);
    }
  }

  /** Makes an empty file, without which this object writes and deletes nothing from now on. */
  public void fenceBy(String key) {
    if (stat(key).isEmpty()) {
      putIfAbsent(key, new byte[0]);
    }
    fence = new DirectoryFence(path(key));
  }

  /** Comes before a restore, in case only the files of an earlier store were removed. */
  public void removeEmptyFolders() {
    if (Files.isDirectory(root)) {
      DirectoryFence.removeEmptyFolders(root);
    }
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

  /** NFS remembers that a name was missing until its folder is opened again. */
  @Override
  public <T> T require(String key, Supplier<Optional<T>> read) {
    return read.get()
        .or(
            () -> {
              reopen(parent(path(key)));
              return read.get();
            })
        .orElseThrow(() -> StoreException.missing(uri(key)));
  }

  private void reopen(Path folder) {
    if (folder.startsWith(root) && !folder.equals(root)) {
      reopen(parent(folder));
    }
    try {
      Files.newDirectoryStream(folder).close();
    } catch (IOException e) {
      LOG.debug("Could not open {}", folder, e);
    }
  }

  @Override
  public Optional<Cell> cell(String key) {
    return new DirectoryCell(path(key)).read();
  }

  @Override
  public boolean swap(String key, @Nullable Cell expected, String value) {
    Path folder = path(key);
    try {
      if (expected != null) {
        return new DirectoryCell(folder).replace(expected, value);
      }
      createDurably(parent(folder));
      return new DirectoryCell(folder).create(value);
    } catch (IOException e) {
      throw failure("write", folder, e);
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
    Optional<byte[]> present = get(key);
    if (present.isEmpty()) {
      replace(key, content);
    } else if (!Arrays.equals(present.get(), content)) {
      throw StoreException.exists(uri(key));
    }
  }

  @Override
  public boolean putIfAbsent(String key, byte[] content) {
    try (FileUpload upload = upload(path(key))) {
      upload.write(content, 0, content.length);
      return upload.publish((temporary, target) -> Files.createLink(target, temporary));
    }
  }

  @Override
  public List<Listed> list(String prefix) {
    List<Listed> found = new ArrayList<>();
    forEachListed(prefix, found::add);
    found.sort(Comparator.comparing(Listed::key));
    return found;
  }

  @Override
  public void forEachListed(String prefix, Consumer<Listed> action) {
    walk(
        prefix,
        object -> {
          if (!object.key().contains(FileUpload.UNFINISHED)) {
            action.accept(object);
          }
        });
  }

  @Override
  public void discardUploads(String prefix, Predicate<String> keys) {
    walk(
        prefix,
        object -> {
          int suffix = object.key().lastIndexOf(FileUpload.UNFINISHED);
          if (suffix >= 0 && keys.test(object.key().substring(0, suffix))) {
            delete(object.key());
          }
        });
  }

  private void walk(String prefix, Consumer<Listed> action) {
    Path directory = path(prefix.substring(0, prefix.lastIndexOf('/') + 1));
    try {
      Files.walkFileTree(
          directory,
          Set.of(FileVisitOption.FOLLOW_LINKS),
          Integer.MAX_VALUE,
          new SimpleFileVisitor<>() {
            @Override
            public FileVisitResult preVisitDirectory(Path path, BasicFileAttributes attributes) {
              return path.equals(directory)
                      || (key(path).startsWith(prefix) && !path.endsWith(LOST_AND_FOUND))
                  ? FileVisitResult.CONTINUE
                  : FileVisitResult.SKIP_SUBTREE;
            }

            @Override
            public FileVisitResult visitFile(Path path, BasicFileAttributes attributes)
                throws IOException {
              // Only a link to nothing is seen as a link. It is listed, so that reading it fails.
              try {
                if (key(path).startsWith(prefix)
                    && (attributes.isRegularFile()
                        || (attributes.isSymbolicLink() && !namesDeletedNeighbor(path)))) {
                  action.accept(listed(path, attributes));
                }
              } catch (IOException e) {
                return visitFileFailed(path, e);
              }
              return FileVisitResult.CONTINUE;
            }

            @Override
            public FileVisitResult visitFileFailed(Path path, IOException e) throws IOException {
              if (e instanceof NoSuchFileException || path.endsWith(LOST_AND_FOUND)) {
                return FileVisitResult.CONTINUE;
              }
              throw e;
            }
          });
    } catch (IOException e) {
      throw failure("list", directory, e);
    }
  }

  /** Such a link, as {@code latest} often is, stands for nothing that its folder still has. */
  private static boolean namesDeletedNeighbor(Path link) throws IOException {
    Path target = link.resolveSibling(Files.readSymbolicLink(link)).normalize();
    return parent(link).equals(target.getParent())
        && Files.notExists(target, LinkOption.NOFOLLOW_LINKS);
  }

  @Override
  public void delete(String key) {
    try {
      if (Files.isDirectory(path(key))) {
        new DirectoryCell(path(key)).delete();
      } else if (fence instanceof DirectoryFence own) {
        own.delete(path(key));
      } else {
        Files.deleteIfExists(path(key));
      }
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
    if (Files.isRegularFile(path(key))) {
      throw StoreException.exists(uri(key));
    }
    return createOrReplace(key);
  }

  @Override
  public Upload createOrReplace(String key) {
    return upload(path(key));
  }

  @Override
  public Exports exports() {
    return new Exports() {
      @Override
      public FileUpload start(String key) {
        return export(key);
      }

      @Override
      public boolean finish(String key, Token token, @Nullable Listed replaced) {
        reopen(parent(Path.of(token.id())));
        return FileUpload.finishParked(token.id());
      }

      @Override
      public void discard(String key, String id) {
        FileUpload.discard(id);
      }
    };
  }

  /**
   * Starts a user's file. It follows links, and keeps the mode and group of a file that is there.
   */
  private FileUpload export(String key) {
    Path target = path(key);
    try {
      for (int links = 0; Files.isSymbolicLink(target) && links < MAX_LINKS; links++) {
        target = parent(target).toRealPath().resolve(Files.readSymbolicLink(target));
      }
      if (!Files.exists(target, LinkOption.NOFOLLOW_LINKS)) {
        return upload(target, FileUpload.hiddenBeside(target));
      }
      PosixFileAttributes old = Files.readAttributes(target, PosixFileAttributes.class);
      if (!old.isRegularFile()) {
        throw new SqlException(
            SqlState.WRONG_OBJECT_TYPE, "\"" + path(key) + "\" is not a regular file");
      }
      return upload(target, FileUpload.hiddenBeside(target)).withAccessOf(old);
    } catch (IOException e) {
      throw failure("write", target, e);
    }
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

  private Listed listed(Path path, BasicFileAttributes attributes) throws IOException {
    // A program can set a file's time of writing, but not the time of its inode's last change.
    Map<String, Object> inode =
        attributes.isSymbolicLink() ? Map.of() : Files.readAttributes(path, "unix:ino,ctime");
    return new Listed(
        key(path),
        attributes.size(),
        attributes.lastModifiedTime().toInstant(),
        inode.get("ino") + " " + inode.get("ctime"));
  }

  static Path parent(Path path) {
    return requireNonNull(path.getParent());
  }

  static void sync(Path path) throws IOException {
    try (var channel = AsynchronousFileChannel.open(path, StandardOpenOption.READ)) {
      channel.force(true);
    }
  }

  /** Makes a name durable that is already visible, so a failure leaves the write in doubt. */
  static void syncName(Path path) {
    try {
      sync(parent(path));
    } catch (IOException e) {
      throw StoreException.unclear("could not sync \"" + path + "\": " + e.getMessage(), e);
    }
  }

  private static FileAttribute<?> mode(String permissions) {
    return PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(permissions));
  }

  static StoreException failure(String verb, Path path, IOException cause) {
    String reason =
        switch (cause) {
          case NotDirectoryException _ -> "not a directory";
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
        for (int done = 0; done < length; done += IO_BYTES) {
          file.readFully(buffer, offset + done, Math.min(IO_BYTES, length - done));
        }
      } catch (EOFException e) {
        throw StoreException.damaged(path.toString(), e);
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

  private FileUpload upload(Path target) {
    return upload(target, FileUpload.beside(target));
  }

  private FileUpload upload(Path target, Path temporary) {
    Runnable check = fence instanceof DirectoryFence own ? own::check : () -> {};
    check.run();
    try {
      createDurably(parent(target));
      return new FileUpload(target, temporary, check);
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
      Files.createDirectories(directory, FOLDER_MODE);
      sync(parent(directory));
    }
    durableDirectories.put(directory, true);
  }
}
