package dev.lanternfish.calls.answers;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSet;
import dev.lanternfish.core.model.AnswerLifetime;
import dev.lanternfish.store.Sealed;
import java.io.BufferedOutputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import org.jspecify.annotations.Nullable;

/**
 * One version of a {@link Manifest}, as the store holds it. Since store format 5 it has only {@code
 * packed}. Before that it had only the other fields, and left out the newest segments.
 *
 * @param notesExpiry whether expired files were removed from it before they were deleted. The first
 *     releases went by the time in a file's name
 * @param packed compressed, since most of a file's name is a map of its shards
 */
record ManifestFile(
    @Nullable List<String> files,
    @Nullable List<Long> removed,
    boolean notesExpiry,
    byte @Nullable [] packed) {
  /** A worker whose clock is ahead deleted expired files early, in those first releases. */
  static final Duration CLOCK_SKEW = Duration.ofHours(12);

  /** By its leading zero, a listing can leave out the runs that share its folder. */
  private static final Pattern KEY =
      Pattern.compile(CacheNamespace.RUNS + "\\p{XDigit}{16}/(0\\d{11})\\.manifest");

  static boolean isOurs(String key) {
    return KEY.matcher(key).matches();
  }

  static String prefix(long namespace) {
    return CacheNamespace.runPrefix(namespace) + "0";
  }

  static String key(long namespace, long version) {
    return CacheNamespace.runPrefix(namespace) + "%012d.manifest".formatted(version);
  }

  static long versionOf(String key) {
    return Long.parseLong(KEY.matcher(key).replaceFirst("$1"));
  }

  static byte[] seal(Manifest manifest) {
    return Sealed.write(new ManifestFile(null, null, true, pack(manifest)));
  }

  /** One of an earlier format counts as not written, and lacks the sizes of its files. */
  Manifest manifest(long nowMillis) {
    if (packed != null) {
      return unpack(packed);
    }
    long mayBeExpired = nowMillis + CLOCK_SKEW.toMillis();
    List<AnswerFile> expected =
        Objects.requireNonNull(files).stream()
            .flatMap(key -> AnswerFile.of(key, AnswerFile.UNKNOWN_SIZE).stream())
            .filter(
                file -> notesExpiry || file.name().expiry(AnswerLifetime.AS_WRITTEN) > mayBeExpired)
            .toList();
    return Manifest.first(Objects.requireNonNull(removed), nowMillis)
        .with(List.of(Manifest.Change.of(expected, List.of(), Manifest.SINCE_UNKNOWN)));
  }

  static byte[] pack(Manifest manifest) {
    var bytes = new ByteArrayOutputStream();
    try (var out =
        new DataOutputStream(new BufferedOutputStream(new DeflaterOutputStream(bytes)))) {
      out.writeLong(manifest.version());
      out.writeLong(manifest.removals());
      out.writeInt(manifest.files().size());
      for (AnswerFile file : manifest.files().values()) {
        out.writeUTF(file.key());
        out.writeLong(file.size());
      }
      out.writeInt(manifest.removed().size());
      for (long hash : manifest.removed()) {
        out.writeLong(hash);
        out.writeBoolean(manifest.undeleted().contains(hash));
      }
      manifest.buyers().write(out);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  static Manifest unpack(byte[] packed) {
    try (var inflated = new InflaterInputStream(new ByteArrayInputStream(packed))) {
      var in = new DataInputStream(new ByteArrayInputStream(inflated.readAllBytes()));
      long version = in.readLong();
      long removals = in.readLong();
      var files = ImmutableMap.<String, AnswerFile>builder();
      for (int left = in.readInt(); left > 0; left--) {
        AnswerFile file = AnswerFile.of(in.readUTF(), in.readLong()).orElseThrow();
        files.put(file.key(), file);
      }
      var removed = ImmutableSet.<Long>builder();
      var undeleted = ImmutableSet.<Long>builder();
      for (int left = in.readInt(); left > 0; left--) {
        long hash = in.readLong();
        removed.add(hash);
        if (in.readBoolean()) {
          undeleted.add(hash);
        }
      }
      return new Manifest(
          version,
          files.buildOrThrow(),
          removed.build(),
          undeleted.build(),
          removals,
          Buyers.read(in));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
