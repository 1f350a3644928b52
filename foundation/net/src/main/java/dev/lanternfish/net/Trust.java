package dev.lanternfish.net;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashFunction;
import dev.lanternfish.net.Security.Side;
import java.security.MessageDigest;
import java.util.List;
import java.util.function.Supplier;

/**
 * Whether the two ends of one connection share a secret. Each end proves all that it has, in the
 * handshake and again whenever they change. So a connection outlives a change of secret, unless its
 * peer knows only the withdrawn one. It belongs to the connection's thread.
 */
final class Trust {
  record Proofs(List<byte[]> values) {}

  private final Supplier<List<HashFunction>> secrets;
  private final Side side;
  private final byte[] context;
  private List<HashFunction> proved = List.of();
  private Proofs theirs = new Proofs(List.of());

  /**
   * @param context is the same at both ends, and for no other connection
   */
  Trust(Supplier<List<HashFunction>> secrets, Side side, byte[] context) {
    this.secrets = secrets;
    this.side = side;
    this.context = context;
  }

  Proofs prove() {
    proved = secrets.get();
    return new Proofs(proved.stream().map(secret -> proof(secret, side)).toList());
  }

  /** Whether this end's secrets have changed since {@link #prove}. */
  boolean isOutdated() {
    return !proved.equals(secrets.get());
  }

  /** Takes the peer's latest proofs, and says whether it {@link #holds}. */
  boolean accept(Proofs proofs) {
    theirs = proofs;
    return holds();
  }

  boolean holds() {
    Side peer = side == Side.CLIENT ? Side.SERVER : Side.CLIENT;
    return secrets.get().stream()
        .map(secret -> proof(secret, peer))
        .anyMatch(due -> theirs.values().stream().anyMatch(got -> MessageDigest.isEqual(due, got)));
  }

  private byte[] proof(HashFunction secret, Side by) {
    return secret.newHasher().putString(by.name(), UTF_8).putBytes(context).hash().asBytes();
  }
}
