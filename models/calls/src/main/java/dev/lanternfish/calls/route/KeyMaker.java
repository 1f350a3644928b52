package dev.lanternfish.calls.route;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Longs;
import dev.lanternfish.calls.answers.AnswerScope;
import dev.lanternfish.calls.answers.CacheNamespace;
import dev.lanternfish.calls.wire.CallKey;
import dev.lanternfish.core.model.Agreement;
import dev.lanternfish.core.model.AnswerIdentity;
import dev.lanternfish.core.model.CallSite;
import dev.lanternfish.core.model.Question;
import dev.lanternfish.core.statement.StatementContext;
import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.List;
import java.util.Objects;

/** A call site with its arguments besides the text. It turns texts into keys. */
final class KeyMaker {
  private static final ThreadLocal<MessageDigest> SHA_256 =
      ThreadLocal.withInitial(KeyMaker::sha256);

  final List<Object> options;
  final Question question;
  private final byte[] digest;
  private final boolean sampled;
  private final CacheNamespace namespace;
  private final long salt;

  KeyMaker(StatementContext statement, CallSite site, List<Object> options) {
    this.options = options;
    question = site.function().question(options);
    sampled = !site.model().reuseAnswers();
    namespace = CacheNamespace.of(site.model());
    salt = CacheNamespace.salt(site.model());
    MessageDigest hash = SHA_256.get();
    hash.update(Longs.toByteArray(salt));
    hash.update(AnswerIdentity.of(site.model(), question));
    if (site.model().packRows() > 1 && site.packingTolerance() < Agreement.PACKING_TOLERANCE) {
      // Answers whose packs passed a looser check would break this site's promise.
      hash.update(("within " + site.packingTolerance()).getBytes(UTF_8));
    }
    if (sampled) {
      hash.update(
          (site.id() + " " + (site.outlastsStatement() ? "by row" : statement.id()))
              .getBytes(UTF_8));
    } else {
      hash.update(AnswerScope.of(site.model(), statement));
    }
    digest = hash.digest();
  }

  /** Whether its options are these arguments after the first. */
  boolean isFor(List<Object> arguments) {
    boolean same = arguments.size() == options.size() + 1;
    for (int i = 0; same && i < options.size(); i++) {
      same = Objects.equals(options.get(i), arguments.get(i + 1));
    }
    return same;
  }

  /** A random answer belongs to one row of one statement or view, where a replay finds it again. */
  CallKey key(Slice text, long draw) {
    return key(SHA_256.get(), text, draw);
  }

  /** For an input that is no text. Each kind has keys of its own, which no text can have. */
  CallKey key(String kind, byte[] identity, long draw) {
    MessageDigest hash = SHA_256.get();
    hash.update(kind.getBytes(UTF_8));
    return key(hash, Slices.wrappedBuffer(identity), draw);
  }

  private CallKey key(MessageDigest hash, Slice text, long draw) {
    hash.update(digest);
    if (sampled) {
      hash.update(Longs.toByteArray(draw));
    }
    hash.update(text.byteArray(), text.byteArrayOffset(), text.length());
    return namespace.turn(CallKey.read(ByteBuffer.wrap(hash.digest())), salt);
  }

  private static MessageDigest sha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }
}
