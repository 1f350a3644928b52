package dev.lanternfish.store;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.ByteArrayOutputStream;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A store for tests and simulations. Subclasses override methods to inject faults. */
public class InMemoryStore implements ObjectStore {
  private record Stored(byte[] content, Instant modified) {
    Listed listed(String key) {
      return new Listed(key, content.length, modified);
    }
  }

  private final ConcurrentNavigableMap<String, Stored> objects = new ConcurrentSkipListMap<>();
  private final Map<String, byte[]> parked = new ConcurrentHashMap<>();
  private final InstantSource clock;

  public InMemoryStore() {
    this(InstantSource.system());
  }

  public InMemoryStore(InstantSource clock) {
    this.clock = clock;
  }

  @Override
  public String uri(String key) {
    return "memory:///" + key;
  }

  @Override
  public Optional<byte[]> get(String key) {
    return Optional.ofNullable(objects.get(key)).map(stored -> stored.content().clone());
  }

  @Override
  public Optional<Listed> stat(String key) {
    return Optional.ofNullable(objects.get(key)).map(stored -> stored.listed(key));
  }

  @Override
  public void put(String key, byte[] content) {
    Stored present = objects.putIfAbsent(key, new Stored(content.clone(), clock.instant()));
    if (present != null && !Arrays.equals(present.content(), content)) {
      throw StoreException.exists(uri(key));
    }
  }

  @Override
  public void replace(String key, byte[] content) {
    objects.put(key, new Stored(content.clone(), clock.instant()));
  }

  @Override
  public boolean putIfAbsent(String key, byte[] content) {
    return objects.putIfAbsent(key, new Stored(content.clone(), clock.instant())) == null;
  }

  @Override
  public Optional<Cell> cell(String key) {
    return Optional.ofNullable(objects.get(key))
        .map(stored -> new String(stored.content(), US_ASCII))
        .map(value -> new Cell(value, value));
  }

  @Override
  public boolean swap(String key, @Nullable Cell expected, String value) {
    Stored next = new Stored(value.getBytes(US_ASCII), clock.instant());
    if (expected == null) {
      return objects.putIfAbsent(key, next) == null;
    }
    Stored now = objects.get(key);
    return now != null
        && new String(now.content(), US_ASCII).equals(expected.tag())
        && objects.replace(key, now, next);
  }

  @Override
  public List<Listed> list(String prefix) {
    return objects.tailMap(prefix).entrySet().stream()
        .takeWhile(entry -> entry.getKey().startsWith(prefix))
        .map(entry -> entry.getValue().listed(entry.getKey()))
        .toList();
  }

  @Override
  public void delete(String key) {
    objects.remove(key);
  }

  @Override
  public Reader open(String key) {
    Stored stored = objects.get(key);
    if (stored == null) {
      throw StoreException.missing(uri(key));
    }
    return new Reader() {
      @Override
      public void readFully(long position, byte[] buffer, int offset, int length) {
        if (position + length > stored.content().length) {
          throw StoreException.damaged(uri(key), null);
        }
        System.arraycopy(stored.content(), Math.toIntExact(position), buffer, offset, length);
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public Upload create(String key) {
    return upload(content -> put(key, content));
  }

  @Override
  public Upload createOrReplace(String key) {
    return upload(content -> replace(key, content));
  }

  @Override
  public Exports exports() {
    return new Exports() {
      @Override
      public Exports.Upload start(String key) {
        return upload(content -> replace(key, content));
      }

      @Override
      public boolean finish(String key, Token token, @Nullable Listed replaced) {
        Optional<byte[]> content = Optional.ofNullable(parked.remove(token.id()));
        content.ifPresent(bytes -> replace(key, bytes));
        return content.isPresent();
      }

      @Override
      public void discard(String key, String id) {
        parked.remove(id);
      }
    };
  }

  private Exports.Upload upload(Consumer<byte[]> onFinish) {
    ByteArrayOutputStream content = new ByteArrayOutputStream();
    String id = UUID.randomUUID().toString();
    return new Exports.Upload() {
      @Override
      public String id() {
        return id;
      }

      @Override
      public Exports.Token park() {
        parked.put(id, content.toByteArray());
        return new Exports.Token(id, List.of());
      }

      @Override
      public void write(byte[] bytes, int offset, int length) {
        content.write(bytes, offset, length);
      }

      @Override
      public void finish() {
        onFinish.accept(content.toByteArray());
      }

      @Override
      public void finish(Runnable lastCheck) {
        lastCheck.run();
        finish();
      }

      @Override
      public void close() {}
    };
  }
}
