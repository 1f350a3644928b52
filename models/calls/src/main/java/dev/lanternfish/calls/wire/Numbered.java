package dev.lanternfish.calls.wire;

import static com.google.common.base.Preconditions.checkState;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A lane's open calls by their ids, in pages of neighbouring ids. Calls come and go nearly in
 * order, so most find their page in the processor's cache, and none needs an entry of its own. A
 * straggler keeps only its page's array.
 */
public final class Numbered<T> {
  private static final int PAGE_BITS = 5;
  private static final int PAGE_SIZE = 1 << PAGE_BITS;

  private static final class Page {
    final int number;
    final @Nullable Object[] slots = new Object[PAGE_SIZE];
    int used;

    Page(int number) {
      this.number = number;
    }
  }

  private final Int2ObjectLinkedOpenHashMap<Page> pages = new Int2ObjectLinkedOpenHashMap<>(1);
  private @Nullable Page latest;
  private int size;

  public int size() {
    return size;
  }

  public boolean isEmpty() {
    return size == 0;
  }

  /** The id must be free. */
  public void put(int id, T call) {
    Page page = pageOf(id);
    if (page == null) {
      page = new Page(id >> PAGE_BITS);
      pages.put(page.number, page);
    }
    checkState(page.slots[slotOf(id)] == null, "two calls have one id");
    page.slots[slotOf(id)] = call;
    page.used++;
    size++;
  }

  public @Nullable T get(int id) {
    return pageOf(id) instanceof Page page ? cast(page.slots[slotOf(id)]) : null;
  }

  public @Nullable T remove(int id) {
    Page page = pageOf(id);
    T call = page == null ? null : cast(page.slots[slotOf(id)]);
    if (page != null && call != null) {
      page.slots[slotOf(id)] = null;
      size--;
      if (--page.used == 0) {
        pages.remove(page.number);
        latest = null;
      }
    }
    return call;
  }

  /** A copy. */
  public List<T> values() {
    List<T> calls = new ArrayList<>(size);
    for (Page page : pages.values()) {
      for (Object slot : page.slots) {
        T call = cast(slot);
        if (call != null) {
          calls.add(call);
        }
      }
    }
    return calls;
  }

  public void clear() {
    pages.clear();
    latest = null;
    size = 0;
  }

  private @Nullable Page pageOf(int id) {
    if (latest == null || latest.number != id >> PAGE_BITS) {
      latest = pages.get(id >> PAGE_BITS);
    }
    return latest;
  }

  private static int slotOf(int id) {
    return id & (PAGE_SIZE - 1);
  }

  @SuppressWarnings("unchecked") // Only put fills a slot.
  private @Nullable T cast(@Nullable Object slot) {
    return (T) slot;
  }
}
