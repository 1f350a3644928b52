package dev.lanternfish.cluster.leader;

import static java.util.stream.Collectors.toSet;

import com.google.common.hash.Hashing;
import dev.lanternfish.cluster.protocol.Environment;
import dev.lanternfish.net.Peer;
import dev.lanternfish.store.ObjectStore;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;

/**
 * The processes that have begun to stop, and so prolong no leader's hold any more. Each says so by
 * an empty object, since its successor may be on another machine, and so unable to speak for it.
 * Losing one only makes a new leader wait longer.
 */
public final class Abstentions {
  /** Any leader since then has dropped the process from its voters. */
  private static final Duration KEPT = Duration.ofDays(1);

  private static final Pattern NAME = Pattern.compile("\\p{XDigit}{64}");

  private final Environment environment;
  private final ObjectStore store;
  private final String folder;

  Abstentions(Environment environment, ObjectStore store, String folder) {
    this.environment = environment;
    this.store = store;
    this.folder = folder;
  }

  /** Takes a process that has sent its last vote. Also deletes the objects that are long past. */
  public CompletableFuture<Boolean> add(Peer voter) {
    return environment.background(
        () -> {
          String key = key(voter);
          store.putIfAbsent(key, new byte[0]);
          Instant cutOff = store.require(key, () -> store.stat(key)).modified().minus(KEPT);
          store.list(folder).stream()
              .filter(
                  file ->
                      NAME.matcher(file.key().substring(folder.length())).matches()
                          && file.modified().isBefore(cutOff))
              .forEach(file -> store.delete(file.key()));
          return true;
        });
  }

  CompletableFuture<List<Peer>> among(List<Peer> voters) {
    return environment.background(
        () -> {
          Set<String> keys =
              store.list(folder).stream().map(ObjectStore.Listed::key).collect(toSet());
          return voters.stream().filter(voter -> keys.contains(key(voter))).toList();
        });
  }

  private String key(Peer voter) {
    return folder + Hashing.sha256().hashUnencodedChars(voter.incarnation() + " " + voter.name());
  }
}
