package dev.lanternfish.calls.owner;

import dev.lanternfish.calls.answers.AnswerStore;
import dev.lanternfish.calls.books.Account;
import dev.lanternfish.calls.books.Accounts;
import dev.lanternfish.calls.wire.CallKey;
import dev.lanternfish.calls.wire.Flusher;
import dev.lanternfish.calls.wire.Frame;
import dev.lanternfish.cluster.Cluster;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.StatementContext;
import dev.lanternfish.core.model.CallSite;
import dev.lanternfish.core.model.Question;
import dev.lanternfish.net.Link;
import dev.lanternfish.net.Transport;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** A node's owning side. It takes asks for any shard, up to a bound in bytes. */
public final class Owner {
  /** The last quarter of the memory is kept for statements that hold less than this share. */
  private static final int SMALL_TENANT_ONE_IN = 64;

  private final Accounts accounts;
  private final AnswerStore answers;
  private final Flusher flusher;
  private final Gateways gateways;
  private final long memoryBytes;
  private final Map<Link, AskerLink> links = new HashMap<>();
  private final Map<Account, Tenant> tenants = new HashMap<>();
  private final Map<CallKey, Flight> flights = new HashMap<>();
  private final AtomicLong bytes = new AtomicLong();

  /** {@code environment} holds the gateways' keys. */
  public Owner(
      Transport transport,
      Cluster cluster,
      Accounts accounts,
      AnswerStore answers,
      Flusher flusher,
      Map<String, String> environment,
      long memoryBytes) {
    this.accounts = accounts;
    this.answers = answers;
    this.flusher = flusher;
    this.memoryBytes = memoryBytes;
    gateways = new Gateways(transport, cluster, environment);
  }

  /** Any thread. */
  public long callsInFlight() {
    return gateways.inFlight();
  }

  /** Any thread. */
  public long bufferedBytes() {
    return bytes.get();
  }

  public void receive(Link from, List<Frame> frames) {
    AskerLink link = links.computeIfAbsent(from, _ -> new AskerLink(from, flusher));
    long now = System.nanoTime();
    for (Frame frame : frames) {
      receive(link, (Frame.ToOwner) frame, now);
    }
  }

  private void receive(AskerLink link, Frame.ToOwner frame, long now) {
    switch (frame) {
      case Frame.Ask ask -> ask(link.inlet(ask.lane()), ask, now);
      case Frame.Peek peek -> peek(link.inlet(peek.lane()), peek, now);
      case Frame.Open open -> link.inlets.put(open.lane(), new Inlet(open, link));
      case Frame.Options(int lane, Question question) -> link.inlet(lane).use(question);
      case Frame.Withdraw(int lane, int id) -> {
        if (link.inlet(lane).waiters.get(id) instanceof Waiter waiter) {
          waiter.withdraw();
        }
      }
      case Frame.Recall(int lane, int id) -> {
        if (link.inlet(lane).waiters.get(id) instanceof Waiter waiter && !waiter.flight.isSent()) {
          waiter.giveBack(false);
        }
      }
      case Frame.Close(int lane) -> {
        link.inlet(lane).close();
        link.inlets.remove(lane);
      }
      case Frame.Ping() -> link.send(new Frame.Pong(), 1, 0);
    }
  }

  public void closed(Link from) {
    if (links.remove(from) instanceof AskerLink link) {
      link.inlets.values().forEach(Inlet::close);
    }
  }

  private void ask(Inlet inlet, Frame.Ask ask, long now) {
    Flight flight = flights.get(ask.key());
    Site site =
        enter(inlet, ask.id(), flight == null ? Flight.bytes(ask.text().length()) : Waiter.BYTES);
    if (site == null) {
      return;
    }
    if (flight == null) {
      // A decoded frame's text is the whole of its array.
      flight = new Flight(this, ask.key(), inlet.prompt(site), ask.text().byteArray(), site.tenant);
      flights.put(ask.key(), flight);
      site.lookUp(flight);
    }
    flight.join(new Waiter(inlet, ask.id(), site, flight, now));
  }

  private void peek(Inlet inlet, Frame.Peek peek, long now) {
    Site site = enter(inlet, peek.id(), Peek.BYTES);
    if (site == null) {
      return;
    }
    if (flights.get(peek.key()) instanceof Flight flight) {
      flight.join(new Waiter(inlet, peek.id(), site, flight, now));
    } else {
      site.tenant.startPeek();
      site.lookUp(new Peek(inlet, peek.id(), site, peek.key()));
    }
  }

  /**
   * The site of an ask that needs so many bytes, or null once the asker is told why it has none.
   */
  private @Nullable Site enter(Inlet inlet, int id, long size) {
    Site site = inlet.site(this);
    if (site.failure() instanceof SqlException failure) {
      inlet.fail(failure);
      return null;
    }
    if (!admits(site.tenant, size)) {
      inlet.send(new Frame.Returned(inlet.lane, id, true));
      return null;
    }
    return site;
  }

  /** A statement that holds nothing gets in whatever its size, so that none waits for ever. */
  private boolean admits(Tenant tenant, long size) {
    long held = bytes.getPlain();
    boolean small =
        tenant.bytes() == 0 || tenant.bytes() + size <= memoryBytes / SMALL_TENANT_ONE_IN;
    return small ? held < memoryBytes : held + size <= memoryBytes / 4 * 3;
  }

  Site site(StatementContext statement, CallSite callSite) {
    Tenant tenant = tenants.computeIfAbsent(accounts.of(statement), this::admit);
    return tenant.sites.computeIfAbsent(
        callSite,
        _ -> {
          Dispatcher dispatcher = gateways.dispatcher(callSite.model().gateway());
          Site site = new Site(tenant, callSite, dispatcher, answers, flusher);
          dispatcher.add(site);
          return site;
        });
  }

  private Tenant admit(Account account) {
    Tenant tenant = new Tenant(this, account);
    account.attach(tenant);
    return tenant;
  }

  void hold(long change) {
    bytes.setRelease(bytes.getPlain() + change);
  }

  void forget(Flight flight) {
    flights.remove(flight.key());
  }

  void forget(Tenant tenant) {
    tenants.remove(tenant.account);
  }
}
