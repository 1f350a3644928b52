package dev.lanternfish.calls.owner;

import dev.lanternfish.calls.answers.AnswerStore;
import dev.lanternfish.calls.answers.Shelf;
import dev.lanternfish.calls.answers.Stored;
import dev.lanternfish.calls.books.Tally;
import dev.lanternfish.calls.wire.CallKey;
import dev.lanternfish.calls.wire.Flusher;
import dev.lanternfish.calls.wire.Frame;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.StatementContext;
import dev.lanternfish.core.model.CallSite;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.core.model.Question;
import dev.lanternfish.gateway.provider.Prompt;
import dev.lanternfish.gateway.provider.Result;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One call site of one statement at one owner: its queue, and the open requests that it wants. */
final class Site {
  /** How long a batch that is not full waits for more inputs. */
  private static final long BATCH_LINGER = TimeUnit.MILLISECONDS.toNanos(20);

  private static final int EMBEDDING_BATCH_BYTES = 128 << 10;
  private static final int PACK_BYTES = 32 << 10;

  /** A replay needs the statement's own answers, even of a model whose cache_ttl is zero. */
  private static final long SHORTEST_KEEP_MILLIS = TimeUnit.DAYS.toMillis(1);

  final Tenant tenant;
  final Model model;
  final Tally tally;
  final ModelPath path;
  final Set<Inlet> inlets = new HashSet<>();
  final Set<Request> watched = new LinkedHashSet<>();
  private final Dispatcher dispatcher;
  private final AnswerStore answers;
  private final Shelf shelf;
  private final Lookups lookups;
  private final Deque<Flight> queue = new ArrayDeque<>();
  private final Deque<Request> stragglers = new ArrayDeque<>();
  private @Nullable Prompt latestPrompt;
  private @Nullable SqlException failure;
  private boolean everAnswered;

  Site(
      Tenant tenant,
      CallSite callSite,
      Dispatcher dispatcher,
      AnswerStore answers,
      Flusher flusher) {
    this.tenant = tenant;
    this.dispatcher = dispatcher;
    this.answers = answers;
    model = callSite.model();
    tally = tenant.account.tally(callSite);
    path = dispatcher.path(model);
    shelf = Shelf.of(model);
    lookups = new Lookups(answers, shelf, flusher);
  }

  StatementContext statement() {
    return tenant.account.statement();
  }

  Prompt prompt(Question question) {
    if (latestPrompt == null || !latestPrompt.question().equals(question)) {
      latestPrompt = path.provider.prompt(model, question);
    }
    return latestPrompt;
  }

  void lookUp(AnswerStore.Lookup lookup) {
    lookups.add(lookup, backlog());
  }

  /** How the statement may use a stored answer, or null if it may not. */
  Frame.@Nullable Source reuse(Stored stored) {
    if (stored.writer() == tenant.writer) {
      return Frame.Source.SHARED;
    }
    if (!statement().models().cache()) {
      return stored.storedAtMillis() > tenant.startedAtMillis ? Frame.Source.SHARED : null;
    }
    long age = Math.max(0, System.currentTimeMillis() - stored.storedAtMillis());
    return age < model.cacheTtl().toMillis() ? Frame.Source.CACHED : null;
  }

  void store(CallKey key, Result.Value value) {
    everAnswered = true;
    long now = System.currentTimeMillis();
    long expiresAt = now + Math.max(SHORTEST_KEEP_MILLIS, model.cacheTtl().toMillis());
    answers.put(shelf, key, new Stored(now, expiresAt, tenant.writer, value.bytes()));
  }

  /** Whether its kind of request is known to work. */
  boolean wasEverAnswered() {
    return everAnswered;
  }

  void enqueue(Flight flight) {
    tenant.fed(flight.queuedAt());
    queue.addLast(flight);
    offerIfDue();
  }

  void enqueueFirst(Flight flight) {
    queue.addFirst(flight);
    offerIfDue();
  }

