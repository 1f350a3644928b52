package dev.lanternfish.core.statement;

import dev.lanternfish.core.model.ModelSettings;
import java.time.Instant;
import java.time.ZoneId;

/**
 * What every node needs to know about a statement. All of it stays the same when work is replayed.
 *
 * @param id unique in the cluster; {@code query_id} in system.queries and in logs
 * @param coordinator the name of the node that grants the statement's leases
 * @param now the value of {@code now()}
 */
public record StatementContext(
    String id,
    String coordinator,
    Workload workload,
    Instant now,
    ZoneId timeZone,
    ModelSettings models) {

  /** For a statement of the default resource group. */
  public StatementContext(
      String id,
      String coordinator,
      String user,
      boolean job,
      Instant now,
      ZoneId timeZone,
      ModelSettings models) {
    this(
        id,
        coordinator,
        new Workload(Workload.DEFAULT_GROUP, Workload.DEFAULT_WEIGHT, user, job),
        now,
        timeZone,
        models);
  }

  public String user() {
    return workload.user();
  }

  /** Whose stored answers it uses, where each user has their own. */
  public String asker() {
    return models.answersOf() == null ? askerOf(user(), models.userSalt()) : models.answersOf();
  }

  public static String askerOf(String user, long salt) {
    return salt == 0 ? user : user + "\0" + salt;
  }
}
