package dev.lanternfish.engine.proxy;

import static java.util.Comparator.comparing;
import static java.util.Comparator.naturalOrder;
import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hashing;
import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.catalog.ModelEntry;
import dev.lanternfish.core.Json;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.model.AnswerIdentity;
import dev.lanternfish.core.model.CallSite;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.planner.ProxySite;
import dev.lanternfish.proxy.Proxy;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.catalog.Catalog;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Proxies in the store, as {@code proxies/MODEL/QUESTION/ROWS-ID}. Weights reveal words, so
 * QUESTION stands for the user and the tables too. ROWS stands for the snapshot, filters, time zone
 * and agreement that the thresholds hold for. An empty object beside a proxy says that it has
 * passed its audit, and one for the question that later statements must not use the proxies before
 * it.
 */
public final class ProxyStore {
  private static final String ROOT = "proxies/";
  private static final String AUDITED = ".audited";
  private static final String AFRESH = ".afresh";

  /** A statement that began just before its proxy expired may still need it. */
  private static final Duration GRACE = Duration.ofDays(1);

  private final ObjectStore store;

  /** Who asks, and the time zone in which their filters choose rows. */
  record Asker(String user, ZoneId zone) {}

  /**
   * @param calibrated whether it is for the very rows that were asked for
   */
  record Stored(String key, Proxy proxy, boolean calibrated, boolean audited) {
    /** The end of its key. */
    String id() {
      return key.substring(key.lastIndexOf('-') + 1);
    }
  }

  public ProxyStore(ObjectStore store) {
    this.store = store;
  }

  /**
   * The first proxy for these rows, or else the newest for the same question: on the same tables,
   * or failing that on just those that the texts come from.
   *
   * @param oldest those stored before this are left out
   * @param began when the statement did. It keeps a proxy that has been retired since.
   */
  Optional<Stored> find(ProxySite.Eligible site, Asker asker, Instant oldest, Instant began) {
    String folder = folder(site, asker);
    String own = prefix(site, asker);
    List<ObjectStore.Listed> all = store.list(folder);
    String ofTexts = folder(site, asker, site.textTables());
    return find(
        all.isEmpty() && !ofTexts.equals(folder) ? store.list(ofTexts) : all, own, oldest, began);
  }

  private Optional<Stored> find(
      List<ObjectStore.Listed> all, String own, Instant oldest, Instant began) {
    Instant retired =
        all.stream()
            .filter(each -> each.key().endsWith(AFRESH) && !each.modified().isAfter(began))
            .map(ObjectStore.Listed::modified)
            .max(naturalOrder())
            .orElse(Instant.MIN);
    List<ObjectStore.Listed> proxies =
        all.stream()
            .filter(each -> !each.key().endsWith(AUDITED) && !each.key().endsWith(AFRESH))
            .filter(each -> each.modified().isAfter(oldest) && !each.modified().isBefore(retired))
            .sorted(comparing(ObjectStore.Listed::modified))
            .toList();
    return proxies.stream()
        .filter(each -> each.key().startsWith(own))
        .findFirst()
        .or(() -> proxies.reversed().stream().findFirst())
        .map(ObjectStore.Listed::key)
        .flatMap(
            key -> {
              boolean audited = all.stream().anyMatch(each -> each.key().equals(key + AUDITED));
              return read(key).map(proxy -> new Stored(key, proxy, key.startsWith(own), audited));
            });
  }

  /** The one that a view has kept. A refresh commits only once its proxy has been audited. */
  Optional<Stored> kept(String key) {
    return read(key).map(proxy -> new Stored(key, proxy, true, true));
  }

  /**
   * The seed of the next samples for a question. It changes only when a proxy is stored, retired or
   * refuted, so a statement that stopped draws the same rows again, and a new proxy gets new ones.
   *
   * <p>Calls that follow each other get different seeds. The model answers an earlier call's
   * sample, so those rows would hide from a later call what the earlier proxy gets wrong.
   */
  int nextSeed(ProxySite.Eligible site, Asker asker) {
    return site.earlierSites().size()
        + store.list(folder(site, asker)).stream().mapToInt(each -> each.key().hashCode()).sum();
  }

