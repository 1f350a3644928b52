package dev.lanternfish.cluster.lease;

import dev.lanternfish.cluster.StatementLeases.Grant;
import dev.lanternfish.cluster.protocol.Environment;
import dev.lanternfish.cluster.protocol.Message.StatementEnded;
import dev.lanternfish.cluster.protocol.Message.StatementsAnswer;
import dev.lanternfish.cluster.protocol.Message.StatementsQuery;
import dev.lanternfish.net.Peer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A coordinator's side of statement leases. A holder is told once that a statement runs, and from
 * then on only which statements have ended, so a renewal costs the same for one or a thousand.
 */
final class Grantor {
  private static final int ENDS_KEPT = 4096;

  private final Environment environment;
  private final Map<String, Running> running = new HashMap<>();
  private final Map<String, BooleanSupplier> conditions = new LinkedHashMap<>();
  private final String[] ends = new String[ENDS_KEPT];
  private long endCount;

  Grantor(Environment environment) {
    this.environment = environment;
  }

  Grant grant(String id, @Nullable BooleanSupplier fresh) {
    var statement = new Running(id);
    environment.execute(
        () -> {
          running.put(id, statement);
          conditions.compute(id, (_, _) -> fresh);
        });
    return statement;
  }

  void onQuery(Peer holder, StatementsQuery query) {
    boolean afresh = query.cursor() < Math.max(0, endCount - ENDS_KEPT);
    List<String> ended = new ArrayList<>();
    for (long end = afresh ? endCount : query.cursor(); end < endCount; end++) {
      String id = ends[(int) (end % ENDS_KEPT)];
      Running again = running.get(id);
      if (again == null) {
        ended.add(id);
      } else {
        again.holders.add(holder);
      }
    }
    List<String> confirmed = new ArrayList<>();
    for (String id : query.unconfirmed()) {
      Running statement = running.get(id);
      if (statement == null) {
        ended.add(id);
      } else {
        statement.holders.add(holder);
        confirmed.add(id);
      }
    }
    List<String> withheld =
        conditions.entrySet().stream()
            .filter(condition -> !condition.getValue().getAsBoolean())
            .map(Map.Entry::getKey)
            .toList();
    environment.send(
        holder,
        new StatementsAnswer(query.askedAt(), endCount, afresh, confirmed, ended, withheld));
  }

  private final class Running implements Grant {
    private final String id;
    private final Set<Peer> holders = new LinkedHashSet<>();

    Running(String id) {
      this.id = id;
    }

    @Override
    public void close() {
      environment.execute(this::end);
    }

    private void end() {
      if (running.remove(id, this)) {
        conditions.remove(id);
        ends[(int) (endCount++ % ENDS_KEPT)] = id;
        holders.forEach(holder -> environment.send(holder, new StatementEnded()));
      }
    }
  }
}
