package dev.lanternfish.calls.owner;

import dev.lanternfish.calls.books.Account;
import dev.lanternfish.calls.books.Amount;
import dev.lanternfish.cluster.Permits;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.StatementContext;
import dev.lanternfish.core.model.Answer;
import dev.lanternfish.core.model.Gateway;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.gateway.http.Credentials;
import dev.lanternfish.gateway.http.GatewayClient;
import dev.lanternfish.gateway.http.Target;
import dev.lanternfish.gateway.provider.Prompt;
import dev.lanternfish.gateway.provider.Result;
import dev.lanternfish.net.Transport;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Sends one gateway's requests. A request waits in the fair queue until it has a lease, budget, a
 * connection and a permit all at once, and is then written: nothing queues after the permit.
 */
final class Dispatcher {
  private static final long TICK_MILLIS = 25;

  /** Permits are taken in small bursts, which saves wake-ups and system calls. */
  private static final long SHORTEST_SLEEP = TimeUnit.MILLISECONDS.toNanos(10);

  /** A write may follow its lease check this late, and still be within 2 s of a cancel. */
  private static final long LATEST_WRITE = TimeUnit.MILLISECONDS.toNanos(400);

  private enum Step {
    SENT,
    SKIP_SITE,
    WAIT
  }

  final GatewayClient client;
  private final EventLoop loop;
  private final Permits permits;
  private final Outcomes outcomes;
  private final GatewayMeters meters;
  private final Credentials credentials;
  private final Map<String, ModelPath> paths = new HashMap<>();
  private final FairQueue<Site> queue = new FairQueue<>();
  private final Set<Site> sites = new LinkedHashSet<>();
  private final List<Account> unwritten = new ArrayList<>();
  private long unwrittenSince;
  private boolean pumpScheduled;
  private boolean ticking;

  Dispatcher(
      Gateway gateway,
      Map<String, String> environment,
      Transport transport,
      Permits permits,
      GatewayMeters meters) {
    this.permits = permits;
    this.meters = meters;
    loop = transport.group().next();
    outcomes = new Outcomes(loop);
    client = new GatewayClient(transport, gateway, Permits.DELIVERY_TIMEOUT, () -> pumpIn(0));
    credentials = new Credentials(gateway, environment);
  }

  ModelPath path(Model model) {
    return paths.computeIfAbsent(model.remoteName(), _ -> new ModelPath());
  }

  List<Site> sites() {
    return List.copyOf(sites);
  }

  void add(Site site) {
    sites.add(site);
    tickLater();
  }

  void forget(Site site) {
    sites.remove(site);
    if (sites.isEmpty()) {
      paths.values().forEach(ModelPath::forgetFailures);
    }
  }

  void offer(Site site) {
    StatementContext statement = site.statement();
    queue.offer(site, statement.job(), statement.user(), statement.id());
    pumpIn(0);
  }

  private void tickLater() {
    if (!ticking && !sites.isEmpty()) {
      ticking = true;
      loop.schedule(this::tick, TICK_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  private void tick() {
    ticking = false;
    tickLater();
    long now = System.nanoTime();
    sites.forEach(site -> site.tick(now));
  }

  private void pumpIn(long nanos) {
    if (!pumpScheduled) {
      pumpScheduled = true;
      loop.schedule(this::pump, nanos, TimeUnit.NANOSECONDS);
    }
  }

  private void pump() {
    pumpScheduled = false;
    sendWhatMayGo();
  }

  private void sendWhatMayGo() {
    int unflushed = 0;
    while (queue.peek() instanceof Site site) {
      Step step = serve(site);
      if (step == Step.WAIT) {
        break;
      }
      if (step == Step.SKIP_SITE) {
        queue.drop();
      } else {
        queue.served();
        if (++unflushed >= permits.mostPerWrite()) {
          unflushed = 0;
          client.write(this::mayStillWrite);
          unwritten.clear();
        }
      }
    }
    client.flush(this::mayStillWrite);
    unwritten.clear();
  }

  /** False if this process froze after it checked the leases, and one has run out meanwhile. */
  private boolean mayStillWrite() {
    return System.nanoTime() - unwrittenSince < LATEST_WRITE
        || unwritten.stream().allMatch(Account::maySend);
  }

  private Step serve(Site site) {
    long heaviest = permits.heaviestRequest();
    Request request = site.take(System.nanoTime(), heaviest);
    if (request == null) {
      return Step.SKIP_SITE;
    }
    long tokens = Request.tokens(request.prompt, request.texts);
    if (tokens > heaviest && request.flights.size() == 1 && !request.isOpen()) {
      String message = "the request has more tokens than the gateway's tokens_per_minute allows";
      request
          .flights
          .getFirst()
          .complete(new Result.Failure(Answer.Reason.INPUT_TOO_LONG, message), site);
      return Step.SENT;
    }
    Step step;
    try {
      step = send(site, request, tokens, credentials.target(System.nanoTime()));
    } catch (SqlException noCredentials) {
      site.putBack(request);
      site.fail(noCredentials);
      return Step.SKIP_SITE;
    }
    if (step != Step.SENT) {
      site.putBack(request);
    }
    return step;
  }

  private Step send(Site site, Request request, long tokens, Target target) {
    Account account = site.tenant.account;
    Amount worstCase = request.worstCase(site.model);
    if (!account.allowance().covers(worstCase)) {
      if (!request.isOpen() && account.allowance().need(worstCase)) {
        account.reportSoon();
      }
      return Step.SKIP_SITE;
    }
    if (!client.ready(1 + site.sendable())) {
      return Step.WAIT;
    }
    Permits.Permit permit = permits.tryAcquire(tokens);
    if (permit == null) {
      pumpIn(Math.max(SHORTEST_SLEEP, permits.nanosUntilRetry(tokens)));
      permits.onFreeSlot(() -> loop.execute(this::sendWhatMayGo));
      return Step.WAIT;
    }
    Prompt.Encoded encoded = request.prompt.encode(request.texts, request.cap());
    Attempt attempt =
        new Attempt(request, site, permit, worstCase, outcomes, meters, encoded.decoder());
    if (!permit.isValid() || !account.maySend()) {
      permit.finished();
      return Step.SKIP_SITE;
    }
    if (request.isProbe()) {
      site.path.probed(attempt.sentAt);
    }
    unwrittenSince = unwritten.isEmpty() ? attempt.sentAt : unwrittenSince;
    unwritten.add(account);
    attempt.send(client, target, encoded.post());
    return Step.SENT;
  }
}