  /** A longer queue is in the fair queue already, or waits for something that the tick retries. */
  private void offerIfDue() {
    if (queue.size() == 1 || queue.size() == path.groupLimit(model)) {
      offer();
    }
  }

  void offer() {
    if (!queue.isEmpty() || !stragglers.isEmpty()) {
      dispatcher.offer(this);
    }
  }

  int backlog() {
    return queue.size();
  }

  int sendable() {
    return Math.ceilDiv(queue.size(), path.groupLimit(model)) + stragglers.size();
  }

  /** What it would send now. It must be sent or {@link #putBack} straight away. */
  @Nullable Request take(long now, long heaviestRequest) {
    while (!queue.isEmpty() && !queue.getFirst().isQueuedFor(this)) {
      queue.removeFirst();
    }
    if (!tenant.account.maySend()) {
      return null;
    }
    if (path.isInDoubt()) {
      return !queue.isEmpty() && path.isProbeDue(now) ? Request.probe(path.provider, model) : null;
    }
    if (!queue.isEmpty()) {
      return gather(now, heaviestRequest);
    }
    while (tally.hedgesLeft() > 0 && stragglers.poll() instanceof Request straggler) {
      if (straggler.isDueForHedge(this, now)) {
        return straggler;
      }
    }
    return null;
  }

  private @Nullable Request gather(long now, long heaviestRequest) {
    Flight first = queue.getFirst();
    int limit = Math.min(path.groupLimit(model), first.setbacks.groupLimit);
    if (queue.size() < limit && !first.wasEverSent() && now - first.queuedAt() < BATCH_LINGER) {
      return null;
    }
    boolean embedding = model.kind() == Model.Kind.EMBEDDING;
    long bytes = 0;
    long tokens = 0;
    List<Flight> flights = new ArrayList<>(Math.min(limit, queue.size()));
    while (flights.size() < limit && queue.peek() instanceof Flight next) {
      if (next.isQueuedFor(this)) {
        bytes += next.text().length;
        tokens += limit == 1 ? 0 : Request.tokens(next.prompt, List.of(next.text()));
        boolean fits =
            bytes <= (embedding ? EMBEDDING_BATCH_BYTES : PACK_BYTES)
                && tokens <= heaviestRequest / 4
                && next.setbacks.groupLimit == first.setbacks.groupLimit
                && next.prompt.question().equals(first.prompt.question());
        if (!fits && !flights.isEmpty()) {
          break;
        }
        next.hold();
        flights.add(next);
      }
      queue.removeFirst();
    }
    return Request.of(flights);
  }

  void putBack(Request request) {
    if (request.isOpen()) {
      stragglers.addFirst(request);
      return;
    }
    for (Flight flight : request.flights.reversed()) {
      flight.release();
      queue.addFirst(flight);
    }
  }

  /** Looks for stragglers, once they are all that the statement waits for. */
  void tick(long now) {
    stragglers.clear();
    if (tally.hedgeAfterNanos() > 0 && tenant.hasRunDry(now)) {
      for (Request request : watched) {
        if (request.isDueForHedge(this, now)) {
          stragglers.add(request);
        }
      }
    }
    tally.wantHedges(stragglers.size());
    if (stragglers.size() > tally.hedgesLeft()) {
      tenant.account.reportSoon();
    }
    offer();
  }

  void announceOutage(String cause) {
    for (Inlet inlet : inlets) {
      if (!inlet.waiters.isEmpty()) {
        inlet.send(new Frame.Outage(inlet.lane, cause));
      }
    }
  }

  @Nullable SqlException failure() {
    return failure;
  }

  void fail(SqlException error) {
    if (failure == null) {
      failure = error;
      inlets.forEach(inlet -> inlet.fail(error));
    }
  }

  /** Requests that another live statement shares go on. */
  void end() {
    inlets.forEach(Inlet::returnAll);
    inlets.clear();
    List.copyOf(watched).forEach(request -> request.removeWatcher(this));
    queue.clear();
    stragglers.clear();
    dispatcher.forget(this);
  }
}
