package dev.lanternfish.proxy;

import com.google.common.base.Suppliers;
import com.google.common.primitives.Longs;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.model.AnswerShape;
import dev.lanternfish.core.model.Question;
import io.airlift.slice.Slice;
import io.airlift.slice.XxHash64;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.BufferedOutputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/** A calibrated proxy. Its answer depends on the text alone, so equal texts always agree. */
public final class Proxy {
  /** The model must be asked. */
  public static final int UNSURE = -1;

  /** It changes with the features and the stored form, and is part of a stored proxy's name. */
  public static final int VERSION = 2;

  /** In its array, and in a set that may be under half full. */
  private static final int BYTES_PER_HASH = 32;

  final LinearModel model;
  private final Thresholds thresholds;

  /** Texts that a view has labelled, and the thresholds that they keep. */
  record Cohort(TextSet texts, Thresholds thresholds) {}

  /** Oldest first. A text belongs to the first that has it. */
  final List<Cohort> cohorts;

  /** The sorted hashes of the texts that the weights were fitted to. */
  final long[] trained;

  /** And of those that set the thresholds. Both kinds have the model's own answers stored. */
  private final long[] calibrated;

  /** And of the audit's rows, which the main pass asks about as it meets them. */
  private final long[] audited;

  private final Supplier<LongSet> sampled;
  private final double unsureShare;

  /** The unsure share when the weights were new. */
  final double firstUnsureShare;

  Proxy(
      LinearModel model,
      Thresholds thresholds,
      List<Cohort> cohorts,
      long[] trained,
      long[] calibrated,
      long[] audited,
      double unsureShare,
      double firstUnsureShare) {
    this.model = model;
    this.thresholds = thresholds;
    this.cohorts = cohorts;
    this.trained = trained;
    this.calibrated = calibrated;
    this.audited = audited;
    sampled = Suppliers.memoize(() -> setOf(trained, calibrated, audited));
    this.unsureShare = unsureShare;
    this.firstUnsureShare = firstUnsureShare;
  }

  /** The answers that a question can have, in the order of their numbers. */
  public static List<?> labels(Question question) {
    return question.shape() instanceof AnswerShape.Label(List<String> labels)
        ? labels
        : List.of(false, true);
  }

  static long hash(Slice text) {
    return XxHash64.hash(text);
  }

  /** Gives a text's label or {@link #UNSURE}. It is for one thread at a time. */
  public ToIntFunction<Slice> classifier() {
    return classifier(sampled.get());
  }

  /**
   * Whether the text gets the model's answer for having been in a sample that tested this proxy.
   */
  public boolean wasTestedOn(Slice text) {
    return sampled.get().contains(hash(text)) && !wasTrainedOn(hash(text));
  }

  /** What it would answer if it had been tested on no text. */
  ToIntFunction<Slice> untestedClassifier() {
    return classifier(setOf(trained));
  }

  /** What it would answer if no row were audited. */
  ToIntFunction<Slice> auditedClassifier() {
    return classifier(setOf(trained, calibrated));
  }

  /** The same proxy, but that it leaves these texts to the model too. */
  public Proxy auditing(List<Slice> texts) {
    long[] hashes = texts.stream().mapToLong(Proxy::hash).toArray();
    return new Proxy(
        model, thresholds, cohorts, trained, calibrated, hashes, unsureShare, firstUnsureShare);
  }

  /**
   * The same proxy, but that it never answers these texts, which have the model's labels already.
   */
  public Proxy leaving(TextSet answered) {
    return with(thresholds, List.of(new Cohort(answered, Thresholds.closed(model.labels()))));
  }

  Proxy stricter(Thresholds more) {
    return with(
        thresholds.and(more),
        cohorts.stream().map(each -> new Cohort(each.texts, each.thresholds.and(more))).toList());
  }

  /** Stricter with all texts but these. */
  Proxy stricterBeyond(TextSet labelled, Thresholds more) {
    return with(
        thresholds.and(more),
        Stream.concat(cohorts.stream(), Stream.of(new Cohort(labelled, thresholds))).toList());
  }

  private Proxy with(Thresholds forNewTexts, List<Cohort> earlier) {
    return new Proxy(
        model, forNewTexts, earlier, trained, calibrated, audited, unsureShare, firstUnsureShare);
  }

