package dev.lanternfish.tables.outside;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.base.Utf8;
import dev.lanternfish.core.CancellationCheck;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.attachment.Attachment;
import dev.lanternfish.core.attachment.AttachmentSource;
import dev.lanternfish.core.attachment.LocationFiles;
import dev.lanternfish.core.attachment.UnusableFile;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.RetryDeadline;
import dev.lanternfish.store.S3Store;
import dev.lanternfish.store.Sleeper;
import dev.lanternfish.store.StoreException;
import dev.lanternfish.tables.io.Location;
import dev.lanternfish.tables.io.Locations;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.InvalidPathException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads files in locations. No path or link leads out of its location, or to the cluster's own
 * files.
 */
public final class ConfinedFiles implements LocationFiles {
  private static final Logger LOG = LoggerFactory.getLogger(ConfinedFiles.class);

  // Past these, S3 or MinIO refuses the request as it would for a fault of the whole bucket.
  private static final int MAX_PATH_BYTES = 1024;
  private static final int MAX_NAME_BYTES = 255;

  /** Java has no exceptions for these two errors. */
  private static final Pattern NAMES_NO_FILE = Pattern.compile("Not a directory|Too many levels");

  private final Locations locations;
  private final Confinement confinement;

  public ConfinedFiles(ObjectStore store, Locations locations, NodeEnvironment node) {
    this.locations = locations;
    confinement = new Confinement(store, node);
  }

  /** Fails unless a location may have this URL. It contacts no bucket. */
  public void checkUrl(String url) {
    if (isBucket(url)
        ? confinement.isOwnObject(url + "/x")
        : confinement.isOwn(folder(url, url).resolve("x"))) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "a location may not lie in the store or in a node's directory");
    }
  }

  /** Fails unless an export may write this file. */
  public void checkExport(Location file) {
    if (confinement.isAmongOwn(file)) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "cannot export to \"%s\", which lies among the cluster's own files"
              .formatted(file.uri()));
    }
  }

  private static boolean isBucket(String url) {
    return url.startsWith("s3://");
  }

  @Override
  public Found find(AttachmentSource.File file) {
    return find(file, () -> {});
  }

  @Override
  public Found find(AttachmentSource.File file, Runnable whenDenied) {
    // Some S3 services resolve dots, and backslashes, as a file system does.
    if (file.path().startsWith("/")
        || Splitter.on(CharMatcher.anyOf("/\\"))
            .splitToStream(file.path())
            .anyMatch(".."::equals)) {
      throw outside(file);
    }
    if (Utf8.encodedLength(file.url() + file.path()) > MAX_PATH_BYTES
        || Splitter.on('/')
            .splitToStream(file.path())
            .anyMatch(name -> Utf8.encodedLength(name) > MAX_NAME_BYTES)) {
      throw new UnusableFile(SqlState.UNDEFINED_FILE, file, "has too long a name");
    }
    Location place = isBucket(file.url()) ? inBucket(file) : inFolder(file);
    ObjectStore.Listed listed = require(file, place, () -> stat(place), whenDenied);
    long size = listed.size();
    if (size > Attachment.MAX_BYTES) {
      throw new UnusableFile(SqlState.PROGRAM_LIMIT_EXCEEDED, file, "is larger than 25 MB");
    }
    return new Found(
        (int) size,
        listed.tag(),
        () -> require(file, place, () -> read(place, (int) size), () -> {}));
  }

  /** A view may hide both the location's URL and the path. */
  private static StoreException withoutPath(AttachmentSource.File file, StoreException failure) {
    LOG.warn("Location {}: {}", file.location(), failure.getMessage());
    String message =
        "could not read a file of location \"%s\": the nodes' logs say why"
            .formatted(file.location());
    return StoreException.isUnclear(failure)
        ? StoreException.unclear(message, null)
        : StoreException.refused(failure.state(), message, null);
  }

  /** Only a read tells a missing bucket, which fails the statement, from a missing object. */
  private static Optional<ObjectStore.Listed> stat(Location place) {
    Optional<ObjectStore.Listed> found = place.store().stat(place.key());
    if (found.isEmpty() && place.isRemote()) {
      var _ = read(place, 1);
    }
    return found;
  }

  /**
   * A bucket may deny an object for a while, which must not count against its row. So each object
   * gets the whole wait, however many others have proved to be missing.
   */
  private static <T> T require(
      AttachmentSource.File file,
      Location place,
      Supplier<Optional<T>> request,
      Runnable whenDenied) {
    try {
      Optional<T> found = request.get();
      var patience = new RetryDeadline(Sleeper.SYSTEM, S3Store.DENIAL_LIMIT);
      while (found.isEmpty() && place.isRemote() && !patience.isSpent()) {
        whenDenied.run();
        CancellationCheck.spend(0);
        patience.pause();
        found = request.get();
      }
      return found.orElseThrow(() -> missing(file));
    } catch (StoreException e) {
      throw switch (e.state()) {
        case UNDEFINED_FILE -> missing(file);
        case DATA_CORRUPTED -> UnusableFile.changed(file);
        default -> withoutPath(file, e);
      };
    }
  }

  /** Services differ over an empty or dotted segment, and some refuse the request. */
  private Location inBucket(AttachmentSource.File file) {
    if (Splitter.on('/')
            .trimResults()
            .splitToStream(file.path())
            .anyMatch(Set.of("", ".", "..")::contains)
        || file.path().indexOf(0) >= 0) {
      throw missing(file);
    }
    String uri = file.url().replaceFirst("/*$", "/") + file.path();
    if (confinement.isOwnObject(uri)) {
      throw outside(file);
    }
    return locations.resolve(uri);
  }

  private Location inFolder(AttachmentSource.File file) {
    Path root = folder(file.location(), file.url());
    Path real;
    try {
      real = root.resolve(file.path()).toRealPath();
    } catch (InvalidPathException | NoSuchFileException _) {
      throw missing(file);
    } catch (IOException e) {
      throw e instanceof FileSystemException refusal
              && NAMES_NO_FILE.matcher(String.valueOf(refusal.getReason())).lookingAt()
          ? missing(file)
          : unreadable(file.location(), e);
    }
    if (!real.startsWith(root) || confinement.isOwn(real)) {
      throw outside(file);
    }
    return Locations.local(real);
  }

  /** A folder that a node lacks fails the statement, or every row would seem to lack its file. */
  private static Path folder(String location, String url) {
    try {
      return Locations.localPath(url).resolve(".").toRealPath();
    } catch (IOException e) {
      throw unreadable(location, e);
    }
  }

  private static Optional<byte[]> read(Location place, int size) {
    byte[] content = new byte[size];
    try (ObjectStore.Reader reader = place.store().open(place.key())) {
      if (size > 0) {
        reader.readFully(0, content, 0, size);
      }
      return Optional.of(content);
    } catch (StoreException e) {
      if (e.state() != SqlState.UNDEFINED_FILE) {
        throw e;
      }
      return Optional.empty();
    }
  }

  private static UnusableFile missing(AttachmentSource.File file) {
    return new UnusableFile(SqlState.UNDEFINED_FILE, file, "does not exist");
  }

  private static UnusableFile outside(AttachmentSource.File file) {
    return new UnusableFile(
        SqlState.INSUFFICIENT_PRIVILEGE, file, "has a path that leads out of it");
  }

  private static SqlException unreadable(String location, IOException cause) {
    return new SqlException(
        SqlState.IO_ERROR,
        "could not read location \"%s\": every node must be able to read its folder"
            .formatted(location),
        cause);
  }
}
