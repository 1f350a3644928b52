package dev.lanternfish.calls.flight;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Multimap;
import com.google.common.hash.Hashing;
import dev.lanternfish.calls.answers.AnswerStore;
import dev.lanternfish.calls.answers.CacheNamespace;
import dev.lanternfish.calls.answers.Lookup;
import dev.lanternfish.calls.answers.Stored;
import dev.lanternfish.calls.request.Call;
import dev.lanternfish.calls.wire.CallKey;
import dev.lanternfish.calls.wire.Flusher;
import dev.lanternfish.calls.wire.Frame;
import dev.lanternfish.calls.wire.Loop;
import dev.lanternfish.cluster.ShardAssignment;
import dev.lanternfish.core.Json;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.model.Answer;
import dev.lanternfish.core.model.AnswerIdentity;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.core.model.ModelSettings;
import dev.lanternfish.core.model.Question;
import dev.lanternfish.core.statement.StatementContext;
import dev.lanternfish.gateway.provider.Result;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What one statement finds of one model in the store, and leaves there. Values are for everyone. A
 * row's failure is kept under a key that only this run of the statement looks for, so that it is
 * bought once, through replays and takeovers, and a call has one outcome wherever it is used.
 *
 * <p>Other statements store answers meanwhile. Before one replaces an answer, or fills a gap, it
 * keeps what was there for each open statement that may have seen it, under a key of that run's.
 * After a change of nodes it does not know them all, so it also keeps a {@link Predecessor}.
 *
 * <p>A materialized view has a namespace of its own. It copies what it misses there from the
 * model's common namespace, and leaves what it buys on both.
 */
final class Outcomes implements Flusher.Flushable {
  /** How long after its cache_ttl an answer is kept, for the statements that began in time. */
  private static final long GRACE_MILLIS = TimeUnit.DAYS.toMillis(1);

  /** What is kept for a statement under model_cache = 'only' where it found nothing. */
  private static final Stored GAP = new Stored(0, 0, 0, new byte[0]);

  private static final int FIRST_SEARCHES = 256;
  private static final int MOST_SEARCHES = 16_384;
  private static final byte[] MARK = {1};

  /** Added to the name of a question's mark by releases that also mark failed inputs. */
  private static final long FAILURES_MARKED = 1;

  private static final Result NOT_STORED =
      new Result.Failure(Answer.Reason.NOT_STORED, "model_cache is 'only'");

  /** Hears once what the store has. */
  interface Reader {
    Precedent precedent();

    void found(Result result, Frame.Source source);

    void missed();

    /** The store cannot tell, and the statement may not buy the answer. */
    void unknown();

    /** A file that the answer depends on cannot be read. */
    void unreadable(SqlException error);

    /** An answer that it may not use, and would replace. */
    void outdated(CacheNamespace namespace, Stored stored);

    /** What it has heard of so. */
    Replaced replaced();

    /** May come before either, if the store cannot tell for a while. */
    default void held() {}
  }

  private final AnswerStore storage;
  private final VectorSpaces spaces;
  private final Multimap<Long, Outcomes> open;
  private final Loop loop;
  private final Flusher flusher;
  private final StatementContext statement;
  private final Room.Share share;
  private final Model model;
  private final CacheNamespace namespace;
  private final long salt;
  private final @Nullable Outcomes common;
  private final FailureMarks failureMarks;
  private final long writer;
  private final long run;
  private final long startedAtMillis;
  private final Deque<Search> held = new ArrayDeque<>();
  private @Nullable CompletableFuture<VectorSpace> vectorSpace;
  private int queued;
  private int searching;
  private int mostSearching = FIRST_SEARCHES;
  private int largestValue = 1;

  /**
   * A shard is marked with the first failure or replaced answer that is kept in it for the run.
   * Until a look-up finds that it has no mark, each search there also looks for those. That finding
   * holds only while no other worker buys in the shard.
   */
  private BitSet checkedShards = new BitSet();

  private BitSet cleanShards = new BitSet();
  private final BitSet markedShards = new BitSet();
  private long contestNumber;

