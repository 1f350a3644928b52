package dev.lanternfish.operators.join;

import static java.util.Objects.requireNonNull;

import dev.lanternfish.expr.nearest.Codebook;
import dev.lanternfish.expr.nearest.Codes;
import dev.lanternfish.expr.nearest.Probe;
import dev.lanternfish.expr.nearest.UnitVectors;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The codes of a join's right rows, which the probing drivers make together. Thread-safe. */
final class HeldCodes {
  private static final int ROWS_PER_STEP = 192;

  /**
   * Placing a row in a list costs about as much as comparing it with so many rows for each list.
   */
  private static final int BREAK_EVEN = 2;

  private final Codebook codebook;
  final Probe.Factory probes;
  private final UnitVectors vectors;
  private final int size;
  private final Codes.Part[] parts;
  private final AtomicInteger begun = new AtomicInteger();
  private final AtomicInteger ended = new AtomicInteger();
  private final AtomicLong leftRows = new AtomicLong();
  private volatile @Nullable Codes codes;

  private HeldCodes(Codebook codebook, Probe.Factory probes, UnitVectors vectors, int size) {
    this.codebook = codebook;
    this.probes = probes;
    this.vectors = vectors;
    this.size = size;
    parts = new Codes.Part[Math.ceilDiv(size, ROWS_PER_STEP)];
  }

  /** Empty if the join must try every pair, or would be no slower for it. */
  static Optional<HeldCodes> of(JoinSpec spec, UnitVectors vectors, int size) {
    Nearness nearness = requireNonNull(spec.nearness());
    return nearness.index() instanceof Nearness.Index index
            && (nearness.leftOwns() || nearness.count() == 0)
        ? spec.codebooks()
            .apply(index.codebook())
            .filter(
                found ->
                    found.dimensions() == vectors.dimensions() && size > BREAK_EVEN * found.lists())
            .map(
                found ->
                    new HeldCodes(
                        found,
                        new Probe.Factory(found, nearness.measure(), index.recall()),
                        vectors,
                        size))
        : Optional.empty();
  }

  /** Counts more left rows, and says whether there have been enough to pay for the codes. */
  boolean paysAfter(int rows) {
    return leftRows.addAndGet(rows) > (long) BREAK_EVEN * codebook.lists();
  }

  /** The codes, if they are all made. Otherwise it makes some. */
  @Nullable Codes advance() {
    int part = begun.getAndUpdate(count -> Math.min(count + 1, parts.length));
    if (part < parts.length) {
      int from = part * ROWS_PER_STEP;
      parts[part] = new Codes.Part(codebook, vectors, from, Math.min(size, from + ROWS_PER_STEP));
      if (ended.incrementAndGet() == parts.length) {
        codes = Codes.of(codebook, List.of(parts));
      }
    }
    return codes;
  }
}
