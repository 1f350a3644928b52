package dev.lanternfish.calls.batch;

import static java.util.Objects.requireNonNull;

import dev.lanternfish.calls.request.WordOverlap;
import dev.lanternfish.calls.wire.CallKey;
import dev.lanternfish.core.ScratchFile;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.model.Answer;
import dev.lanternfish.core.model.CallStats;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.core.model.Tier;
import dev.lanternfish.gateway.Providers;
import dev.lanternfish.gateway.batch.BatchApi;
import dev.lanternfish.gateway.batch.BatchException;
import dev.lanternfish.gateway.batch.BatchException.Kind;
import dev.lanternfish.gateway.batch.RemoteBatch;
import dev.lanternfish.gateway.http.Reply;
import dev.lanternfish.gateway.provider.Outcome;
import dev.lanternfish.gateway.provider.Prompt;
import dev.lanternfish.gateway.provider.Provider;
import dev.lanternfish.gateway.provider.Result;
import dev.lanternfish.gateway.provider.Signature;
import dev.lanternfish.gateway.provider.TokenUsage;
import dev.lanternfish.store.ObjectStore;
import io.airlift.slice.Slices;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Matches one batch's result lines with its requests, adds up the bill, and delivers the outcomes.
 */
final class BatchCollector implements BatchApi.Results, AutoCloseable {
  private static final int DELIVERY_BYTES = 1 << 20;
  private static final int ITEM_BYTES = 128;

  private final BatchTask task;
  private final Model model;
  private final Delivery.Sink sink;
  private final Provider provider = Providers.create();

  // The replies come in any order, so they wait on disk. The arrays are by request.
  private final ScratchFile replies;
  private final long[] offsets;
  private final int[] lengths;
  private final int[] copies;

  private boolean usesOwnName;

  /**
   * The most input tokens counted under each name. That server's context holds at least so many.
   */
  private final Map<String, Long> contexts = new HashMap<>();

  private @Nullable Prompt prompt;
  private @Nullable Delivery pending;
  private long pendingBytes;
  private CallStats bill = CallStats.ZERO;
  private int answers;
  private int firstUnbilled;

  BatchCollector(BatchTask task, Delivery.Sink sink, Path scratch) {
    this.task = task;
    model = task.purchase().model();
    this.sink = sink;
    replies = new ScratchFile(scratch);
    offsets = new long[task.file().requests()];
    lengths = new int[offsets.length];
    copies = new int[offsets.length];
  }

  @Override
  public void accept(int request, @Nullable Reply reply) {
    if (request >= 0 && request < copies.length) {
      copies[request]++;
      if (reply != null) {
        offsets[request] = replies.append(Slices.wrappedBuffer(reply.body()));
        lengths[request] = reply.body().length;
        if (model.kind() == Model.Kind.CHAT) {
          Signature signature = provider.signature(model.gateway().api(), reply.body());
          usesOwnName |= !signature.countsNothing() && signature.names(model);
          long counted = provider.usage(model.gateway().api(), reply.body(), 0, 0).inputTokens();
          contexts.merge(signature.name(), counted, Math::max);
        }
      }
    }
  }

  /** Delivers all that it can read, and reports a fault unless that is all there is. Blocks. */
  BatchTask.Report collect(BatchApi api, ObjectStore store) {
    RemoteBatch remote = requireNonNull(task.remote());
    BatchException fault = download(api, remote);
    try {
      BatchLines.read(store, task.file(), this::match);
    } catch (SqlException e) {
      if (!BatchLines.isLost(e)) {
        throw e;
      }
      fault = new BatchException(Kind.MISSING, String.valueOf(e.getMessage()));
      chargeUnmatched();
    }
    flush();
    sink.finish();
    int unread = remote.succeeded() == null && remote.wasCutShort() ? 0 : lacking(remote);
    var receipt = new BatchTask.Receipt(bill, answers, 0).withUnread(unread, task.file(), model);
    return fault == null
        ? new BatchTask.Report(null, receipt, null, null)
        : new BatchTask.Report(null, receipt, fault.kind(), fault.getMessage());
  }

  /** Why some replies are lacking, if any are. A file that holds none of them does not matter. */
  private @Nullable BatchException download(BatchApi api, RemoteBatch remote) {
    try {
      api.results(task.tag(), remote.id(), this);
    } catch (BatchException e) {
      return lacking(remote) == 0 ? null : e;
    }
    int lacking = lacking(remote);
    return lacking == 0
        ? null
        : new BatchException(Kind.MISSING, "its results lack " + lacking + " lines");
  }

  /** By the provider's count of replies. Without one, every request should have a line. */
  private int lacking(RemoteBatch remote) {
    if (remote.succeeded() instanceof Integer succeeded) {
      long read = Arrays.stream(lengths).filter(length -> length > 0).count();
      return (int) Math.max(0, Math.min(succeeded, lengths.length) - read);
    }
    return (int) Arrays.stream(copies).filter(lines -> lines == 0).count();
  }

