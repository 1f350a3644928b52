package dev.lanternfish.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.lanternfish.calls.ModelCalls;
import dev.lanternfish.calls.StatementCalls;
import dev.lanternfish.calls.answers.CacheNamespace;
import dev.lanternfish.calls.spending.DailySpending;
import dev.lanternfish.catalog.Bootstrap;
import dev.lanternfish.cluster.Member;
import dev.lanternfish.cluster.NodeLoad;
import dev.lanternfish.cluster.node.ControlPlane;
import dev.lanternfish.core.model.ModelCaller;
import dev.lanternfish.core.statement.StatementContext;
import dev.lanternfish.engine.results.ResultCache;
import dev.lanternfish.engine.session.CollectingClient;
import dev.lanternfish.net.RpcServer;
import dev.lanternfish.net.Transport;
import dev.lanternfish.pgwire.Client;
import dev.lanternfish.pgwire.Session;
import dev.lanternfish.sql.syntax.QualifiedName;
import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.store.S3Settings;
import dev.lanternfish.store.catalog.Catalog;
import dev.lanternfish.tables.Storage;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A cancel must hold wherever it finds a statement, and not outlast the client's request. */
@Timeout(60)
class EarlyCancelTest {
  private static final String INSERT = "INSERT INTO t SELECT * FROM t";

  private Runnable duringRead = () -> {};
  private final InMemoryStore store =
      new InMemoryStore() {
        @Override
        public Optional<byte[]> get(String key) {
          duringRead.run();
          return super.get(key);
        }
      };
  private final Catalog catalog = new Catalog(store);
  private final Transport transport = new Transport("test", 1);
  private final RpcServer rpc =
      RpcServer.start(
          transport, new RpcServer.Config("coordinator", "127.0.0.1", null, 0, "secret"));
  private final ControlPlane cluster =
      new ControlPlane(
          rpc,
          store,
          catalog,
          new Member(rpc.self(), Member.Role.COORDINATOR, Member.State.ACTIVE, 0, 0),
          () -> NodeLoad.NONE);
  private final Coordinator coordinator =
      new Coordinator(
          rpc,
          cluster,
          catalog,
          new Storage(store, S3Settings.NONE),
          (_, _, _, _) -> {
            throw new IllegalStateException("the statement ran");
          },
          new NoCalls(),
          new ResultCache(0));
  private boolean statementHasArrived;
  private final Client client =
      new CollectingClient("test") {
        @Override
        public boolean isQuiet() {
          return !statementHasArrived;
        }

        @Override
        public boolean syncFollows() {
          return false;
        }
      };
  private Session session;

  @BeforeEach
  void connect() {
    Bootstrap.ensure(catalog, "password");
    session = coordinator.open(Bootstrap.ADMINISTRATOR, QualifiedName.DATABASE, Map.of(), client);
    session.query("CREATE TABLE t (id int)");
    session.requestAnswered();
  }

  @AfterEach
  void stop() {
    cluster.close();
    rpc.close();
    transport.close();
  }

  private void cancel() {
    coordinator.cancel(session.cancelKey());
  }

  @Test
  void whileAStatementIsPrepared() {
    duringRead = this::cancel;
    assertThatThrownBy(() -> session.prepare("", INSERT, List.of()))
        .hasMessageContaining("user request");
  }

  @Test
  void beforeTheSessionHasReadItsStatement() {
    statementHasArrived = true;
    Thread canceller = Thread.ofPlatform().start(this::cancel);
    while (canceller.isAlive() && canceller.getState() != Thread.State.TIMED_WAITING) {
      Thread.onSpinWait();
    }
    duringRead = () -> Uninterruptibles.joinUninterruptibly(canceller);
    assertThatThrownBy(() -> session.prepare("", INSERT, List.of()))
        .hasMessageContaining("user request");
  }

  @Test
  void betweenPreparingAndRunning() {
    session.prepare("", INSERT, List.of());
    cancel();
    session.bind("", "", List.of(), List.of());
    assertThatThrownBy(() -> session.execute("", 0)).hasMessageContaining("user request");
  }

  @Test
  void justBeforeTheCommit() {
    session.prepare("", "DROP TABLE t", List.of());
    session.bind("", "", List.of(), List.of());
    session.execute("", 0);
    long version = catalog.snapshot().version();
    duringRead = this::cancel;
    assertThatThrownBy(session::sync).hasMessageContaining("user request");
    assertThat(catalog.snapshot().version()).isEqualTo(version);
  }

  @Test
  void notOnceTheClientHasItsAnswer() {
    session.prepare("", INSERT, List.of());
    session.requestAnswered();
    cancel();
    session.bind("", "", List.of(), List.of());
    assertThatThrownBy(() -> session.execute("", 0)).hasMessage("the statement ran");
  }

  @Test
  void notTheStatementThatIsSentAfterALateCancel() {
    Thread canceller = Thread.ofPlatform().start(this::cancel);
    while (canceller.isAlive() && canceller.getState() != Thread.State.TIMED_WAITING) {
      Thread.onSpinWait();
    }
    duringRead = () -> Uninterruptibles.joinUninterruptibly(canceller);
    assertThat(catchThrowable(() -> session.prepare("", INSERT, List.of()))).isNull();
  }

  @Test
  void aTimeoutCountsThePreparing() {
    session.query("SET statement_timeout = 500");
    duringRead = () -> Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(2));
    assertThatThrownBy(() -> session.prepare("", INSERT, List.of()))
        .hasMessageContaining("statement timeout");
  }

  private static final class NoCalls implements ModelCalls {
    @Override
    public ModelCaller caller(StatementContext statement, long epoch) {
      throw new UnsupportedOperationException();
    }

    @Override
    public StatementCalls open(StatementContext statement, long maxHedges, boolean central) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void reportTo(DailySpending daily) {}

    @Override
    public void erase(CacheNamespace retired) {}

    @Override
    public long callsInFlight() {
      return 0;
    }

    @Override
    public long bufferedBytes() {
      return 0;
    }
  }
}
