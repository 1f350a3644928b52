package dev.lanternfish.calls.batch;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.MoreExecutors;
import dev.lanternfish.calls.request.RequestForm;
import dev.lanternfish.calls.send.TokenLoad;
import dev.lanternfish.calls.wire.CallKey;
import dev.lanternfish.core.model.Deferral;
import dev.lanternfish.gateway.provider.Outcome;
import dev.lanternfish.gateway.provider.Prompt;
import dev.lanternfish.store.ObjectStore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The calls without a stored answer that one survey has found at this owner. It lives on the loop,
 * and has them written on another thread.
 */
public final class Shortfall {
  private static final int MOST_UNWRITTEN_BYTES = 8 << 20;

  /** The inputs of a request that has room for more. */
  private static final class Draft {
    final Prompt prompt;
    final int packCheck;
    final List<String> names;
    final BatchLine.@Nullable Context context;
    final List<CallKey> keys = new ArrayList<>();
    final List<byte[]> texts = new ArrayList<>();
    long bytes;

    Draft(RequestForm form, List<String> names) {
      this.names = names;
      prompt = form.prompt();
      packCheck = form.packCheck();
      context =
          form.contextTokens() > Outcome.Undercount.SMALLEST_CONTEXT
              ? new BatchLine.Context(prompt.model().gateway().name(), form.contextTokens())
              : null;
    }
  }

  private final ObjectStore store;
  private final Deferral.Survey survey;
  private final SeenKeys seen = new SeenKeys();
  private final Map<Integer, Draft> drafts = new HashMap<>();
  private final Map<String, Set<Integer>> shards = new HashMap<>();
  private final AtomicLong unwrittenBytes = new AtomicLong();

  // Only this executor touches the rest.
  private final Executor writing;
  private final Map<Integer, BatchWriter> writers = new TreeMap<>();
  private @Nullable RuntimeException failure;

  Shortfall(ObjectStore store, Deferral.Survey survey, Executor blocking) {
    this.store = store;
    this.survey = survey;
    writing = MoreExecutors.newSequentialExecutor(blocking);
  }

  public boolean contains(CallKey key) {
    return seen.contains(key);
  }

  /** False while the store is behind. */
  public boolean hasRoom() {
    return unwrittenBytes.get() < MOST_UNWRITTEN_BYTES;
  }

  /**
   * @param names see {@link BatchLine#names}
   */
  public void add(int site, RequestForm form, List<String> names, CallKey key, byte[] text) {
    seen.add(key);
    shards
        .computeIfAbsent(form.prompt().model().pool().id(), _ -> new HashSet<>())
        .add(key.shard());
    if (drafts.get(site) instanceof Draft last
        && (last.bytes + text.length > form.mostBytes()
            || form.goesAlone(text.length)
            || !last.prompt.question().equals(form.prompt().question()))) {
      endDraft(site);
    }
    Draft draft = drafts.computeIfAbsent(site, _ -> new Draft(form, names));
    draft.keys.add(key);
    draft.texts.add(text);
    draft.bytes += text.length;
    if (draft.keys.size() >= form.mostRows() || form.goesAlone(text.length)) {
      endDraft(site);
    }
  }

  CompletableFuture<Boolean> isSound() {
    return CompletableFuture.supplyAsync(() -> failure == null, writing);
  }

  CompletableFuture<Listing> finish() {
    List.copyOf(drafts.keySet()).forEach(this::endDraft);
    return CompletableFuture.supplyAsync(
        () -> {
          if (failure != null) {
            throw failure;
          }
          return new Listing(
              writers.values().stream().flatMap(writer -> writer.finish().stream()).toList(),
              shards);
        },
        writing);
  }

  void close() {
    writing.execute(() -> writers.values().forEach(BatchWriter::close));
  }

  private void endDraft(int site) {
    Draft draft = requireNonNull(drafts.remove(site));
    Prompt prompt = draft.prompt;
    BatchLine line =
        BatchLine.of(prompt, draft.keys, draft.texts, draft.packCheck, draft.names, draft.context);
    TokenLoad load = line.load(prompt);
    unwrittenBytes.addAndGet(line.body().length());
    writing.execute(
        () -> {
          try {
            if (failure == null) {
              writers
                  .computeIfAbsent(site, _ -> new BatchWriter(store, survey, site, prompt.model()))
                  .add(line, load);
            }
          } catch (RuntimeException e) {
            failure = e;
          }
          unwrittenBytes.addAndGet(-line.body().length());
        });
  }
}