  /**
   * @param open all of this owner's, by namespace, among which this one stays until it is closed
   */
  Outcomes(
      AnswerStore storage,
      VectorSpaces spaces,
      Multimap<Long, Outcomes> open,
      Loop loop,
      Flusher flusher,
      StatementContext statement,
      Room.Share share,
      Model model) {
    this.storage = storage;
    this.spaces = spaces;
    this.open = open;
    this.loop = loop;
    this.flusher = flusher;
    this.statement = statement;
    this.share = share;
    this.model = model;
    namespace = CacheNamespace.of(model);
    salt = CacheNamespace.salt(model);
    failureMarks = new FailureMarks(model);
    // The view's keys are another user's then, whose other answers are not for this one.
    boolean foreign =
        model.sharing() == Model.Sharing.USER && statement.models().answersOf() != null;
    common =
        model.common() != null && model.reuseAnswers() && !foreign
            ? new Outcomes(storage, spaces, open, loop, flusher, statement, share, model.inCommon())
            : null;
    writer = ShardAssignment.hash(statement.id());
    // A failure under one cap says nothing about another.
    run =
        ShardAssignment.hash(
            statement.id() + " " + statement.models().run() + " " + model.maxOutputTokens());
    long now = loop.epochMillis();
    // Only in a job's first run is now() the statement's start, on which all owners then agree.
    startedAtMillis =
        !statement.job() || statement.models().run() > 0
            ? now
            : Math.clamp(statement.now().toEpochMilli(), now - GRACE_MILLIS, now);
    open.put(namespace.id(), this);
  }

  /**
   * While a miss would only join a long queue, look-ups go together, which saves waking the store's
   * thread for each message.
   */
  void lookUp(CallKey key, Question question, Reader reader, int queued) {
    Search search = new Search(key, question, reader);
    this.queued = queued;
    if (queued == 0 && held.isEmpty() && maySearch()) {
      search.start();
    } else {
      held.add(search);
      flusher.schedule(this, held.size(), queued);
    }
  }

  @Override
  public void flush() {
    while (maySearch() && held.poll() instanceof Search search) {
      search.start();
    }
    if (common != null) {
      common.flush();
    }
  }

  void close() {
    held.clear();
    open.remove(namespace.id(), this);
    if (common != null) {
      common.close();
    }
  }

  /** Stored answers are read only as fast as their askers take them. */
  private boolean maySearch() {
    return searching < mostSearching && !share.isBackedUp();
  }

  private void searched(@Nullable Stored found) {
    searching--;
    largestValue = Math.max(largestValue, found == null ? 0 : found.value().length);
    mostSearching =
        Math.min(mostSearching + 1, Math.clamp(Room.ANSWER_BYTES / largestValue, 1, MOST_SEARCHES));
    if (!held.isEmpty()) {
      flusher.schedule(this, held.size(), queued);
    }
  }

  /** The fallback gateway has owners of its own, whose answers come through the store. */
  void failingOver() {
    storage.expectOthers(namespace);
    if (common != null) {
      common.failingOver();
    }
  }

  /** Another owner may have had its shards for a while. */
  void assignmentsChanged() {
    checkedShards = new BitSet();
    cleanShards = new BitSet();
  }

  /**
   * Whose vectors the model's are. If the two namespaces differ, it is the one that does not admit
   * the offer. It completes on the loop, and at once after the first time.
   */
  CompletableFuture<VectorSpace> vectorSpace(VectorSpace offered) {
    return namespaceSpace(offered)
        .thenCompose(
            own ->
                common != null && own.admits(offered)
                    ? common.namespaceSpace(offered)
                    : completedFuture(own));
  }

  private CompletableFuture<VectorSpace> namespaceSpace(VectorSpace offered) {
    if (vectorSpace == null) {
      vectorSpace =
          spaces.fix(VectorSpace.key(model), offered).whenCompleteAsync((_, _) -> {}, loop);
    }
    return vectorSpace;
  }

  /**
   * An answer dates from its request. An owner that was frozen meanwhile then cannot replace what
   * its successor has bought and given to rows.
   */
  void store(
      CallKey key,
      Question question,
      Precedent precedent,
      Result.Value value,
      long sentAtNanos,
      Replaced replaced) {
    boolean mark = precedent.stored();
    long sentAtMillis =
        loop.epochMillis() - TimeUnit.NANOSECONDS.toMillis(loop.nanos() - sentAtNanos);
    keep(key, question, value, sentAtMillis, mark, replaced);
    if (common != null) {
      common.keep(keyOn(common, key), question, value, sentAtMillis, mark, replaced);
    }
  }

