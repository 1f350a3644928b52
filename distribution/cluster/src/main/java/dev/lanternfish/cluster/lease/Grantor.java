package dev.lanternfish.cluster.lease;

import dev.lanternfish.cluster.StatementLeases.Grant;
import dev.lanternfish.cluster.protocol.Environment;
import dev.lanternfish.cluster.protocol.Message.StatementEnded;
import dev.lanternfish.cluster.protocol.Message.StatementsAnswer;
import dev.lanternfish.cluster.protocol.Message.StatementsQuery;
import dev.lanternfish.net.Peer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A coordinator's side of statement leases. A holder is told once that a statement runs, and from
 * then on only which statements have ended, so a renewal costs the same for one or a thousand.
 */
final class Grantor {
  private static final int ENDS_KEPT = 4096;

  /** After a stall this long, a client's cancel or hang-up may lie unread in its socket. */
  private static final long STALL = TimeUnit.SECONDS.toNanos(1);

  /** How long no lease is renewed then, so that those are read first. */
  private static final long CATCHING_UP = TimeUnit.MILLISECONDS.toNanos(500);

  private final Environment environment;

  /** The holders that were told of an end since the last tick. Further ends wait for the next. */
  private final Set<Peer> told = new HashSet<>();

  private final Set<Peer> toTell = new LinkedHashSet<>();
  private final Map<String, Running> running = new HashMap<>();
  private final Map<String, BooleanSupplier> conditions = new LinkedHashMap<>();
  private final String[] ends = new String[ENDS_KEPT];
  private long endCount;
  private volatile long awakeAt = Long.MAX_VALUE;
  private volatile long caughtUpAt;

  Grantor(Environment environment) {
    this.environment = environment;
  }

  /** Takes effect at once, on any thread: a holder's query may overtake a queued task. */
  synchronized Grant grant(String id, @Nullable BooleanSupplier fresh) {
    var statement = new Running(id);
    running.put(id, statement);
    conditions.compute(id, (_, _) -> fresh);
    return statement;
  }

  /** How many statements have ended. Empty unless a query would now find this one's lease valid. */
  synchronized Optional<Long> endsWhileRunning(String id) {
    long now = environment.now();
    boolean catchingUp = now - awakeAt >= STALL || now < caughtUpAt;
    return running.containsKey(id) && !conditions.containsKey(id) && !catchingUp
        ? Optional.of(endCount)
        : Optional.empty();
  }

  void tick() {
    noteAwake();
    told.clear();
    List.copyOf(toTell).forEach(this::tellOfEnd);
    toTell.clear();
  }

  private void tellOfEnd(Peer holder) {
    if (told.add(holder)) {
      environment.send(holder, new StatementEnded());
    } else {
      toTell.add(holder);
    }
  }

  /** Notes that this node runs, and returns whether it has only just come out of a stall. */
  private boolean noteAwake() {
    long now = environment.now();
    if (now - awakeAt >= STALL) {
      caughtUpAt = now + CATCHING_UP;
    }
    awakeAt = now;
    return now < caughtUpAt;
  }

  void onQuery(Peer holder, StatementsQuery query) {
    boolean catchingUp = noteAwake();
    toTell.remove(holder);
    List<String> ended = new ArrayList<>();
    List<String> confirmed = new ArrayList<>();
    Map<String, BooleanSupplier> toCheck;
    boolean afresh;
    long cursor;
    synchronized (this) {
      cursor = endCount;
      afresh = query.cursor() < Math.max(0, cursor - ENDS_KEPT);
      for (long end = afresh ? cursor : query.cursor(); end < cursor; end++) {
        String id = ends[(int) (end % ENDS_KEPT)];
        if (!addHolder(id, holder)) {
          ended.add(id);
        }
      }
      query.unconfirmed().forEach(id -> (addHolder(id, holder) ? confirmed : ended).add(id));
      toCheck = new LinkedHashMap<>(conditions);
      if (catchingUp) {
        running.keySet().forEach(id -> toCheck.put(id, () -> false));
      }
    }
    // Outside the lock, since a condition may take locks of its own.
    toCheck.values().removeIf(BooleanSupplier::getAsBoolean);
    List<String> withheld = List.copyOf(toCheck.keySet());
    environment.send(
        holder, new StatementsAnswer(query.askedAt(), cursor, afresh, confirmed, ended, withheld));
  }

  /** Says whether the statement runs. An id that has ended may have been granted again. */
  private boolean addHolder(String id, Peer holder) {
    Running statement = running.get(id);
    if (statement != null) {
      statement.holders.add(holder);
    }
    return statement != null;
  }

  private synchronized void end(Running statement) {
    if (running.remove(statement.id, statement)) {
      conditions.remove(statement.id);
      ends[(int) (endCount++ % ENDS_KEPT)] = statement.id;
      environment.execute(() -> statement.holders.forEach(this::tellOfEnd));
    }
  }

  private final class Running implements Grant {
    final String id;
    final Set<Peer> holders = new LinkedHashSet<>();

    Running(String id) {
      this.id = id;
    }

    @Override
    public void close() {
      end(this);
    }
  }
}
