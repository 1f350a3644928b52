package dev.lanternfish.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.Edit;
import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.catalog.ResourceGroup;
import dev.lanternfish.catalog.RoleEntry;
import dev.lanternfish.cluster.Member;
import dev.lanternfish.cluster.NodeLoad;
import dev.lanternfish.cluster.node.ControlPlane;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.model.CallStats;
import dev.lanternfish.core.model.ModelSettings;
import dev.lanternfish.core.statement.StatementContext;
import dev.lanternfish.engine.activity.DailyLimits;
import dev.lanternfish.engine.activity.TrackedStatement;
import dev.lanternfish.engine.activity.UsageLedger;
import dev.lanternfish.engine.coordination.Coordinators;
import dev.lanternfish.net.RpcServer;
import dev.lanternfish.net.Transport;
import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.store.Sleeper;
import dev.lanternfish.store.catalog.Catalog;
import dev.lanternfish.store.catalog.CatalogSnapshot;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A user with a limit of 10, on one coordinator. */
class DailyLimitsTest {
  private boolean losesReplies;
  private int writes;
  private final InMemoryStore store =
      new InMemoryStore() {
        @Override
        public boolean putIfAbsent(String key, byte[] content) {
          writes++;
          boolean put = super.putIfAbsent(key, content);
          if (losesReplies) {
            throw new SqlException(SqlState.IO_ERROR, "the reply was lost");
          }
          return put;
        }
      };
  private final Catalog catalog =
      new Catalog(
          store,
          new Sleeper() {
            private long slept;

            @Override
            public long nanoTime() {
              return slept;
            }

            @Override
            public void sleep(Duration duration) {
              slept += duration.toNanos();
            }
          });
  @AutoClose private final Transport transport = new Transport("test", 1);

  @AutoClose
  private final RpcServer rpc =
      RpcServer.start(transport, new RpcServer.Config("only", "127.0.0.1", null, 0, "secret"));

  @AutoClose
  private final ControlPlane cluster =
      new ControlPlane(
          rpc,
          store,
          catalog,
          new Member(rpc.self(), Member.Role.COORDINATOR, Member.State.ACTIVE, 0, 0),
          () -> NodeLoad.NONE);

  private final Coordinators coordinators = new Coordinators(rpc, cluster.membership());
  private final UsageLedger ledger = new UsageLedger(catalog, coordinators);
  private final DailyLimits limits = new DailyLimits(catalog, coordinators, ledger);

  @BeforeEach
  void createUser() {
    Edit create =
        draft ->
            draft.create(Keyspace.ROLES, "ana", RoleEntry.named("ana").withDailyModelCost(10.0));
    catalog.commit(create::changeOf);
  }

  private StatementContext start() {
    var tracked = new TrackedStatement("ana", "SELECT");
    limits.admit(tracked);
    return new StatementContext(
        tracked.id(), "only", "ana", false, Instant.now(), ZoneOffset.UTC, ModelSettings.DEFAULT);
  }

  @Test
  void cleaningUpKeepsWhatWasSpentToday() {
    limits.add(start(), "small", new CallStats(1, 0, 0, 0, 0, 0, 0, 4));
    ledger.save();
    CatalogSnapshot saved = catalog.snapshot();
    assertThat(saved.containsAny("spending/")).isTrue();

    ledger.expire();
    assertThat(catalog.snapshot().version()).isEqualTo(saved.version());
  }

  @Test
  void aStatementWhoseReservationFailedEndsWithoutWaitingForTheStoreAgain() {
    var tracked = new TrackedStatement("ana", "SELECT");
    losesReplies = true;
    assertThatThrownBy(() -> limits.admit(tracked)).isInstanceOf(SqlException.class);
    int before = writes;

    limits.settle(tracked);

    assertThat(writes).isEqualTo(before);
    losesReplies = false;
    limits.renew();
    assertThat(reservations()).isZero();
  }

  @Test
  void aReservationWhoseCommitSeemedToFailIsGivenBack() {
    var tracked = new TrackedStatement("ana", "SELECT");
    losesReplies = true;
    assertThatThrownBy(() -> limits.admit(tracked)).isInstanceOf(SqlException.class);
    losesReplies = false;
    assertThat(reservations()).isOne();

    limits.release(
        new StatementContext(
            tracked.id(),
            "only",
            "ana",
            false,
            Instant.now(),
            ZoneOffset.UTC,
            ModelSettings.DEFAULT));
    limits.renew();

    assertThat(reservations()).isZero();
  }

  @Test
  void aMonthlyReservationIsKeptWithoutWritesAndThenGivenBack() {
    var group = new ResourceGroup("default", 0, 1, null, 100.0);
    Edit limit = draft -> draft.put(ResourceGroup.KEYSPACE, group.name(), group);
    catalog.commit(limit::changeOf);
    StatementContext statement = start();
    assertThat(reservations()).as("the day's and the month's").isEqualTo(2);
    long version = catalog.snapshot().version();

    limits.renew();
    assertThat(catalog.snapshot().version()).isEqualTo(version);

    limits.release(statement);
    limits.renew();
    assertThat(reservations()).isZero();
  }

  private int reservations() {
    return new CatalogView(catalog.snapshot())
        .list(Keyspace.of("spending", JsonNode.class)).stream()
            .mapToInt(entry -> entry.path("ceilings").size())
            .sum();
  }
}
