package dev.lanternfish.server;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A node's whole memory budget, heap and native together, and how it is divided. */
public record NodeMemory(long totalBytes) {
  private static final long MIB = 1 << 20;
  private static final long MIN_BYTES = 768 * MIB;

  /** Classes, compiled code, thread stacks and the compiler's own work. */
  private static final long JVM_BYTES = 256 * MIB;

  private static final Pattern SIZE = Pattern.compile("(\\d{1,7}(?:\\.\\d+)?)([mg])b?");

  public NodeMemory {
    checkArgument(totalBytes >= MIN_BYTES, "a node needs at least %sm of memory", MIN_BYTES / MIB);
  }

  /** Reads a size such as 4g or 1500m. */
  public static NodeMemory parse(String text) {
    return new NodeMemory(parseBytes(text));
  }

  public static long parseBytes(String text) {
    Matcher size = SIZE.matcher(text.toLowerCase(Locale.ROOT));
    checkArgument(size.matches(), "'%s' is not a size such as 4g or 1500m", text);
    return (long)
        (Double.parseDouble(size.group(1)) * (size.group(2).equals("g") ? 1024 * MIB : MIB));
  }

  public long heapBytes() {
    return share(0.68);
  }

  /** The part of a coordinator's heap for the results of repeated queries, unless that is set. */
  public long resultCacheBytes() {
    return heapBytes() / 32;
  }

  /** Network buffers. */
  public long directBytes() {
    return share(0.12);
  }

  /** The answer store's native caches and write buffers. The rest is the collector's own. */
  public long answerStoreBytes() {
    return share(0.12);
  }

  /** The part of the heap that operators may reserve. */
  public long operatorBytes() {
    return heapBytes() / 2;
  }

  /** The part of the heap for calls that wait at this node as their owner. */
  public long callQueueBytes() {
    return heapBytes() / 8;
  }

  public List<String> jvmOptions() {
    return List.of(
        "-Xmx" + heapBytes() / MIB + "m", "-XX:MaxDirectMemorySize=" + directBytes() / MIB + "m");
  }

  private long share(double part) {
    return (long) ((totalBytes - JVM_BYTES) * part);
  }

  @Override
  public String toString() {
    return totalBytes / MIB + "m";
  }
}
