package dev.lanternfish.operators.join;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterators;
import dev.lanternfish.exec.Operator;
import dev.lanternfish.exec.memory.Reservation;
import dev.lanternfish.operators.hash.Partitions;
import dev.lanternfish.operators.stage.Pages;
import dev.lanternfish.plan.JoinKind;
import io.trino.spi.Page;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A similarity join that has spilled. It has no keys to partition by, so {@link SpilledJoin} would
 * leave it all to one driver. Here one driver loads the right rows a part at a time, and all share
 * out the left pages for each part.
 */
final class SharedPasses {
  private final JoinSpec spec;

  // All that follows is guarded by this.
  private final List<byte[]> outcomes = new ArrayList<>();
  private boolean hasLoader;
  private boolean abandoned;

  /** Null while the next is being loaded. */
  private @Nullable JoinTable part;

  private boolean lastPart;
  private Iterator<Page> leftPages = Pages.none();
  private int takenPages;
  private int endedPages;
  private CompletableFuture<Void> change = new CompletableFuture<>();

  SharedPasses(JoinSpec spec) {
    this.spec = spec;
  }

  /** Once all the left rows are in the files. */
  synchronized Member enter(RightSide.Spilled files, Prober prober, Reservation memory) {
    boolean loads = !hasLoader;
    hasLoader = true;
    return new Member(files, prober, memory, loads);
  }

  /** Wakes the waiting drivers, outside the lock. */
  private void announce(Runnable update) {
    CompletableFuture<Void> awaited;
    synchronized (this) {
      update.run();
      awaited = change;
      change = new CompletableFuture<>();
    }
    awaited.complete(null);
  }

  private static Iterator<Page> all(Partitions partitions) {
    return Iterators.filter(
        Pages.flatMap(IntStream.range(0, Partitions.COUNT).iterator(), partitions::read),
        page -> page.getPositionCount() > 0);
  }

  /** One driver's share. */
  final class Member {
    private final RightSide.Spilled files;
    private final Prober prober;
    private final Reservation memory;

    /** Null unless it is the loader, whose memory stands for each part. */
    private final @Nullable Iterator<Page> rightPages;

    private final TableBuilder table = new TableBuilder(spec, 1);
    private CompletableFuture<?> awaited = Operator.NOT_BLOCKED;
    private boolean finished;

    private Member(RightSide.Spilled files, Prober prober, Reservation memory, boolean loads) {
      this.files = files;
      this.prober = prober;
      this.memory = memory;
      rightPages = loads ? all(files.right()) : null;
    }

    /** Its next work, which must be done in full. Null if it has finished or must wait. */
    @Nullable Iterator<Page> next() {
      Supplier<Iterator<Page>> work;
      synchronized (SharedPasses.this) {
        awaited = Operator.NOT_BLOCKED;
        boolean allTaken = abandoned || !leftPages.hasNext();
        if (allTaken && endedPages == takenPages) {
          part = null;
        }
        finished = abandoned || (allTaken && lastPart && (part == null || rightPages == null));
        if (!allTaken) {
          work = takePage(requireNonNull(part), lastPart);
        } else if (!finished && part == null && rightPages instanceof Iterator<Page> unloaded) {
          work = () -> load(unloaded);
        } else {
          awaited = finished ? Operator.NOT_BLOCKED : change;
          return null;
        }
      }
      return work.get();
    }

    private Supplier<Iterator<Page>> takePage(JoinTable held, boolean last) {
      Page left = leftPages.next();
      boolean known = takenPages < outcomes.size();
      byte[] ofPage = known ? outcomes.get(takenPages) : new byte[left.getPositionCount()];
      if (!known && spec.kind() != JoinKind.INNER) {
        outcomes.add(ofPage);
      }
      takenPages++;
      return () ->
          Pages.after(prober.probe(held, left, ofPage, last), () -> announce(() -> endedPages++));
    }

    private Iterator<Page> load(Iterator<Page> unloaded) {
      if (unloaded.hasNext() && table.add(unloaded.next(), memory) && unloaded.hasNext()) {
        return Pages.none();
      }
      return table.build(
          built -> {
            announce(
                () -> {
                  part = built;
                  lastPart = !unloaded.hasNext();
                  leftPages = all(files.left());
                  takenPages = 0;
                  endedPages = 0;
                });
            return Pages.none();
          });
    }

    CompletableFuture<?> blocked() {
      return awaited;
    }

    boolean isFinished() {
      return finished;
    }

    /** A driver is closed early only if no more rows are wanted, so the others stop too. */
    void close() {
      if (!finished) {
        announce(() -> abandoned = true);
      }
    }
  }
}
