package dev.lanternfish.calls.flight;

import com.google.common.cache.CacheBuilder;
import dev.lanternfish.calls.answers.AnswerStore;
import dev.lanternfish.calls.batch.Delivery;
import dev.lanternfish.calls.batch.Shortfalls;
import dev.lanternfish.calls.input.InputReader;
import dev.lanternfish.calls.outcomes.Homes;
import dev.lanternfish.calls.request.RemoteModel;
import dev.lanternfish.calls.send.Senders;
import dev.lanternfish.calls.send.Transmitter;
import dev.lanternfish.calls.spending.Account;
import dev.lanternfish.calls.spending.Accounts;
import dev.lanternfish.calls.wire.Advance;
import dev.lanternfish.calls.wire.CallKey;
import dev.lanternfish.calls.wire.Flusher;
import dev.lanternfish.calls.wire.Frame;
import dev.lanternfish.calls.wire.Loop;
import dev.lanternfish.calls.wire.Parts;
import dev.lanternfish.cluster.Cluster;
import dev.lanternfish.cluster.Resource;
import dev.lanternfish.core.Spool;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.model.Deferral;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.core.model.Question;
import dev.lanternfish.core.statement.StatementContext;
import dev.lanternfish.gateway.provider.Result;
import dev.lanternfish.net.Link;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's owning side. It takes asks for any shard, up to a bound in bytes. */
public final class Owner {
  private static final Logger LOG = LoggerFactory.getLogger(Owner.class);
  private static final int REMEMBERED_MODELS = 1000;

  private final Loop loop;
  private final Flusher flusher;
  private final Parts parts;
  private final Accounts accounts;
  private final CallBudget room;
  private final OwnedStatement.Services services;
  private final Map<Link, AskerLink> links = new HashMap<>();
  private final Map<StatementContext, OwnedStatement> statements = new LinkedHashMap<>();
  private final InFlightCall.Table flights = new InFlightCall.Table(true);
  private final InFlightCall.Table substitutions = new InFlightCall.Table(false);
  private final Map<List<Object>, RemoteModel> remoteModels =
      CacheBuilder.newBuilder()
          .maximumSize(REMEMBERED_MODELS)
          .<List<Object>, RemoteModel>build()
          .asMap();

  /** What only a worker has. */
  public record Resources(
      AnswerStore storage,
      VectorSpaces vectorSpaces,
      Homes homes,
      Shortfalls shortfalls,
      Transmitter.Factory transmitters,
      Spool spool,
      long memoryBytes) {}

  public Owner(
      Loop loop,
      Flusher flusher,
      Parts parts,
      Cluster cluster,
      Accounts accounts,
      InputReader inputs,
      Resources resources) {
    this.loop = loop;
    this.flusher = flusher;
    this.parts = parts;
    this.accounts = accounts;
    cluster.membership().watch(Resource.PROCESSOR, loop);
    resources.storage().pursues(flights.byKey);
    room = new CallBudget(resources.memoryBytes(), resources.spool());
    services =
        new OwnedStatement.Services(
            loop,
            flusher,
            resources.storage(),
            resources.vectorSpaces(),
            resources.homes(),
            resources.shortfalls(),
            new Senders(loop, cluster, resources.transmitters(), resources.storage()::isImpaired),
            inputs,
            cluster.membership(),
            this::remoteModel);
  }

  private RemoteModel remoteModel(Model model) {
    return remoteModels.computeIfAbsent(
        List.of(model.gateway().name(), model.gateway().url(), model.remoteName()),
        _ -> new RemoteModel());
  }

  /** Any thread. */
  public long callsInFlight() {
    return services.senders().inFlight();
  }

  /** Any thread. */
  public long bufferedBytes() {
    return room.bytes();
  }