  /**
   * The statement takes a value that another has just stored. It stores that again as its own, if
   * it would not use the other's when it next looks.
   */
  void share(CallKey key, Question question, Result.Value value, Replaced replaced) {
    if (!wouldFindAgain(replaced)) {
      keep(key, question, value, loop.epochMillis(), false, replaced);
    }
  }

  /** Whether the statement would use the newest of these answers. */
  boolean wouldFindAgain(Replaced replaced) {
    return !(replaced.on(namespace) instanceof Stored newest) || reuse(newest) != null;
  }

  private CallKey keyOn(Outcomes other, CallKey key) {
    return other.namespace.turn(namespace.turn(key, salt), salt);
  }

  private void keep(
      CallKey key,
      Question question,
      Result.Value value,
      long atMillis,
      boolean mark,
      Replaced replaced) {
    Stored old = replaced.on(namespace);
    // The newest answer wins everywhere, whatever the clock of the old one's worker said.
    long stamp = Math.max(atMillis, old == null ? 0 : old.storedAtMillis() + 1);
    boolean replaces = old != null && stamp - old.storedAtMillis() < model.cacheTtl().toMillis();
    var stored = new Stored(stamp, expiry(), writer, value.bytes(), replaces);
    for (Outcomes other : open.get(namespace.id())) {
      if (other.writer != writer) {
        other.keepWhatItSaw(key, old, stored);
      }
    }
    if (old != null && old.writer() != writer) {
      var before = new Predecessor(old, loop.epochMillis());
      storage.put(namespace, Predecessor.keyOf(key, stored), before.toStored());
    }
    storage.put(namespace, key, stored);
    replaced.note(namespace, stored);
    if (mark) {
      put(CallKey.inShard(key.shard(), markOf(question) + FAILURES_MARKED), MARK);
    }
  }

  private void keepWhatItSaw(CallKey key, @Nullable Stored old, Stored next) {
    Stored seen = old != null && reuse(old) != null ? old : buysNothing() ? GAP : null;
    if (seen == null && old != null && markedShards.get(key.shard())) {
      // It cannot use this one, but the way back to its own may lead through it.
      seen = new Stored(old.storedAtMillis(), 0, old.writer(), GAP.value());
    }
    if (seen != null) {
      markShard(key.shard());
      storage.put(
          namespace,
          keyBefore(key, next),
          new Stored(
              seen.storedAtMillis(),
              loop.epochMillis() + GRACE_MILLIS,
              seen.writer(),
              seen.value()));
    }
  }

  /** Where this run keeps what an answer replaced. No later answer overwrites it. */
  private CallKey keyBefore(CallKey key, Stored next) {
    return key.derive(
        ShardAssignment.hash(run + " " + next.writer() + " " + next.storedAtMillis()));
  }

  void store(CallKey key, Question question, Result.Failure failure) {
    markShard(key.shard());
    put(failureKey(key, question), Json.write(failure));
  }

  private void markShard(int shard) {
    cleanShards.clear(shard);
    if (!markedShards.get(shard)) {
      markedShards.set(shard);
      put(CallKey.inShard(shard, run), MARK);
    }
  }

  void findFailureMark(
      CallKey key, Question question, Supplier<byte[]> text, Consumer<Call.FailureMark> listener) {
    CallKey mark = failureMarks.next(key, question, text);
    get(mark, found -> listener.accept(new Call.FailureMark(found != null, () -> put(mark, MARK))));
  }

  /** Whether any statement has had a value for the question, as far as these shards know. */
  void findEarlierAnswers(Question question, int[] shards, Consumer<Boolean> listener) {
    long mark = markOf(question);
    findMarks(
        shards,
        new long[] {mark, mark + FAILURES_MARKED},
        found -> listener.accept(!found.isEmpty()));
  }

  /** Whether the question's earlier values are all from a release that marked no failed input. */
  void findOnlyUnmarkedRuns(Question question, int[] shards, Consumer<Boolean> listener) {
    long mark = markOf(question);
    findMarks(
        shards,
        new long[] {mark + FAILURES_MARKED},
        recent -> {
          if (recent.stream().anyMatch(each -> each.writer() != writer)) {
            listener.accept(false);
          } else {
            findMarks(shards, new long[] {mark}, old -> listener.accept(!old.isEmpty()));
          }
        });
  }

