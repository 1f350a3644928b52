package dev.lanternfish.catalog.upgrade;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.lanternfish.store.catalog.CatalogSnapshot;
import dev.lanternfish.store.catalog.Change;
import java.util.regex.Pattern;

/** Marks the jobs and schedules that were written before folders gave columns to CSV and JSON. */
final class JobUpgrade {
  private static final Pattern READS_TEXT = Pattern.compile("(?i)read_(csv|json)");

  private JobUpgrade() {}

  static Change changeOf(CatalogSnapshot old) {
    return mark(old, "job-definition/", "").and(mark(old, "schedule/", "/template"));
  }

  private static Change mark(CatalogSnapshot old, String prefix, String definitionAt) {
    Change change = Change.NONE;
    for (var stored : old.list(prefix, ObjectNode.class).entrySet()) {
      ObjectNode entry = stored.getValue().deepCopy();
      var definition = (ObjectNode) entry.at(definitionAt);
      if (READS_TEXT.matcher(definition.path("sql").asText()).find()) {
        definition.put("predatesFolderColumns", true);
        change = change.put(prefix + stored.getKey(), entry);
      }
    }
    return change;
  }
}
