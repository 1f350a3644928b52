package dev.lanternfish.store;

import static dev.lanternfish.store.DirectoryStore.failure;
import static dev.lanternfish.store.DirectoryStore.sync;

import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A file that is written under a temporary name, and gets its own only once it is synced. */
final class FileUpload extends Exports.Upload {
  static final String UNFINISHED = ".unfinished-";

  /** Ends a temporary name that was given a leading dot. Those of earlier releases have none. */
  private static final String HIDDEN = ".tmp";

  private static final Logger LOG = LoggerFactory.getLogger(FileUpload.class);

  interface Naming {
    void apply(Path temporary, Path target) throws IOException;
  }

  private final Path target;
  private final Path temporary;
  private final FileOutputStream out;
  private final Runnable beforeNaming;
  private boolean parked;

  /** A temporary name for one of a store's own files. */
  static Path beside(Path target) {
    return Path.of(target + UNFINISHED + randomHex(16));
  }

  /** One for a user's file. Other tools that read its folder pass over names with a leading dot. */
  static Path hiddenBeside(Path target) {
    return target.resolveSibling("." + target.getFileName() + UNFINISHED + randomHex(11) + HIDDEN);
  }

  /** It is short, since the whole name must fit in 255 bytes. */
  private static String randomHex(int digits) {
    return HexFormat.of().toHexDigits(UUID.randomUUID().getLeastSignificantBits(), digits);
  }

  private static Path targetOf(Path temporary) {
    String name = String.valueOf(temporary.getFileName());
    return temporary.resolveSibling(
        name.substring(name.endsWith(HIDDEN) ? 1 : 0, name.lastIndexOf(UNFINISHED)));
  }

  FileUpload(Path target, Path temporary, Runnable beforeNaming) throws IOException {
    this.beforeNaming = beforeNaming;
    this.target = target;
    this.temporary = temporary;
    out = new FileOutputStream(Files.createFile(temporary, DirectoryStore.FILE_MODE).toFile());
  }

  /** Gives the file another's mode and, if this user may, its group. */
  FileUpload withAccessOf(PosixFileAttributes other) {
    PosixFileAttributeView access =
        Files.getFileAttributeView(temporary, PosixFileAttributeView.class);
    try {
      access.setPermissions(other.permissions());
      access.setGroup(other.group());
    } catch (IOException e) {
      LOG.warn("Could not keep the group and mode of {}", target, e);
    }
    return this;
  }

  @Override
  public void write(byte[] bytes, int offset, int length) {
    try {
      for (int done = 0; done < length; done += DirectoryStore.IO_BYTES) {
        out.write(bytes, offset + done, Math.min(DirectoryStore.IO_BYTES, length - done));
      }
    } catch (IOException e) {
      throw failure("write", target, e);
    }
  }

  @Override
  public void finish() {
    finish(() -> {});
  }

  @Override
  public void finish(Runnable lastCheck) {
    publish(
        (from, to) -> {
          lastCheck.run();
          Files.move(from, to, StandardCopyOption.ATOMIC_MOVE);
        });
  }

  @Override
  public String id() {
    return temporary.toString();
  }

  @Override
  public Exports.Token park() {
    try {
      sync(temporary);
    } catch (IOException e) {
      throw failure("write", target, e);
    }
    DirectoryStore.syncName(temporary);
    parked = true;
    return new Exports.Token(id(), List.of());
  }

  /** See {@link Exports#finish}. */
  static boolean finishParked(String id) {
    Path target = targetOf(Path.of(id));
    try {
      Files.move(Path.of(id), target, StandardCopyOption.ATOMIC_MOVE);
    } catch (NoSuchFileException e) {
      return false;
    } catch (IOException e) {
      throw failure("write", target, e);
    }
    DirectoryStore.syncName(target);
    return true;
  }

  static void discard(String id) {
    try {
      Files.deleteIfExists(Path.of(id));
    } catch (IOException e) {
      throw failure("delete", Path.of(id), e);
    }
  }

  boolean publish(Naming naming) {
    boolean named = true;
    try {
      sync(temporary);
      beforeNaming.run();
      naming.apply(temporary, target);
    } catch (FileAlreadyExistsException e) {
      named = false;
    } catch (IOException e) {
      throw failure("write", target, e);
    }
    DirectoryStore.syncName(target);
    return named;
  }

  /** Never throws, since the object may be in place already. */
  @Override
  public void close() {
    try (out) {
      if (!parked) {
        Files.deleteIfExists(temporary);
      }
    } catch (IOException e) {
      LOG.warn("Could not remove {}", temporary, e);
    }
  }
}
