package dev.lanternfish.engine.query;

import static dev.lanternfish.exec.call.SearchOrder.TRIAL_PASSES;
import static dev.lanternfish.exec.call.SearchOrder.TRIAL_ROWS;

import dev.lanternfish.catalog.settings.Setting;
import dev.lanternfish.catalog.settings.Settings;
import dev.lanternfish.core.model.ModelSettings;
import dev.lanternfish.exec.call.SearchOrder;
import dev.lanternfish.plan.DistributedPlan;
import dev.lanternfish.scheduler.statement.FirstInputs;
import java.util.List;

/** When a client's query may learn its {@link SearchOrder}, and what the client is told. */
final class LearnedSearches {
  static final String NOTICE =
      "under %d of the first %d rows passed ai_filter, so the likeliest rows are asked about first; every row returned has passed, but they resemble each other and are no sample (SET model_search_order = 'plain' turns this off)"
          .formatted(TRIAL_PASSES, TRIAL_ROWS);

  private LearnedSearches() {}

  /** A query that reads only stored answers has no call to save. */
  static boolean areAllowed(Settings settings) {
    return settings.get(Setting.MODEL_SEARCH_ORDER).equals("learned")
        && settings.models().cache() != ModelSettings.Cache.ONLY;
  }

  static List<String> explain(DistributedPlan plan) {
    return FirstInputs.of(plan).keySet().stream()
        .filter(call -> SearchOrder.questionOf(call).isPresent())
        .map(call -> call.asks().getFirst().site().id())
        .sorted()
        .map(
            site ->
                "#%d ai_filter: if under %d of its first %d rows pass, it asks about the likeliest rows first"
                    .formatted(site, TRIAL_PASSES, TRIAL_ROWS))
        .toList();
  }
}
