package dev.lanternfish.engine.proxy;

import static io.trino.spi.type.BigintType.BIGINT;

import dev.lanternfish.engine.activity.Purpose;
import dev.lanternfish.engine.prepare.Reservoir;
import dev.lanternfish.engine.prepare.Subplans;
import dev.lanternfish.planner.ProxySite;
import dev.lanternfish.proxy.SampleSize;
import io.airlift.slice.DynamicSliceOutput;
import io.airlift.slice.Slice;
import io.airlift.slice.SliceInput;
import io.airlift.slice.SliceOutput;
import io.airlift.slice.Slices;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Three independent uniform samples of the texts that reach a call, each in random order.
 *
 * @param rows how many reach it with a text; an estimate unless all were drawn
 * @param candidates the rest of the rows, after the training ones, if all fit in memory
 */
record Sample(
    long rows,
    List<Slice> training,
    List<Slice> candidates,
    List<Slice> calibration,
    List<Slice> audit) {
  private static final int PILOT_ROWS = 2000;

  /** So many tell the share that passes to within about a fifth. */
  private static final int ENOUGH_PASSING = 100;

  /** Makes no call, so it includes the rows that earlier calls would reject. */
  static long count(ProxySite.Eligible site, Subplans subplans) {
    long[] rows = {0};
    subplans.run(site.rows().count(), page -> rows[0] = BIGINT.getLong(page.getBlock(0), 0));
    return rows[0];
  }

  /**
   * About how many of the counted rows pass the earlier calls. It asks about the first rows of the
   * training sample.
   */
  private static long passing(
      ProxySite.Eligible site,
      int seed,
      long counted,
      long memoryBytes,
      Subplans subplans,
      Purpose purpose) {
    if (site.earlierSites().isEmpty()) {
      return counted;
    }
    for (double share = share(PILOT_ROWS, counted); ; share *= 8) {
      var pilot = new Reservoir(3L * seed, share, memoryBytes);
      Reservoir.fill(List.of(pilot), site.rows(), subplans, purpose);
      if (share >= 1 || pilot.population() * share >= ENOUGH_PASSING) {
        return pilot.population();
      }
    }
  }

  /** The same seed draws the same rows, but for those that have moved. */
  static Sample draw(
      ProxySite.Eligible site,
      int seed,
      long counted,
      long memoryBytes,
      Subplans subplans,
      Purpose purpose) {
    long rows = passing(site, seed, counted, memoryBytes, subplans, purpose);
    // The guess of a text's size may be well off, so this draws as if texts were shorter.
    SampleSize wanted = SampleSize.of(rows, site.textBytes() / 2, memoryBytes, true);

    var training =
        new Reservoir(
            3L * seed, share(wanted.training() + wanted.candidates(), rows), memoryBytes / 2);
    var calibration =
        new Reservoir(3L * seed + 1, share(wanted.calibration(), rows), memoryBytes / 4);
    var audit = new Reservoir(3L * seed + 2, share(wanted.audit(), rows), memoryBytes / 8);
    Reservoir.fill(List.of(training, calibration, audit), site.rows(), subplans, purpose);

    SampleSize size =
        SampleSize.of(
            training.population(), training.meanTextBytes(), memoryBytes, training.holdsEveryRow());
    List<Slice> drawn = training.first(size.training() + size.candidates());
    int asked = Math.min(size.training(), drawn.size());
    return new Sample(
        training.population(),
        drawn.subList(0, asked),
        drawn.subList(asked, drawn.size()),
        calibration.first(size.calibration()),
        audit.first(size.audit()));
  }

  /** Empty unless all were drawn. */
  OptionalInt exactRows() {
    return candidates.isEmpty() ? OptionalInt.empty() : OptionalInt.of((int) rows);
  }

  /** A share that is all but sure to give so many rows. */
  private static double share(int wanted, long counted) {
    return (1.1 * wanted + 5 * Math.sqrt(wanted)) / Math.max(1, counted);
  }

  byte[] encode() {
    SliceOutput out = new DynamicSliceOutput(0).appendLong(rows);
    Stream.of(training, candidates, calibration, audit)
        .forEach(texts -> write(texts, out.appendInt(texts.size())));
    return out.slice().getBytes();
  }

  static Sample decode(byte[] encoded) {
    SliceInput in = Slices.wrappedBuffer(encoded).getInput();
    Supplier<List<Slice>> next = () -> read(in, in.readInt());
    return new Sample(in.readLong(), next.get(), next.get(), next.get(), next.get());
  }

  static byte[] encodeTexts(List<Slice> texts) {
    SliceOutput out = new DynamicSliceOutput(0);
    write(texts, out);
    return out.slice().getBytes();
  }

  static List<Slice> decodeTexts(byte[] encoded) {
    return read(Slices.wrappedBuffer(encoded).getInput(), Integer.MAX_VALUE);
  }

  private static void write(List<Slice> texts, SliceOutput out) {
    texts.forEach(text -> out.appendInt(text.length()).appendBytes(text));
  }

  private static List<Slice> read(SliceInput in, int most) {
    List<Slice> texts = new ArrayList<>();
    while (texts.size() < most && in.isReadable()) {
      texts.add(in.readSlice(in.readInt()));
    }
    return texts;
  }
}
