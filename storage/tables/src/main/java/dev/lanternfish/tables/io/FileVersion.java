package dev.lanternfish.tables.io;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MICROSECONDS;

import com.google.common.hash.Hashing;
import com.google.common.hash.HashingInputStream;
import dev.lanternfish.core.CancellationCheck;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.store.StoreException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/**
 * Holds one reader to the version of a file that was found. On a disk, a new link, mode or owner
 * moves a file's tag as a write does. A digest of the content tells them apart, so the tag ends in
 * one if a path's files are small enough to read for it, or once a load records the file.
 */
final class FileVersion {
  private static final long MAX_DIGESTED_BYTES = 64 << 20;
  private static final int MAX_DIGESTED_FILES = 1_000;
  private static final String DIGEST = " digest ";

  private final Location location;
  private final ScanSource.File found;
  private volatile ScanSource.File accepted;

  FileVersion(Location location, ScanSource.File found) {
    this.location = location;
    this.found = found;
    accepted = found.tag() == null ? found : tagged(found, found.tag().split(DIGEST, 2)[0]);
  }

  static boolean areWorthDigests(List<ScanSource.File> files) {
    return files.size() <= MAX_DIGESTED_FILES
        && files.stream().allMatch(file -> file.tag() != null)
        && files.stream().mapToLong(ScanSource.File::bytes).sum() <= MAX_DIGESTED_BYTES;
  }

  static boolean hasDigest(ScanSource.File file) {
    return file.tag() != null && file.tag().contains(DIGEST);
  }

  static ScanSource.File withDigest(Location location, ScanSource.File file) {
    if (location.isRemote() || file.tag() == null || hasDigest(file)) {
      return file;
    }
    try {
      return tagged(file, file.tag() + DIGEST + digest(location, file));
    } catch (StoreException e) {
      // Only a statement that needs the file should fail for it.
      return file;
    }
  }

  void require(ScanSource.File now) {
    if (isUntouched(now)) {
      return;
    }
    if (!hasSameContent(now)) {
      throw StoreException.refused(
          SqlState.SERIALIZATION_FAILURE,
          "file \"%s\" has changed since the statement began, or is not the same file on every node; run the statement again, or drop its job and submit it again"
              .formatted(location.uri()),
          null);
    }
    accepted = now;
  }

  /** Between statements a file may be touched or copied back. On a disk its digest then decides. */
  boolean isContinuedBy(ScanSource.File now) {
    if (isUntouched(now)) {
      return true;
    }
    if (location.isRemote() || found.bytes() != now.bytes()) {
      return false;
    }
    return hasDigest(found) && requireNonNull(found.tag()).endsWith(DIGEST + digest(location, now));
  }

  boolean isUntouched(ScanSource.File now) {
    ScanSource.File then = accepted;
    // S3 gives fractions of a second in a listing, and not for one object.
    boolean same =
        then.tag() == null || now.tag() == null
            ? MICROSECONDS.toSeconds(then.version()) == MICROSECONDS.toSeconds(now.version())
            : then.tag().equals(now.tag());
    return same && then.bytes() == now.bytes();
  }

  private boolean hasSameContent(ScanSource.File now) {
    return found.tag() != null
        && found.tag().contains(DIGEST)
        && found.bytes() == now.bytes()
        && found.version() == now.version()
        && found.tag().endsWith(DIGEST + digest(location, now));
  }

  private static String digest(Location location, ScanSource.File file) {
    Location version = new Location(location.store(), location.key(), file);
    try (var content =
        new HashingInputStream(Hashing.murmur3_128(), version.stream(file.bytes()))) {
      byte[] buffer = new byte[1 << 16];
      while (content.read(buffer) >= 0) {
        CancellationCheck.spend(1);
      }
      return content.hash().toString();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static ScanSource.File tagged(ScanSource.File file, String tag) {
    return new ScanSource.File(file.uri(), file.bytes(), file.version(), tag);
  }
}