  /** A reply whose request is lost answers nothing, but the provider has billed it. */
  private void chargeUnmatched() {
    long input = Math.ceilDiv(task.file().inputTokens(), lengths.length);
    long output = Math.ceilDiv(task.file().outputCaps(), lengths.length);
    for (int request = firstUnbilled; request < lengths.length; request++) {
      if (lengths[request] > 0) {
        byte[] reply = replies.read(offsets[request], lengths[request]);
        charge(provider.usage(model.gateway().api(), reply, input, output));
      }
    }
  }

  private void charge(TokenUsage reported) {
    TokenUsage usage = reported.in(Tier.BATCH);
    bill =
        bill.plus(
            new CallStats(
                    1, 0, 0, 0, 0, usage.inputTokens(), usage.outputTokens(), usage.cost(model))
                .withCached(usage.cachedTokens()));
  }

  private void match(BatchLine line, int request) {
    if (lengths[request] == 0) {
      return;
    }
    if (prompt == null || !prompt.question().equals(line.question())) {
      prompt = provider.prompt(model, line.question());
    }
    Prompt.Encoded again = prompt.encode(line.texts(), line.cap(), Tier.BATCH);
    Outcome outcome =
        again
            .decoder()
            .decode(
                new Reply(
                    200, Duration.ZERO, false, replies.read(offsets[request], lengths[request])));
    charge(outcome.usage());
    firstUnbilled = request + 1;
    if (copies[request] == 1
        && task.keepAnswers()
        && outcome instanceof Outcome.Answered reply
        && reply.within(contextTokens(reply, line)) instanceof Outcome.Answered answered
        && answered.undercount() == null
        && !isByAnother(answered.signature(), line)) {
      // A line that ran out while reasoning has just raised the cap that a live call would get.
      boolean hadRoom = line.cap() >= BatchLine.fullCap(prompt, line.texts());
      take(
          line,
          answered,
          hadRoom && Arrays.equals(again.post().body(), line.bodyFor(model.remoteName())));
    }
  }

  private long contextTokens(Outcome.Answered reply, BatchLine line) {
    return Math.max(
        contexts.getOrDefault(reply.signature().name(), 0L), line.contextTokensOn(model.route()));
  }

  /** The owners judge the rest, since they may know the model's name from live calls. */
  private boolean isByAnother(Signature reply, BatchLine line) {
    if (reply.name().isEmpty()) {
      return false;
    }
    return usesOwnName
        ? !reply.names(model)
        : reply.countsNothing()
            && !isOfLiveName(reply, line)
            && !(line.names() instanceof List<String> names && names.isEmpty());
  }

  private static boolean isOfLiveName(Signature reply, BatchLine line) {
    return line.names() instanceof List<String> names
        ? names.contains(reply.stem())
        : !reply.countsNothing();
  }

  /**
   * @param plainWording whether the request took no short cut that could be a failure's cause
   */
  private void take(BatchLine line, Outcome.Answered answered, boolean plainWording) {
    String servedBy = answered.servedBy(model);
    if (pending != null
        && (pendingBytes > DELIVERY_BYTES
            || !pending.question().equals(line.question())
            || !pending.servedBy().equals(servedBy))) {
      flush();
    }
    if (pending == null) {
      boolean agreed = usesOwnName || isOfLiveName(answered.signature(), line);
      pending = new Delivery(task.purchase(), line.question(), servedBy, agreed, new ArrayList<>());
    }
    BitSet suspects = suspects(line, answered.results());
    for (int i = suspects.nextClearBit(0);
        i < line.keys().size();
        i = suspects.nextClearBit(i + 1)) {
      CallKey key = line.keys().get(i);
      pendingBytes += ITEM_BYTES;
      switch (answered.results().get(i)) {
        case Result.Value(byte[] value) -> {
          pending.items().add(new Delivery.Item(key, value, null, false, line.packCheck()));
          pendingBytes += value.length;
        }
        case Result.Failure failure -> {
          if (plainWording
              || failure.reason() == Answer.Reason.REFUSED
              || failure.reason() == Answer.Reason.FILTERED) {
            pending.items().add(new Delivery.Item(key, null, failure, false, 0));
          }
        }
      }
    }
  }

  /** The packed answers that read as if they were about another row. */
  private BitSet suspects(BatchLine line, List<Result> results) {
    if (results.size() == 1
        || model.kind() == Model.Kind.EMBEDDING
        || line.question().shape().hasFewValues()) {
      return new BitSet();
    }
    return new WordOverlap(
            results.stream().map(each -> ((Result.Value) each).bytes()).toList(), line.texts())
        .suspects();
  }

  private void flush() {
    if (pending != null && !pending.items().isEmpty()) {
      if (pending.items().stream().allMatch(item -> item.value() == null)) {
        pending
            .items()
            .replaceAll(item -> new Delivery.Item(item.key(), null, item.failure(), true, 0));
      }
      sink.add(pending);
      answers += pending.items().size();
    }
    pending = null;
    pendingBytes = 0;
  }

  @Override
  public void close() {
    replies.close();
  }
}
