package dev.lanternfish.calls.flight;

import static dev.lanternfish.core.model.AnswerLifetime.GRACE_MILLIS;

import dev.lanternfish.calls.answers.AnswerPage;
import dev.lanternfish.calls.answers.AnswerScope;
import dev.lanternfish.calls.answers.CacheNamespace;
import dev.lanternfish.calls.answers.Lookup;
import dev.lanternfish.calls.answers.Stored;
import dev.lanternfish.calls.wire.CallKey;
import dev.lanternfish.calls.wire.Frame;
import dev.lanternfish.cluster.ShardAssignment;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.core.model.ModelSettings;
import dev.lanternfish.core.model.Question;
import dev.lanternfish.core.statement.StatementContext;
import dev.lanternfish.gateway.provider.Result;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One statement's use of one namespace: which answers it may take, and how it stores its own. */
final class NamespaceAccess implements PackVerdicts.Place {

  final CacheNamespace namespace;
  final Model model;
  final PackVerdicts packVerdicts;

  /** See {@link AnswerScope#of}. */
  final byte[] scope;

  /** The statement, as {@link Stored#writer}. */
  final long writer;

  private final AnswerServices services;
  private final StatementContext statement;
  private final CallBudget.Share share;

  private final long startedAtMillis;
  private long neededUntilMillis;
  private @Nullable CompletableFuture<VectorSpace> vectorSpace;
  private @Nullable CompletableFuture<VectorSpace> namedVectorSpace;

  NamespaceAccess(
      AnswerServices services, StatementContext statement, CallBudget.Share share, Model model) {
    this.services = services;
    this.statement = statement;
    this.share = share;
    this.model = model;
    namespace = CacheNamespace.of(model);
    scope = AnswerScope.of(model, statement);
    packVerdicts = new PackVerdicts(this, model.common() != null, services.loop());

    writer = ShardAssignment.hash(statement.id());
    long now = services.loop().epochMillis();
    // Only in a job's first run is now() the statement's start, on which all owners then agree.
    startedAtMillis =
        !statement.workload().job() || statement.models().run() > 0
            ? now
            : Math.clamp(statement.now().toEpochMilli(), now - GRACE_MILLIS, now);
  }

  /** What it stores must last until its statement reads it, however short the cache_ttl is. */
  void keepUntil(Instant read) {
    neededUntilMillis = read.toEpochMilli();
  }

  @Override
  public boolean isLarge() {
    return statement.workload().job() || share.isLarge();
  }

  boolean isImpatient() {
    return statement.models().hedging() == ModelSettings.Hedging.EAGER
        && model.common() == null
        && !isLarge();
  }

  /** How the statement may use a stored answer, or null if it may not. */
  Frame.@Nullable Source sourceOf(Stored stored) {
    if (packVerdicts.takesBack(stored)) {
      return null;
    }
    if (stored.writer() == writer) {
      return Frame.Source.SHARED;
    }
    return statement.models().cache() != ModelSettings.Cache.OFF && isUnexpired(stored)
        ? Frame.Source.CACHED
        : null;
  }

  /** Also null for what is no answer to the question. */
  Frame.@Nullable Source sourceOf(Stored stored, Question question) {
    return stored.value().length > 0 && question.shape().isAnswer(stored.value())
        ? sourceOf(stored)
        : null;
  }

  private boolean isUnexpired(Stored stored) {
    return Math.max(0, startedAtMillis - stored.storedAtMillis()) < model.cacheTtl().toMillis()
        && (model.common() != null || stored.storedAtMillis() >= usableSinceMillis());
  }

  /** A clock that was far ahead at ALTER MODEL must not rule out the newest answers. */
  private long usableSinceMillis() {
    return Math.min(model.answersSinceMillis(), startedAtMillis - GRACE_MILLIS);
  }

  @Override
  public void lookUp(Lookup lookup) {
    services.storage().lookUp(namespace, lookup);
  }

  void lookUp(CallKey[] keys, Consumer<AnswerPage> listener) {
    services.storage().lookUp(namespace, keys, listener);
  }

  Optional<SqlException> lossOf(CallKey key) {
    return services.storage().lossOf(namespace, key);
  }

  void putAnswer(CallKey key, Result.Value value, int packCheck, long atMillis, Replaced replaced) {
    Stored old = replaced.on(namespace);
    // The newest answer wins everywhere, whatever the clock of the old one's worker said.
    long stamp = Math.max(atMillis, old == null ? 0 : old.storedAtMillis() + 1);
    long expiry = Math.max(expiry(), old == null ? 0 : old.expiresAtMillis());
    var stored = new Stored(stamp, expiry, writer, value.bytes(), old != null, packCheck);
    if (old != null && statement.models().cache() == ModelSettings.Cache.OFF) {
      services.storage().override(namespace, key, stored);
    } else {
      services.storage().put(namespace, key, stored);
    }
    if (model.isOfView() && !model.reuseAnswers()) {
      services.storage().noteIrreplaceablePut();
    }
    replaced.note(namespace, stored);
  }

  /** A note is a record about answers, such as a failure, that is kept among them. */
  @Override
  public void putNote(CallKey key, byte[] note) {
    services
        .storage()
        .put(namespace, key, new Stored(services.loop().epochMillis(), expiry(), writer, note));
  }

  void findNote(CallKey key, Consumer<@Nullable Stored> listener) {
    lookUp(
        new Lookup() {
          @Override
          public CallKey key() {
            return key;
          }

          @Override
          public boolean isOneOfMany() {
            return isLarge();
          }

          @Override
          public boolean isImpatient() {
            return NamespaceAccess.this.isImpatient();
          }

          @Override
          public boolean needsNewest(Stored stored) {
            return false;
          }

          @Override
          public void found(@Nullable Stored stored) {
            listener.accept(stored);
          }
        });
  }

  /**
   * Whose vectors the namespace has. It completes on the loop, and at once after the first time.
   */
  CompletableFuture<VectorSpace> vectorSpace(VectorSpace offered) {
    if (vectorSpace == null) {
      vectorSpace = fix(VectorSpace.key(model), offered);
    }
    return vectorSpace.thenCompose(
        first -> {
          if (!first.servedBy().isEmpty()
              || offered.servedBy().isEmpty()
              || !first.admits(offered)) {
            return CompletableFuture.completedFuture(first);
          }
          if (namedVectorSpace == null) {
            namedVectorSpace = fix(VectorSpace.keyOfName(model), offered);
          }
          return namedVectorSpace;
        });
  }

  private CompletableFuture<VectorSpace> fix(String key, VectorSpace offered) {
    return services
        .vectorSpaces()
        .fix(key, offered)
        .whenCompleteAsync((_, _) -> {}, services.loop());
  }

  private long expiry() {
    long used = services.loop().epochMillis() + model.cacheTtl().toMillis();
    return Math.max(used, neededUntilMillis) + GRACE_MILLIS;
  }
}