  public CompletableFuture<Void> keep(Delivery delivery) {
    if (isByAnother(delivery)) {
      LOG.warn(
          "A batch's replies for model {} are not used, since they name {}; see served_as",
          delivery.purchase().model().name(),
          delivery.servedBy());
      return CompletableFuture.completedFuture(null);
    }
    var answers =
        new StatementAnswers(
            services.answers(),
            delivery.purchase().statement(),
            room.new Share(),
            delivery.purchase().model());
    CompletableFuture<Void> kept = new BatchAnswers(delivery, answers, flights).keep();
    kept.whenCompleteAsync((_, _) -> answers.close(), loop);
    return kept;
  }

  private boolean isByAnother(Delivery delivery) {
    Model model = delivery.purchase().model();
    return model.kind() == Model.Kind.CHAT
        && !remoteModel(model)
            .servedName(model)
            .admitsBatch(delivery.servedBy(), delivery.agreed(), model);
  }

  /** The ids of the surveys that its statements are part of. */
  public List<String> surveys() {
    return statements.keySet().stream()
        .flatMap(statement -> Stream.ofNullable(statement.models().deferral().survey()))
        .map(Deferral.Survey::id)
        .toList();
  }

  public void assignmentsChanged() {
    statements.values().forEach(OwnedStatement::poolsChanged);

    services.storage().assignmentsChanged();
  }

  public void receive(Link from, List<Frame> frames) {
    AskerLink link =
        links.computeIfAbsent(
            from, _ -> new AskerLink(parts.sending(from), loop, flusher, services.storage()));
    for (Frame frame : frames) {
      receive(link, (Frame.ToOwner) frame);
    }
  }

  public void closed(Link from) {
    if (links.remove(from) instanceof AskerLink link) {
      link.lanes.values().forEach(this::close);
    }
  }

  private void receive(AskerLink link, Frame.ToOwner frame) {
    switch (frame) {
      case Frame.Asks asks -> take(link.lane(asks.lane()), (to, _) -> to.ask(asks));
      case Frame.Offer(int lane, int id, CallKey key, Result result) ->
          take(link.lane(lane), (to, _) -> to.pursue(id, key, null, result));
      case Frame.Open open -> open(link, open);
      case Frame.Options(int lane, Question question) -> link.lane(lane).use(question);
      case Frame.Withdraw(int lane, int id) -> link.lane(lane).withdraw(id);
      case Frame.Recall(int lane, int id) -> link.lane(lane).recall(id);
      case Frame.Hedge(int lane, int id) -> link.lane(lane).hurry(id);
      case Frame.Close(int lane) -> {
        close(link.lane(lane));
        link.lanes.remove(lane);
      }
      case Frame.Ping() -> link.pong();
    }
  }

  private void open(AskerLink link, Frame.Open open) {
    if (open.advance() instanceof Advance advance) {
      accounts.accept(advance, open.statement(), open.site());
    }
    InFlightCall.Table table = open.substitute() ? substitutions : flights;
    link.lanes.put(open.lane(), new InboundLane(open, link, table, loop, flusher));
  }

  private void close(InboundLane lane) {
    lane.close();
    if (statements.get(lane.statement) instanceof OwnedStatement statement) {
      statement.forget(lane);
    }
  }

  private void take(InboundLane lane, BiConsumer<InboundLane, OwnedSite> ask) {
    try {
      if (lane.site() == null) {
        statements.computeIfAbsent(lane.statement, this::admit).attach(lane);
      }
      if (lane.site() instanceof OwnedSite site) {
        ask.accept(lane, site);
      }
    } catch (RuntimeException e) {
      // The link carries other statements too, and must stay open.
      if (!(statements.get(lane.statement) instanceof OwnedStatement statement)) {
        throw e;
      }
      LOG.warn("A call of query {} could not be taken", lane.statement.id(), e);
      statement.fail(SqlException.from(e));
    }
  }

  private OwnedStatement admit(StatementContext context) {
    Account account = accounts.of(context);
    var statement =
        new OwnedStatement(services, account, room.new Share(), () -> statements.remove(context));
    account.attach(statement);
    return statement;
  }
}
