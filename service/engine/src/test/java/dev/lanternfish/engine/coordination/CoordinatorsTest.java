package dev.lanternfish.engine.coordination;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import dev.lanternfish.catalog.Bootstrap;
import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.Principal;
import dev.lanternfish.cluster.Member;
import dev.lanternfish.cluster.Membership;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.engine.activity.Origin;
import dev.lanternfish.engine.activity.StatementTracker;
import dev.lanternfish.engine.activity.TrackedStatement;
import dev.lanternfish.engine.audit.AuditLog;
import dev.lanternfish.engine.audit.AuditRecord;
import dev.lanternfish.net.Method;
import dev.lanternfish.net.RpcServer;
import dev.lanternfish.net.Transport;
import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.store.S3Settings;
import dev.lanternfish.store.catalog.Catalog;
import dev.lanternfish.tables.Storage;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class CoordinatorsTest {
  private static final Method<Boolean, String> NAME =
      new Method<>("name", Boolean.class, String.class, Coordinators.PATIENCE);

  @AutoClose private final Transport transport = new Transport("test", 1);
  private final List<Member> members = new CopyOnWriteArrayList<>();
  private final List<RpcServer> nodes = new ArrayList<>();

  @AfterEach
  void stop() {
    nodes.forEach(RpcServer::close);
  }

  @Test
  void aBusyMemberIsAskedAgainAndOneThatIsGoneIsNot() {
    Coordinators own = start("own", () -> {});
    var refusals = new AtomicInteger(2);
    start(
        "busy",
        () -> {
          if (refusals.getAndDecrement() > 0) {
            throw new SqlException(SqlState.OUT_OF_MEMORY, "out of memory");
          }
        });
    start("killed", () -> {});
    nodes.removeLast().close();
    start(
        "dropped",
        () -> {
          members.removeIf(member -> member.name().equals("dropped"));
          throw new SqlException(SqlState.CANNOT_CONNECT_NOW, "a node is stopping");
        });
    assertThat(own.askEvery(NAME, true)).containsExactly("own", "busy");
  }

  @Test
  void aFailureOfItsOwnIsNoEmptyAnswer() {
    Coordinators own =
        start(
            "own",
            () -> {
              throw new SqlException(SqlState.OUT_OF_MEMORY, "out of memory");
            });
    assertThatThrownBy(() -> own.askEvery(NAME, true)).hasMessage("out of memory");
  }

  @Test
  void aCancelThatReachedItsStatementNeedsNoAnswerFromTheOthers() {
    Coordinators own = start("own", () -> {});
    // It gives no answer to a cancel, yet stays a member, as a frozen one does while the store is
    // silent.
    start("silent", () -> {});
    var store = new InMemoryStore();
    var catalog = new Catalog(store);
    Bootstrap.ensure(catalog, "password");
    var tracker =
        new StatementTracker(
            own,
            null,
            catalog,
            new AuditLog(null, catalog, new Storage(store, S3Settings.NONE), own));
    var running = new TrackedStatement("ana", "SELECT 1");
    tracker.begin(running, new Origin(AuditRecord.Event.STATEMENT, "test", "", true));

    assertThat(
            tracker.cancel(
                running.id(),
                Principal.of(new CatalogView(catalog.cached()), Bootstrap.ADMINISTRATOR)))
        .isTrue();

    assertThatThrownBy(running::checkNotCancelled).hasMessageContaining("user request");
  }

  private Coordinators start(String name, Runnable beforeAnswer) {
    var rpc =
        RpcServer.start(transport, new RpcServer.Config(name, "127.0.0.1", null, 0, "secret"));
    nodes.add(rpc);
    members.add(new Member(rpc.self(), Member.Role.COORDINATOR, Member.State.ACTIVE, 0, 0));
    var coordinators =
        new Coordinators(rpc, Reflection.newProxy(Membership.class, (_, _, _) -> members));
    coordinators.answer(
        NAME,
        _ -> {
          beforeAnswer.run();
          return name;
        });
    return coordinators;
  }
}
