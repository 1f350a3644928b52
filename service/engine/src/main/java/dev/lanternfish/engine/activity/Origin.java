package dev.lanternfish.engine.activity;

import dev.lanternfish.catalog.settings.Setting;
import dev.lanternfish.catalog.settings.Settings;
import dev.lanternfish.engine.audit.AuditRecord;
import org.jspecify.annotations.Nullable;

/**
 * Where a statement came from, for its record.
 *
 * @param client null for a job
 * @param listed whether system.queries shows it
 */
public record Origin(
    AuditRecord.Event event, @Nullable String client, String queryTag, boolean listed) {
  public static Origin ofJob(Settings settings) {
    return new Origin(AuditRecord.Event.STATEMENT, null, settings.get(Setting.QUERY_TAG), true);
  }
}
