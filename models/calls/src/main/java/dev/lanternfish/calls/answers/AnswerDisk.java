package dev.lanternfish.calls.answers;

import dev.lanternfish.calls.wire.CallKey;
import dev.lanternfish.core.SqlException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One worker's files of answers, on its disk and in the store. All blocking work lies behind this
 * interface, so that the protocol between workers can be simulated.
 *
 * <p>Writes and reads take effect in the order in which the loop asks for them.
 */
public interface AnswerDisk extends AutoCloseable {
  /** Loads one namespace's index, and looks in it. */
  interface Reader extends NamespaceGate.Loader {
    /** Each hears on the loop what the index has, from the store if the disk lacks it. */
    void lookUp(List<Lookup> lookups);

    /** What this node can tell without reading the store. */
    CompletableFuture<AnswerPage> find(CallKey[] keys);

    /** Reads from the store for a worker that cannot. */
    CompletableFuture<RelayedReads.Found> readFor(RelayedReads.Wanted wanted);

    /** An error that names a missing or damaged file, if that may be why a key was not found. */
    default Optional<SqlException> lossOf(CallKey key) {
      return Optional.empty();
    }

    void close();
  }

  /**
   * @param again repeats a look-up whose answer has reached the disk meanwhile
   */
  Reader open(CacheNamespace namespace, Consumer<Lookup> again);

  /** Keeps paid answers, and uploads them soon. Completes with their series, once on the disk. */
  CompletableFuture<Long> spool(long namespace, List<Entry> entries);

  /** Spools a lost worker's answers, except where newer ones are known, and releases them. */
  void adopt(Replicas.Held replica);

  /** Keeps copies of answers that another worker uploads. Any thread may call it. */
  CompletableFuture<Void> copy(Forwarder.Answers answers);

  /**
   * @param certain false if a run that could not be read in time may have a newer answer
   */
  record Known(@Nullable Stored newest, boolean certain) {}

  /** What the disk itself has under each key. */
  CompletableFuture<List<Known>> read(long namespace, List<CallKey> keys);

  /** When the last upload that left nothing behind began, by the loop's clock. Any thread. */
  long uploadedAtNanos();

  /** Begins the next upload sooner, since rows wait for it. */
  void hurry();

  /** False while too many answers wait for the disk or the store. */
  boolean hasRoom();

  /** Whether the index has lately failed. */
  boolean isImpaired();

  /** Whether the index is still of that generation, and has all that it was given. */
  boolean isSound(int generation);

  /**
   * The listener hears on the loop the generation of each empty index that replaces a failed one.
   */
  void onIndexReplaced(IntConsumer listener);

  /**
   * Forgets what it has loaded of a namespace, all of whose answers are in the store. Its readers
   * must not be used again. It does nothing while one of them is at work.
   */
  boolean tryClose(long namespace);

  /** Completes once the namespace is off the disk, and no more of it can reach the store. */
  CompletableFuture<Void> erase(long namespace);

  /** Checks soon whether any namespace was erased while this node was out of touch. */
  void checkForErasures();

  @Override
  void close();
}