  Proxy withUnsureShare(double share) {
    return new Proxy(
        model, thresholds, cohorts, trained, calibrated, audited, share, firstUnsureShare);
  }

  boolean isAsStrictAs(Thresholds needed) {
    return thresholds.isAsStrictAs(needed)
        && cohorts.stream().allMatch(each -> each.thresholds.isAsStrictAs(needed));
  }

  Thresholds thresholdsFor(long hash) {
    for (Cohort cohort : cohorts) {
      if (cohort.texts.contains(hash)) {
        return cohort.thresholds;
      }
    }
    return thresholds;
  }

  boolean wasTrainedOn(long hash) {
    return Arrays.binarySearch(trained, hash) >= 0;
  }

  /** Whether a label has a promise of its own. */
  public boolean promises(int label) {
    return thresholds.promised.get(label);
  }

  private ToIntFunction<Slice> classifier(LongSet asked) {
    Features features = new Features();
    return text -> {
      long hash = hash(text);
      // This goes first since it spares the commonest texts their scoring.
      if (asked.contains(hash)) {
        return UNSURE;
      }
      double[] scores = features.scores(text, model);
      return thresholdsFor(hash).accept(scores) ? LinearModel.winner(scores) : UNSURE;
    };
  }

  private static LongSet setOf(long[]... hashes) {
    return new LongOpenHashSet(Longs.concat(hashes));
  }

  /** The share of the calibration rows that it left to the model. */
  public double unsureShare() {
    return unsureShare;
  }

  public int retainedBytes() {
    return model.bytes()
        + BYTES_PER_HASH * (trained.length + calibrated.length + audited.length)
        + cohorts.stream().mapToInt(each -> each.texts.encode().length).sum();
  }

  /** Gzip, whose checksum guards it. */
  public byte[] encode() {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (DataOutputStream out =
        new DataOutputStream(new BufferedOutputStream(new GZIPOutputStream(bytes)))) {
      out.writeInt(model.labels());
      model.writeTo(out);
      write(thresholds, out);
      write(trained, out);
      write(calibrated, out);
      write(audited, out);
      out.writeDouble(unsureShare);
      out.writeDouble(firstUnsureShare);
      for (Cohort cohort : cohorts) {
        byte[] texts = cohort.texts.encode();
        out.writeInt(texts.length);
        out.write(texts);
        write(cohort.thresholds, out);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  private static void write(Thresholds thresholds, DataOutputStream out) throws IOException {
    out.writeDouble(thresholds.margin);
    for (double lead : thresholds.leads) {
      out.writeDouble(lead);
    }
    write(thresholds.promised.toLongArray(), out);
  }

  private static void write(long[] hashes, DataOutputStream out) throws IOException {
    out.writeInt(hashes.length);
    for (long hash : hashes) {
      out.writeLong(hash);
    }
  }

  public static Proxy decode(byte[] encoded, String file) {
    try (GZIPInputStream gzip = new GZIPInputStream(new ByteArrayInputStream(encoded))) {
      DataInputStream in = new DataInputStream(new ByteArrayInputStream(gzip.readAllBytes()));
      int labels = in.readInt();
      LinearModel model = LinearModel.read(labels, in);
      Thresholds thresholds = readThresholds(labels, in);
      Proxy proxy =
          new Proxy(
              model,
              thresholds,
              List.of(),
              read(in),
              read(in),
              read(in),
              in.readDouble(),
              in.readDouble());
      List<Cohort> cohorts = new ArrayList<>();
      while (in.available() > 0) {
        cohorts.add(
            new Cohort(TextSet.decode(in.readNBytes(in.readInt())), readThresholds(labels, in)));
      }
      return proxy.with(thresholds, cohorts);
    } catch (IOException e) {
      throw new SqlException(SqlState.DATA_CORRUPTED, file + " is damaged: " + e.getMessage(), e);
    }
  }

  private static Thresholds readThresholds(int labels, DataInputStream in) throws IOException {
    double margin = in.readDouble();
    double[] leads = new double[labels];
    for (int label = 0; label < labels; label++) {
      leads[label] = in.readDouble();
    }
    return new Thresholds(margin, leads, BitSet.valueOf(read(in)));
  }

  private static long[] read(DataInputStream in) throws IOException {
    long[] hashes = new long[in.readInt()];
    for (int i = 0; i < hashes.length; i++) {
      hashes[i] = in.readLong();
    }
    return hashes;
  }
}
