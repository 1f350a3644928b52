package dev.lanternfish.calls.answers;

import dev.lanternfish.calls.wire.CallKey;
import dev.lanternfish.cluster.Membership;
import dev.lanternfish.cluster.ShardAssignment;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.net.Peer;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/** The answers of one generation of one model, which are loaded and erased together. */
public record CacheNamespace(long id, String gateway, String pool) {
  static final String ROOT = "answers/v1/";
  static final String RUNS = "answers/v2/";

  /** Whether a key is in some namespace's folder. */
  static final Predicate<String> HOLDS_FILE =
      Pattern.compile("(%s|%s)\\p{XDigit}{16}/[^/]+".formatted(ROOT, RUNS)).asMatchPredicate();

  public static CacheNamespace of(Model model) {
    return new CacheNamespace(
        id(model, model.cacheGeneration()), model.gateway().name(), model.pool().id());
  }

  /** A gateway whose owners are the model's now. The one that it began with may have left. */
  public String currentGateway(Membership membership) {
    return membership.pool(pool).map(now -> now.routes().getFirst().gatewayName()).orElse(gateway);
  }

  public Optional<ShardAssignment> assignment(Membership membership) {
    return membership.assignment(currentGateway(membership));
  }

  /** What all of a model's keys are hashed with. */
  public static long salt(Model model) {
    return id(model, model.origin().generation());
  }

  /**
   * Turns a hash with that salt into this namespace's key, or back. One input thus has the same
   * owner on every namespace of its model.
   */
  public CallKey turn(CallKey key, long salt) {
    return id == salt ? key : key.derive(id);
  }

  /** The shards that a worker owns at present. */
  public BitSet shardsOf(Peer worker, Membership membership) {
    return assignment(membership).map(now -> now.shardsOf(worker)).orElseGet(BitSet::new);
  }

  private static long id(Model model, long generation) {
    return ShardAssignment.hash(generation + " " + model.name());
  }

  /** Where a namespace's segments are in the store. */
  static String prefix(long id) {
    return ROOT + hex(id) + "/";
  }

  /** Where its runs and its manifest are. */
  static String runPrefix(long id) {
    return RUNS + hex(id) + "/";
  }

  static boolean isRun(String key) {
    return key.startsWith(RUNS);
  }

  static long ofFile(String key) {
    return HexFormat.fromHexDigitsToLong(key, RUNS.length(), key.lastIndexOf('/'));
  }

  public static String hex(long id) {
    return HexFormat.of().toHexDigits(id);
  }
}
