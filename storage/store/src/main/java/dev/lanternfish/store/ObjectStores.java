package dev.lanternfish.store;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Opens stores by name. */
public final class ObjectStores {
  private static final Pattern S3 = Pattern.compile("s3://([^/]+)/*(.*?)/*");

  private ObjectStores() {}

  /** Opens a directory or {@code s3://bucket/prefix}, without touching it yet. */
  public static ObjectStore open(String uri, S3Settings s3) {
    Matcher bucket = S3.matcher(uri);
    if (bucket.matches()) {
      String prefix = bucket.group(2);
      return new S3Store(bucket.group(1), prefix.isEmpty() ? "" : prefix + "/", s3);
    }
    String path = uri.replaceFirst("^file:(//)?", "");
    if (path.contains("://")) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "\"" + uri + "\" is neither a local path nor s3://bucket/prefix");
    }
    return new DirectoryStore(Path.of(path));
  }
}
