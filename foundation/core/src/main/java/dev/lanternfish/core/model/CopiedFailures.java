package dev.lanternfish.core.model;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import dev.lanternfish.core.model.SiteOutcomes.CopiedFailure;
import dev.lanternfish.core.model.SiteOutcomes.FailedInput;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;

/**
 * Finds how many failed rows were counted again, at another copy of their call. Rows have no
 * identity across copies, so a text's rows count in the copy that had most of them.
 *
 * <p>Of very many texts it keeps a sample, chosen by their hashes, so all tasks choose alike. That
 * is still exact for copies that read the same rows, or no common text. For one thread.
 */
public final class CopiedFailures {
  /** Stands for all texts outside a sample, since no sample takes an odd hash. */
  private static final long OTHER_TEXTS = 1;

  private record Kind(int original, Answer.Reason reason) {}

  private final int mostTexts;
  private final Map<Kind, Sample> samples = new HashMap<>();

  /**
   * @param mostTexts that are kept for one call and one reason
   */
  public CopiedFailures(int mostTexts) {
    this.mostTexts = mostTexts;
  }

  public void add(CopiedFailure failure) {
    FailedInput input = failure.input();
    Sample sample =
        samples.computeIfAbsent(new Kind(input.original(), input.reason()), _ -> new Sample());
    sample.halveUpTo(failure.halvings());
    sample.add(input.hash(), failure.site(), failure.rows());
    while (sample.rows.rowKeySet().size() > mostTexts) {
      sample.halveUpTo(sample.halvings + 1);
    }
  }

  public List<CopiedFailure> toList() {
    List<CopiedFailure> all = new ArrayList<>();
    samples.forEach(
        (kind, sample) -> {
          sample
              .rows
              .rowMap()
              .forEach(
                  (hash, bySite) -> {
                    var input = new FailedInput(kind.original(), hash, kind.reason());
                    bySite.forEach(
                        (site, rows) ->
                            all.add(new CopiedFailure(site, input, rows, sample.halvings)));
                  });
        });
    return all;
  }

  public Map<Answer.Reason, Long> repeatedRows() {
    Map<Answer.Reason, Long> repeated = new EnumMap<>(Answer.Reason.class);
    samples.forEach(
        (kind, sample) -> repeated.merge(kind.reason(), sample.repeatedRows(), Long::sum));
    return repeated;
  }

  private static final class Sample {
    /** By the text's hash and the site. */
    Table<Long, Integer, Long> rows = HashBasedTable.create();

    int halvings;

    boolean has(long hash) {
      return Long.numberOfTrailingZeros(hash) >= halvings;
    }

    void add(long hash, int site, long count) {
      rows.row(has(hash) ? hash : OTHER_TEXTS).merge(site, count, Long::sum);
    }

    void halveUpTo(int wanted) {
      if (wanted > halvings) {
        halvings = wanted;
        Table<Long, Integer, Long> before = rows;
        rows = HashBasedTable.create();
        before
            .rowMap()
            .forEach((hash, bySite) -> bySite.forEach((site, count) -> add(hash, site, count)));
      }
    }

    long repeatedRows() {
      long all = 0;
      long sampled = 0;
      long repeated = 0;
      for (Map.Entry<Long, Map<Integer, Long>> text : rows.rowMap().entrySet()) {
        LongSummaryStatistics bySite =
            text.getValue().values().stream().mapToLong(Long::longValue).summaryStatistics();
        all += bySite.getSum();
        if (has(text.getKey())) {
          sampled += bySite.getSum();
          repeated += bySite.getSum() - bySite.getMax();
        }
      }
      return sampled == 0 ? 0 : Math.round((double) repeated / sampled * all);
    }
  }
}
