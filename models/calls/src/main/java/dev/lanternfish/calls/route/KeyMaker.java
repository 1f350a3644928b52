package dev.lanternfish.calls.route;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Longs;
import dev.lanternfish.calls.answers.AnswerScope;
import dev.lanternfish.calls.answers.CacheNamespace;
import dev.lanternfish.calls.wire.CallKey;
import dev.lanternfish.core.model.Agreement;
import dev.lanternfish.core.model.AnswerIdentity;
import dev.lanternfish.core.model.CallSite;
import dev.lanternfish.core.model.Overflow;
import dev.lanternfish.core.model.Question;
import dev.lanternfish.core.model.RowKey;
import dev.lanternfish.core.statement.StatementContext;
import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import io.airlift.slice.XxHash64;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A call site with its arguments besides the text. It turns texts into keys. */
final class KeyMaker {
  private static final byte[] NO_BYTES = {};
  private static final ThreadLocal<MessageDigest> SHA_256 =
      ThreadLocal.withInitial(KeyMaker::sha256);

  /**
   * @param earlier null unless an earlier release may have stored the answer, under this
   */
  record Keys(CallKey current, @Nullable CallKey earlier) {}

  final List<Object> options;
  final Question question;
  final Overflow overflow;
  private final byte[] digest;
  private final boolean random;

  /** Null unless the site has earlier keys, which have this in place of the digest. */
  private final byte @Nullable [] earlierDigest;

  private final CacheNamespace namespace;
  private final long salt;
  private final boolean shardsByText;

  KeyMaker(StatementContext statement, CallSite site, List<Object> options) {
    this.options = options;
    question = site.function().question(options);
    overflow = question.splits() ? Overflow.of(site.function(), options) : Overflow.ERROR;
    random = site.isRandom();
    shardsByText = site.model().fuseQuestions();
    namespace = CacheNamespace.of(site.model());
    salt = CacheNamespace.salt(site.model());
    String earlierScope = site.id() + " " + (site.model().isOfView() ? "by row" : statement.id());
    earlierDigest =
        site.earlierKeys() ? hashOfQuestion(site).digest(earlierScope.getBytes(UTF_8)) : null;
    MessageDigest hash = hashOfQuestion(site);
    if (random) {
      // A view's namespace holds no other statement's answers.
      hash.update(
          ("random " + (site.model().isOfView() ? "view" : statement.id())).getBytes(UTF_8));
    } else {
      hash.update(AnswerScope.of(site.model(), statement));
    }
    digest = hash.digest();
  }

  private MessageDigest hashOfQuestion(CallSite site) {
    MessageDigest hash = SHA_256.get();
    hash.update(Longs.toByteArray(salt));
    hash.update(AnswerIdentity.of(site.model(), question));
    if (site.model().packRows() > 1 && site.packingTolerance() < Agreement.PACKING_TOLERANCE) {
      // Answers whose packs passed a looser check would break this site's promise.
      hash.update(("within " + site.packingTolerance()).getBytes(UTF_8));
    }
    return hash;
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
  Keys keysOf(Slice text, RowKey row) {
    return keysOf(NO_BYTES, text, row);
  }

  /** For an input that is no text. Each kind has keys of its own, which no text can have. */
  Keys keysOf(String kind, byte[] identity, RowKey row) {
    return keysOf(kind.getBytes(UTF_8), Slices.wrappedBuffer(identity), row);
  }

  private Keys keysOf(byte[] kind, Slice input, RowKey row) {
    return new Keys(
        key(kind, digest, random ? row.digest().getBytes() : NO_BYTES, input),
        earlierDigest != null && row.earlier() instanceof Long earlier
            ? key(kind, earlierDigest, Longs.toByteArray(earlier), input)
            : null);
  }

  private CallKey key(byte[] kind, byte[] ofQuestion, byte[] ofRow, Slice text) {
    MessageDigest hash = SHA_256.get();
    hash.update(kind);
    hash.update(ofQuestion);
    hash.update(ofRow);
    hash.update(text.byteArray(), text.byteArrayOffset(), text.length());
    CallKey key = CallKey.read(ByteBuffer.wrap(hash.digest()));
    // All the questions about a text must meet at one owner.
    return namespace.turn(shardsByText ? key.inShardOf(XxHash64.hash(salt, text)) : key, salt);
  }

  private static MessageDigest sha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }
}
