package dev.lanternfish.server.console;

import dev.lanternfish.core.model.CallStats;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.engine.session.QueryResult;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** A statement's result as the page takes it. */
record Rows(List<String> columns, List<List<@Nullable String>> rows, List<String> messages) {
  static Rows of(QueryResult result) {
    List<String> messages = new ArrayList<>(result.notices());
    if (!result.truncated() || !result.tag().isEmpty()) {
      messages.add(result.tag());
    }
    if (result.truncated()) {
      messages.add("The first " + result.rows().size() + " rows.");
    }
    messages.addAll(describe(result.used()));
    return new Rows(result.columns().stream().map(Column::name).toList(), result.rows(), messages);
  }

  static List<String> describe(CallStats used) {
    List<String> messages = new ArrayList<>();
    if (!used.equals(CallStats.ZERO)) {
      messages.add(
          String.format(
              Locale.ROOT,
              "%,d model calls, %,d stored answers, cost %s",
              used.calls(),
              used.cacheHits(),
              money(used.cost())));
    }
    if (used.proxyAnswers() > 0) {
      messages.add(String.format(Locale.ROOT, "%,d rows answered by a proxy", used.proxyAnswers()));
    }
    return messages;
  }

  /** However small a cost is, it does not read as nothing. */
  private static String money(double cost) {
    return cost > 0 && cost < 0.001
        ? BigDecimal.valueOf(cost).round(new MathContext(2)).toPlainString()
        : String.format(Locale.ROOT, "%.4f", cost);
  }
}
