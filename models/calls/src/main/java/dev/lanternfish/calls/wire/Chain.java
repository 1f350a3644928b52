package dev.lanternfish.calls.wire;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import java.util.AbstractCollection;
import java.util.Iterator;
import java.util.NoSuchElementException;
import org.jspecify.annotations.Nullable;

/**
 * An intrusive linked list, in which an element is in one chain at a time. Each call passes through
 * several of these, where a linked hash set would cost it an allocation and three cache misses
 * each. It must not change while it is iterated.
 */
public final class Chain<T extends Chain.Element<T>> extends AbstractCollection<T> {
  public abstract static class Element<T extends Element<T>> {
    @Nullable Chain<T> chain;
    @Nullable T previous;
    @Nullable T next;
  }

  /** Takes an element out of whichever chain it is in. */
  public static <T extends Element<T>> void release(T element) {
    if (element.chain != null) {
      element.chain.unlink(element);
    }
  }

  private @Nullable T first;
  private @Nullable T last;
  private int size;

  @Override
  public boolean add(T element) {
    link(element, last, null);
    return true;
  }

  public void addFirst(T element) {
    link(element, null, first);
  }

  /** The element must be in this chain. */
  public void unlink(T element) {
    checkState(element.chain == this, "an element is not in the chain that it should be in");
    join(element.previous, element.next);
    element.chain = null;
    element.previous = null;
    element.next = null;
    size--;
  }

  public boolean holds(T element) {
    return element.chain == this;
  }

  public T getFirst() {
    return requireNonNull(first);
  }

  public T getLast() {
    return requireNonNull(last);
  }

  public T removeFirst() {
    T element = getFirst();
    unlink(element);
    return element;
  }

  @Override
  public int size() {
    return size;
  }

  @Override
  public Iterator<T> iterator() {
    return new Iterator<>() {
      private @Nullable T next = first;

      @Override
      public boolean hasNext() {
        return next != null;
      }

      @Override
      public T next() {
        T element = next;
        if (element == null) {
          throw new NoSuchElementException();
        }
        next = element.next;
        return element;
      }
    };
  }

  private void link(T element, @Nullable T before, @Nullable T after) {
    checkState(element.chain == null, "an element is in two chains");
    element.chain = this;
    join(before, element);
    join(element, after);
    size++;
  }

  private void join(@Nullable T before, @Nullable T after) {
    if (before == null) {
      first = after;
    } else {
      before.next = after;
    }
    if (after == null) {
      last = before;
    } else {
      after.previous = before;
    }
  }
}
