package dev.lanternfish.tables.outside;

import static java.util.Objects.requireNonNull;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.StoreException;
import dev.lanternfish.tables.io.Location;
import dev.lanternfish.tables.io.Locations;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.regex.Pattern;

/**
 * Keeps a catalog's tables out of the cluster's own files. Whoever writes to a catalog chooses the
 * paths in its tables, and could otherwise have nodes read what no grant allows.
 */
record Confinement(ObjectStore store, NodeEnvironment node) {
  /** The names at the top of a store. See docs/internals/store.md. */
  private static final Pattern TOP_NAMES =
      Pattern.compile(
          "answers|audit|catalog|checks|job-history|jobs|keeper|outcomes|proxies|restored-.*"
              + "|retired-answers|store-folder|tables|vector-space-copies|vector-spaces|views");

  /** Fails with 42501 if the file is the cluster's. Returns it with any links followed. */
  Location check(Location file) {
    Location real = checkNew(file);
    if (!real.isRemote() && !Files.isRegularFile(Locations.localPath(real.uri()))) {
      throw StoreException.missing(file.uri());
    }
    return real;
  }

  /** The same for a file that need not exist. */
  Location checkNew(Location file) {
    if (file.isRemote()) {
      if (isOwnObject(file.uri())) {
        throw refusal(file);
      }
      return file;
    }
    Path path = realPath(Locations.localPath(file.uri()));
    if (isOwn(path)) {
      throw refusal(file);
    }

    return Locations.local(path);
  }

  /**
   * Whether an export would be among the cluster's files. It may lie beside the store's folders.
   */
  boolean isAmongOwn(Location file) {
    Path path = resolved(file.uri());
    Path root = resolved(store.place().uri(""));
    return (file.isRemote() == Location.isRemote(store)
            && path.startsWith(root)
            && TOP_NAMES.matcher(root.relativize(path).getName(0).toString()).matches())
        || (!file.isRemote() && node.isOwnFile().test(path));
  }

  private static Path resolved(String uri) {
    return uri.startsWith("file:") ? realPath(Locations.localPath(uri)) : normalized(uri);
  }

  /** Some S3 services resolve dots and doubled slashes as a file system does. */
  boolean isOwnObject(String s3Uri) {
    return Location.isRemote(store)
        && normalized(s3Uri).startsWith(normalized(store.place().uri("")));
  }

  boolean isOwn(Path realPath) {
    return (!Location.isRemote(store)
            && realPath.startsWith(realPath(Locations.localPath(store.place().uri("")))))
        || node.isOwnFile().test(realPath);
  }

  static Path normalized(String s3Uri) {
    return Path.of(s3Uri.substring("s3:/".length())).normalize();
  }

  /** Follows the links in as much of the path as exists. */
  static Path realPath(Path path) {
    try {
      return path.toRealPath();
    } catch (NoSuchFileException _) {
      return realPath(requireNonNull(path.getParent())).resolve(path.getFileName());
    } catch (IOException e) {
      throw new SqlException(SqlState.IO_ERROR, "could not read \"" + path + "\"", e);
    }
  }

  private static SqlException refusal(Location file) {
    return new SqlException(
        SqlState.INSUFFICIENT_PRIVILEGE,
        "permission denied: a catalog's table names \"%s\", which lies in the store or in a node's directory"
            .formatted(file.uri()));
  }
}
