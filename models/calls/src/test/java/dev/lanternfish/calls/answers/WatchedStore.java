package dev.lanternfish.calls.answers;

import com.google.common.reflect.Reflection;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.store.StoreException;
import java.lang.reflect.InvocationTargetException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** A store that can refuse writes or reads, and that counts the reads. */
final class WatchedStore extends InMemoryStore {
  final AtomicInteger reads = new AtomicInteger();
  final AtomicLong bytesRead = new AtomicLong();

  /** So many reads are wrongly told that their file does not exist, as MinIO can do. */
  final AtomicInteger denials = new AtomicInteger();

  volatile boolean refusesWrites;
  volatile boolean refusesReads;
  volatile boolean refusesAnswers;

  /** Writes take effect, and fail all the same. */
  volatile boolean losesReplies;

  volatile Duration readTime = Duration.ZERO;
  volatile String unreadableKey = "";

  @Override
  public void put(String key, byte[] content) {
    if (refusesWrites || (refusesAnswers && key.startsWith(CacheNamespace.ROOT))) {
      throw StoreException.unclear("the store is down", null);
    }
    super.put(key, content);
    reply();
  }

  @Override
  public boolean putIfAbsent(String key, byte[] content) {
    boolean created = super.putIfAbsent(key, content);
    reply();
    return created;
  }

  @Override
  public void delete(String key) {
    super.delete(key);
    reply();
  }

  private void reply() {
    if (losesReplies) {
      throw StoreException.unclear("the reply was lost", null);
    }
  }

  List<Entry> addSegment(List<Entry> entries) {
    var name = Segment.Name.of(Samples.NOW, Segment.newSeries(), entries);
    put(CacheNamespace.prefix(Samples.NAMESPACE.id()) + name, Segment.encode(entries));
    return entries;
  }

  @Override
  public Reader open(String key) {
    reads.incrementAndGet();
    Uninterruptibles.sleepUninterruptibly(readTime);
    if (refusesReads || key.equals(unreadableKey)) {
      throw StoreException.unclear("the store is down", null);
    }
    if (denials.getAndUpdate(left -> Math.max(0, left - 1)) > 0) {
      throw StoreException.missing(uri(key));
    }
    Reader reader = super.open(key);
    return Reflection.newProxy(
        Reader.class,
        (_, method, arguments) -> {
          if (method.getName().equals("readFully")) {
            bytesRead.addAndGet((int) arguments[3]);
          }
          try {
            return method.invoke(reader, arguments);
          } catch (InvocationTargetException e) {
            throw e.getCause();
          }
        });
  }
}
