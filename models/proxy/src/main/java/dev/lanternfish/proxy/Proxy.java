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
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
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
      long[] trained,
      long[] calibrated,
      long[] audited,
      double unsureShare,
      double firstUnsureShare) {
    this.model = model;
    this.thresholds = thresholds;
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

  /** What it would answer if no row were audited. */
  ToIntFunction<Slice> auditedClassifier() {
    return classifier(setOf(trained, calibrated));
  }

  /** The same proxy, but that it leaves these texts to the model too. */
  public Proxy auditing(List<Slice> texts) {
    long[] hashes = texts.stream().mapToLong(Proxy::hash).toArray();
    return new Proxy(model, thresholds, trained, calibrated, hashes, unsureShare, firstUnsureShare);
  }

  /** Whether a label has a promise of its own. */
  public boolean promises(int label) {
    return thresholds.promised.get(label);
  }

  private ToIntFunction<Slice> classifier(LongSet asked) {
    Features features = new Features();
    return text -> {
      // This goes first since it spares the commonest texts their scoring.
      if (asked.contains(hash(text))) {
        return UNSURE;
      }
      double[] scores = model.scores(features.of(text));
      return thresholds.accept(scores) ? LinearModel.winner(scores) : UNSURE;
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
    return model.bytes() + BYTES_PER_HASH * (trained.length + calibrated.length + audited.length);
  }

  /** Gzip, whose checksum guards it. */
  public byte[] encode() {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (DataOutputStream out =
        new DataOutputStream(new BufferedOutputStream(new GZIPOutputStream(bytes)))) {
      out.writeInt(model.labels);
      model.writeTo(out);
      out.writeDouble(thresholds.margin);
      for (double lead : thresholds.leads) {
        out.writeDouble(lead);
      }
      write(thresholds.promised.toLongArray(), out);
      write(trained, out);
      write(calibrated, out);
      write(audited, out);
      out.writeDouble(unsureShare);
      out.writeDouble(firstUnsureShare);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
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
      LinearModel model = new LinearModel(labels, in.readNBytes(Features.SLOTS * (labels + 1)));
      double margin = in.readDouble();
      double[] leads = new double[labels];
      for (int label = 0; label < labels; label++) {
        leads[label] = in.readDouble();
      }
      Thresholds thresholds = new Thresholds(margin, leads, BitSet.valueOf(read(in)));
      return new Proxy(
          model, thresholds, read(in), read(in), read(in), in.readDouble(), in.readDouble());
    } catch (IOException e) {
      throw new SqlException(SqlState.DATA_CORRUPTED, file + " is damaged: " + e.getMessage(), e);
    }
  }

  private static long[] read(DataInputStream in) throws IOException {
    long[] hashes = new long[in.readInt()];
    for (int i = 0; i < hashes.length; i++) {
      hashes[i] = in.readLong();
    }
    return hashes;
  }
}