  /** A damaged proxy is dropped, since it can be learned again. */
  private Optional<Proxy> read(String key) {
    try {
      return store.get(key).map(bytes -> Proxy.decode(bytes, key));
    } catch (SqlException e) {
      if (e.state() != SqlState.DATA_CORRUPTED) {
        throw e;
      }
      store.delete(key);
      return Optional.empty();
    }
  }

  /** Its key follows from its bytes, since the workers keep copies by key, and a job its pieces. */
  Stored add(ProxySite.Eligible site, Asker asker, Proxy proxy) {
    byte[] bytes = proxy.encode();
    String key = prefix(site, asker) + UUID.nameUUIDFromBytes(bytes);
    // An equal proxy that has expired gets a new time.
    store.replace(key, bytes);
    return new Stored(key, proxy, true, false);
  }

  /** Lets a statement that reads the same texts beside other tables find these weights. */
  void share(ProxySite.Eligible site, Asker asker, Stored stored) {
    if (!site.tables().equals(site.textTables())) {
      store.replace(
          folder(site, asker, site.textTables()) + "shared-" + stored.id(), stored.proxy.encode());
    }
  }

  /** The answers that the question's proxies were learned from are about to be replaced. */
  void retireAll(ProxySite.Eligible site, Asker asker) {
    store.put(folder(site, asker) + UUID.randomUUID() + AFRESH, new byte[0]);
  }

  void markAudited(String key) {
    store.put(key + AUDITED, new byte[0]);
  }

  /** Deletes a proxy. The question's others serve only the statements that have begun. */
  void refute(ProxySite.Eligible site, Asker asker, Stored refuted) {
    store.delete(refuted.key());
    // The mark changes the seed, or the same proxy would be learned and refuted again.
    retireAll(site, asker);
  }

  /**
   * Deletes the proxies that have expired, or whose model was dropped or cleared.
   *
   * @param inViews gives a model as each materialized view uses it, whose proxies last as its
   *     answers do
   * @param time by which one must have expired
   */
  public void collect(
      Catalog catalog, BiFunction<ModelEntry, CatalogView, List<Model>> inViews, Instant time) {
    // Listed first, so that the catalog is no older than any of them.
    List<ObjectStore.Listed> all = store.list(ROOT);
    CatalogView now = new CatalogView(catalog.snapshot());
    Map<String, Duration> lives =
        now.list(Keyspace.MODELS).stream()
            .flatMap(
                entry ->
                    Stream.concat(
                        Stream.of(entry.resolve(now)), inViews.apply(entry, now).stream()))
            .collect(Collectors.toMap(ProxyStore::name, Model::cacheTtl));
    for (ObjectStore.Listed each : all) {
      String[] path = each.key().split("/", -1);
      Duration life = lives.get(path[1]);
      boolean ours = path.length == 4 && path[1].matches("[0-9a-f]{32}");
      if (ours && (life == null || each.modified().plus(life).plus(GRACE).isBefore(time))) {
        store.delete(each.key());
      }
    }
  }

  private static String name(Model model) {
    return hash(model.name(), model.cacheGeneration());
  }

  private static String folder(ProxySite.Eligible site, Asker asker) {
    return folder(site, asker, site.tables());
  }

  private static String folder(ProxySite.Eligible eligible, Asker asker, List<String> tables) {
    CallSite site = eligible.site();
    byte[] question = AnswerIdentity.of(site.model(), eligible.question());
    return ROOT
        + name(site.model())
        + "/"
        + hash(Proxy.VERSION, asker.user(), tables, question)
        + "/";
  }

  /** Names what a call asks and promises, whoever asks it of whatever rows. */
  static String question(ProxySite.Eligible site) {
    Model model = site.site().model();
    return hash(
        Proxy.VERSION,
        name(model),
        AnswerIdentity.of(model, site.question()),
        model.packRows(),
        requireNonNull(site.site().agreement()));
  }

  /** Names a call with its very rows. */
  static String prefix(ProxySite.Eligible site, Asker asker) {
    return folder(site, asker)
        + hash(
            site.texts().stream().map(Json::write).toList(),
            Json.write(requireNonNull(site.site().agreement())),
            asker.zone().normalized().getId())
        + "-";
  }

  private static String hash(Object... parts) {
    return Hashing.sha256().hashBytes(Json.write(parts)).toString().substring(0, 32);
  }
}
