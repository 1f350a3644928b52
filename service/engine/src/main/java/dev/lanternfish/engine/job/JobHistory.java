package dev.lanternfish.engine.job;

import com.google.common.collect.Multimaps;
import com.google.common.collect.Sets;
import com.google.common.hash.Hashing;
import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.Edit;
import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.engine.batch.BatchEntry;
import dev.lanternfish.engine.query.Services;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.Sealed;
import dev.lanternfish.store.catalog.Catalog;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Committed jobs that have left the catalog. They lie in files that never change, one for each
 * bucket of names, and the catalog says which file counts. So a job is always in just one of the
 * two places. See journal/job-history.md.
 */
public final class JobHistory {
  public static final String FOLDER = "job-history/";

  /** How many committed jobs stay in the catalog, however old. */
  public static final int RECENT_JOBS = 200;

  /** It decides which file has a name, so it cannot change. */
  private static final int BUCKETS = 64;

  /** A backup or a statement may still read a file for this long after it was replaced. */
  private static final Duration GRACE = Duration.ofDays(1);

  private static final Pattern KEY = Pattern.compile(FOLDER + "(\\d+)-[0-9a-f-]{36}");

  public record Job(JobEntry entry, JobDefinition definition) {}

  private record Contents(List<Job> jobs) {}

  /**
   * A bucket's file, and what has changed since it was written.
   *
   * @param removed the names of the jobs that no longer count
   * @param heirs who now holds the jobs that the file gives to each user
   */
  record Bucket(String id, String file, Set<String> removed, Map<String, String> heirs) {
    static final Keyspace<Bucket> KEYSPACE = Keyspace.of("job-history", Bucket.class);
  }

  private final Catalog log;
  private final ObjectStore store;

  /** Spares a commit the read, if its statement has looked for the same name before. */
  private volatile Map.@Nullable Entry<String, Contents> lastRead;

  public JobHistory(Services services) {
    this(services.catalog(), services.storage().store());
  }

  public JobHistory(Catalog log, ObjectStore store) {
    this.log = log;
    this.store = store;
  }

  public static boolean isOurs(String key) {
    return KEY.matcher(key).matches();
  }

  public static Set<String> filesInUse(CatalogView catalog) {
    return catalog.list(Bucket.KEYSPACE).stream().map(Bucket::file).collect(Collectors.toSet());
  }

  /** Reads one file at a time. */
  public Stream<Job> all() {
    return new CatalogView(log.cached()).list(Bucket.KEYSPACE).stream().flatMap(this::jobsIn);
  }

  /** Moves the job of this name, if there is one here, back into the catalog. */
  void recall(CatalogView catalog, String name) {
    if (catalog.contains(JobEntry.KEYSPACE, name)
        || catalog.contains(Schedule.KEYSPACE, name)
        || !(catalog.get(Bucket.KEYSPACE, bucketOf(name)).orElse(null) instanceof Bucket bucket)) {
      return;
    }
    if (jobsIn(bucket).filter(each -> each.entry.name().equals(name)).findFirst().orElse(null)
        instanceof Job job) {
      catalog.put(JobEntry.KEYSPACE, name, job.entry);
      catalog.put(JobDefinition.KEYSPACE, name, job.definition);
      catalog.put(
          Bucket.KEYSPACE,
          bucket.id,
          new Bucket(
              bucket.id, bucket.file, Sets.union(bucket.removed, Set.of(name)), bucket.heirs));
    }
  }

  /** A part of REASSIGN OWNED and DROP USER. */
  static void reassign(CatalogView catalog, String user, String heir) {
    for (Bucket bucket : catalog.list(Bucket.KEYSPACE)) {
      Map<String, String> heirs = new TreeMap<>(bucket.heirs);
      heirs.replaceAll((_, holder) -> holder.equals(user) ? heir : holder);
      heirs.putIfAbsent(user, heir);
      catalog.put(
          Bucket.KEYSPACE, bucket.id, new Bucket(bucket.id, bucket.file, bucket.removed, heirs));
    }
  }

