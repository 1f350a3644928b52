package dev.lanternfish.server;

import dev.lanternfish.calls.answers.AnswerFiles;
import dev.lanternfish.engine.catalog.Upgrade;
import dev.lanternfish.tables.backup.Layout;
import java.util.List;

/**
 * What a backup holds besides tables. Ledgers belong to one running cluster, and jobs' pieces and
 * proxies are made again from the answers.
 */
public final class StoreLayout {
  public static final Layout CURRENT =
      new Layout(List.of("answers/", "vector-spaces/"), AnswerFiles::verify, Upgrade.STEPS);

  private StoreLayout() {}
}
