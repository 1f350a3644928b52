package dev.lanternfish.engine.activity;

import dev.lanternfish.catalog.settings.Setting;
import dev.lanternfish.catalog.settings.Settings;
import dev.lanternfish.core.model.CallStats;
import dev.lanternfish.engine.audit.AuditRecord;
import org.jspecify.annotations.Nullable;

/**
 * Where a statement came from, for its record.
 *
 * @param client null for a job
 * @param listed whether system.queries shows it
 * @param spentEarlier by earlier runs of the statement or job, which have their own records
 */
public record Origin(
    AuditRecord.Event event,
    @Nullable String client,
    String queryTag,
    boolean listed,
    CallStats spentEarlier) {
  public Origin(AuditRecord.Event event, @Nullable String client, String queryTag, boolean listed) {
    this(event, client, queryTag, listed, CallStats.ZERO);
  }

  public static Origin ofJob(Settings settings, CallStats spentEarlier) {
    return new Origin(
        AuditRecord.Event.STATEMENT, null, settings.get(Setting.QUERY_TAG), true, spentEarlier);
  }
}