  /**
   * Takes in the committed jobs but for so many recent ones, and deletes the files that nothing
   * reads any more.
   */
  public void tidy(Instant now, int recent) {
    var catalog = new CatalogView(log.snapshot());
    Map<String, List<Job>> arriving =
        new TreeMap<>(
            Multimaps.asMap(
                Multimaps.index(due(catalog, now, recent), job -> bucketOf(job.entry.name()))));
    // A dropped job's text must not stay.
    catalog.list(Bucket.KEYSPACE).stream()
        .filter(bucket -> !bucket.removed.isEmpty())
        .forEach(bucket -> arriving.putIfAbsent(bucket.id, List.of()));
    arriving.forEach((bucket, jobs) -> rewrite(bucket, catalog.get(Bucket.KEYSPACE, bucket), jobs));
    deleteReplaced(now);
  }

  private static List<Job> due(CatalogView catalog, Instant now, int recent) {
    return catalog.list(JobEntry.KEYSPACE).stream()
        .filter(
            job ->
                job.state() == JobEntry.State.COMMITTED
                    && !catalog.contains(Schedule.KEYSPACE, job.name()))
        .sorted(Comparator.comparing(JobHistory::endOf).reversed())
        .skip(recent)
        .filter(job -> endOf(job).isBefore(now.minus(JobCommands.RECEIPT_LIFE)))
        // Its batches may still add to its bill.
        .filter(job -> BatchEntry.ofJob(catalog, job.queryId()).isEmpty())
        .map(job -> new Job(job, catalog.require(JobDefinition.KEYSPACE, job.name())))
        .toList();
  }

  private static Instant endOf(JobEntry job) {
    return Objects.requireNonNullElse(job.ended(), job.submitted());
  }

  /** Does nothing if the bucket or one of the jobs changes meanwhile. */
  private void rewrite(String id, Optional<Bucket> before, List<Job> arriving) {
    var after = new Bucket(id, FOLDER + id + "-" + UUID.randomUUID(), Set.of(), Map.of());
    store.put(
        after.file,
        Sealed.write(
            new Contents(
                Stream.concat(before.stream().flatMap(this::jobsIn), arriving.stream()).toList())));
    List<String> names = arriving.stream().map(job -> job.entry.name()).toList();
    Edit move =
        catalog -> {
          if (catalog.get(Bucket.KEYSPACE, id).equals(before)
              && arriving.stream()
                  .allMatch(
                      job ->
                          catalog
                              .get(JobEntry.KEYSPACE, job.entry.name())
                              .equals(Optional.of(job.entry)))) {
            catalog.removeAll(JobEntry.KEYSPACE, names);
            catalog.removeAll(JobDefinition.KEYSPACE, names);
            catalog.put(Bucket.KEYSPACE, id, after);
          }
        };
    log.commit(move::changeOf);
  }

  /** A file was replaced when the next one of its bucket was written. */
  private void deleteReplaced(Instant now) {
    List<ObjectStore.Listed> newestFirst =
        store.list(FOLDER).stream()
            .filter(file -> file.modified().isBefore(now.minus(GRACE)))
            .sorted(Comparator.comparing(ObjectStore.Listed::modified).reversed())
            .toList();
    Set<String> inUse = filesInUse(new CatalogView(log.snapshot()));
    Set<String> seen = new HashSet<>();
    for (ObjectStore.Listed file : newestFirst) {
      Matcher key = KEY.matcher(file.key());
      if (key.matches() && !seen.add(key.group(1)) && !inUse.contains(file.key())) {
        store.delete(file.key());
      }
    }
  }

  private Stream<Job> jobsIn(Bucket bucket) {
    return read(bucket.file).jobs.stream()
        .filter(job -> !bucket.removed.contains(job.entry.name()))
        .map(
            job ->
                bucket.heirs.get(job.entry.user()) instanceof String heir
                    ? new Job(job.entry.ownedBy(heir), job.definition)
                    : job);
  }

  private Contents read(String file) {
    if (lastRead instanceof Map.Entry<String, Contents> known && known.getKey().equals(file)) {
      return known.getValue();
    }
    Contents contents =
        Sealed.read(store.require(file, () -> store.get(file)), Contents.class, store.uri(file));
    lastRead = Map.entry(file, contents);
    return contents;
  }

  private static String bucketOf(String name) {
    return String.valueOf(
        Math.floorMod(Hashing.sha256().hashString(name, StandardCharsets.UTF_8).asInt(), BUCKETS));
  }
}
