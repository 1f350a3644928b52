package dev.lanternfish.engine.activity;

import java.util.Map;

/**
 * What a statement runs a plan for.
 *
 * @param proxies by the plan's call sites that name an agreement
 */
public record Purpose(Kind kind, Map<Integer, ProxyUse.Holder> proxies) {
  public static final Purpose LOOK_UP = new Purpose(Kind.LOOK_UP, Map.of());

  public static final Purpose SURVEY = new Purpose(Kind.SURVEY, Map.of());

  public static final Purpose BOOKKEEPING = new Purpose(Kind.BOOKKEEPING, Map.of());

  public enum Kind {
    /** For its rows. */
    RESULT,
    /** To serve another plan. Only its calls count, and a job keeps no pieces of it. */
    SAMPLE,
    /** To find or move the rows around a result. It stages no rows, and nothing of it counts. */
    BOOKKEEPING,
    /** To find the calls for batches. Only what it spends counts. */
    SURVEY,
    /** To see which answers are stored. It makes no call, and nothing of it counts. */
    LOOK_UP
  }

  public boolean isAside() {
    return kind != Kind.RESULT;
  }
}