  private void findMarks(int[] shards, long[] names, Consumer<List<Stored>> listener) {
    List<@Nullable Stored> found = new ArrayList<>();
    if (shards.length == 0) {
      listener.accept(List.of());
    }
    for (int shard : shards) {
      for (long name : names) {
        get(
            CallKey.inShard(shard, name),
            stored -> {
              found.add(stored);
              if (found.size() == shards.length * names.length) {
                listener.accept(found.stream().filter(Objects::nonNull).toList());
              }
            });
      }
    }
  }

  private long markOf(Question question) {
    return Hashing.farmHashFingerprint64().hashBytes(AnswerIdentity.of(model, question)).asLong();
  }

  private CallKey failureKey(CallKey key, Question question) {
    Question.Size size = question.size();
    return key.derive(size.requested() ? run - size.tokens() : run + size.tokens());
  }

  private void put(CallKey key, byte[] value) {
    storage.put(namespace, key, new Stored(loop.epochMillis(), expiry(), writer, value));
  }

  private long expiry() {
    return loop.epochMillis() + model.cacheTtl().toMillis() + GRACE_MILLIS;
  }

  private void get(CallKey key, Consumer<@Nullable Stored> listener) {
    storage.lookUp(
        namespace,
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
          public boolean needsNewest(Stored stored) {
            return false;
          }

          @Override
          public void found(@Nullable Stored stored) {
            listener.accept(stored);
          }
        });
  }

  private boolean isLarge() {
    return statement.job() || share.isLarge();
  }

  /** Also forgets which shards were clean, if a rival has come or gone. */
  private boolean isContested(int shard) {
    AnswerStore.Contest contest = storage.contest(namespace);
    if (contest.number() != contestNumber) {
      contestNumber = contest.number();
      assignmentsChanged();
    }
    return contest.shards().get(shard);
  }

  private boolean mayBeMarked(int shard) {
    if (isContested(shard)) {
      return true;
    }
    if (!checkedShards.get(shard)) {
      checkedShards.set(shard);
      BitSet clean = cleanShards;
      get(
          CallKey.inShard(shard, run),
          mark -> clean.set(shard, mark == null && !markedShards.get(shard)));
    }
    return !cleanShards.get(shard);
  }

  /** How the statement may use a stored answer, or null if it may not. */
  private Frame.@Nullable Source reuse(Stored stored) {
    if (stored.writer() == writer) {
      return Frame.Source.SHARED;
    }
    if (statement.models().cache() == ModelSettings.Cache.OFF) {
      return null;
    }
    long age = Math.max(0, startedAtMillis - stored.storedAtMillis());
    return age < model.cacheTtl().toMillis() ? Frame.Source.CACHED : null;
  }

  private boolean buysNothing() {
    return statement.models().cache() == ModelSettings.Cache.ONLY;
  }

  private void lacks(Reader reader) {
    if (buysNothing()) {
      // Neither shared nor a hit.
      reader.found(NOT_STORED, Frame.Source.PAID);
    } else {
      reader.missed();
    }
  }

  /** Copies an answer from the common namespace, unless it is a vector unlike those on this one. */
  private final class Loan implements Reader {
    private final Outcomes lender;
    private final CallKey key;
    private final Question question;
    private final Reader reader;

    Loan(Outcomes lender, CallKey key, Question question, Reader reader) {
      this.lender = lender;
      this.key = key;
      this.question = question;
      this.reader = reader;
    }

    @Override
    public Precedent precedent() {
      return reader.precedent();
    }

    @Override
    public void found(Result result, Frame.Source source) {
      if (!(result instanceof Result.Value value)) {
        reader.found(result, source);
      } else if (model.kind() == Model.Kind.EMBEDDING) {
        lender
            .namespaceSpace(VectorSpace.of("", value))
            .thenCompose(theirs -> namespaceSpace(theirs).thenApply(ours -> ours.admits(theirs)))
            .whenComplete(
                (comparable, error) -> {
                  if (error == null) {
                    take(comparable, value, source);
                  } else {
                    reader.unreadable(SqlException.from(error));
                  }
                });
      } else {
        take(true, value, source);
      }
    }

    private void take(boolean comparable, Result.Value value, Frame.Source source) {
      if (comparable) {
        keep(key, question, value, loop.epochMillis(), precedent().stored(), replaced());
        reader.found(value, source);
      } else {
        lacks(reader);
      }
    }

    @Override
    public void missed() {
      reader.missed();
    }

    @Override
    public void unknown() {
      reader.unknown();
    }

    @Override
    public void unreadable(SqlException error) {
      reader.unreadable(error);
    }

    @Override
    public void outdated(CacheNamespace on, Stored stored) {
      reader.outdated(on, stored);
    }

    @Override
    public Replaced replaced() {
      return reader.replaced();
    }

    @Override
    public void held() {
      reader.held();
    }
  }

  /** The run's own failure outranks a value that another statement has bought since. */
  private final class Search implements Lookup {
    private final CallKey key;
    private final Question question;
    private final Reader reader;
    private int pending = 1;
    private @Nullable Stored value;
    private @Nullable Stored failure;
    private boolean unknown;
    private long contestAtStart;

    Search(CallKey key, Question question, Reader reader) {
      this.key = key;
      this.question = question;
      this.reader = reader;
    }

    void start() {
      searching++;
      boolean contested = isContested(key.shard());
      contestAtStart = contestNumber;
      if (!contested && mayBeMarked(key.shard())) {
        pending++;
        findFailure(this::arrived);
      }
      storage.lookUp(namespace, this);
    }

    private void findFailure(Runnable then) {
      get(
          failureKey(key, question),
          stored -> {
            failure = stored;
            then.run();
          });
    }

    @Override
    public CallKey key() {
      return key;
    }

    @Override
    public boolean isOneOfMany() {
      return isLarge();
    }

    /** A client that stops reading must leave few calls behind, but a job has none. */
    @Override
    public void held() {
      if (statement.job()) {
        reader.held();
      }
    }

    @Override
    public boolean needsCertainty() {
      return buysNothing();
    }

    @Override
    public boolean accepts(Stored stored) {
      return sourceOf(stored) != null;
    }

    @Override
    public boolean needsNewest(Stored stored) {
      return stored.writer() != writer && accepts(stored);
    }

    private Frame.@Nullable Source sourceOf(Stored stored) {
      return stored.writer() != GAP.writer() && question.shape().isAnswer(stored.value())
          ? reuse(stored)
          : null;
    }

    @Override
    public void unknown() {
      unknown = true;
      arrived();
    }

    @Override
    public void found(@Nullable Stored stored) {
      value = stored;
      if (stored != null && !accepts(stored)) {
        reader.outdated(namespace, stored);
      }
      goBack(stored);
    }

    /** Goes back to what the statement may have seen before others replaced it. */
    private void goBack(@Nullable Stored found) {
      if (found == null || !mayBeMarked(key.shard())) {
        goToPredecessor(found);
        return;
      }
      get(
          keyBefore(key, found),
          before -> {
            if (before == null) {
              goToPredecessor(found);
              return;
            }
            if (before.writer() == GAP.writer() || accepts(before)) {
              value = before;
            }
            goBack(before);
          });
    }

    /** Only a job's now() is its own start. That of a query may be its transaction's. */
    private void goToPredecessor(@Nullable Stored found) {
      long began = statement.now().toEpochMilli();
      if (found == null || found.writer() == writer || found.storedAtMillis() < began) {
        arrived();
        return;
      }
      get(
          Predecessor.keyOf(key, found),
          kept -> {
            if (kept == null) {
              arrived();
              return;
            }
            Predecessor before = Predecessor.of(kept);
            boolean mayHaveSeen =
                before.answer().writer() == writer
                    || (statement.job() && before.outlasted(began, loop.epochMillis()));
            if (mayHaveSeen && accepts(before.answer())) {
              value = before.answer();
            }
            goBack(before.answer());
          });
    }

    /** A rival's call may have failed during the search, so its failure is looked for last. */
    private void arrived() {
      if (--pending > 0) {
        return;
      }
      if (failure == null && (isContested(key.shard()) || contestNumber != contestAtStart)) {
        findFailure(this::end);
      } else {
        end();
      }
    }

    private void end() {
      searched(value);
      if (failure != null) {
        reader.found(Json.read(failure.value(), Result.Failure.class), Frame.Source.SHARED);
      } else if (value != null && sourceOf(value) instanceof Frame.Source source) {
        reader.precedent().found();
        reader.found(new Result.Value(value.value()), source);
      } else if (unknown && buysNothing()) {
        reader.unknown();
      } else if (common != null) {
        common.lookUp(
            keyOn(common, key), question, new Loan(common, key, question, reader), queued);
      } else {
        lacks(reader);
      }
    }
  }
}
