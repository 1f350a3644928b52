package dev.lanternfish.engine.notify;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.groupingBy;

import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.core.Json;
import dev.lanternfish.core.SqlState;
import java.time.Instant;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What a notifier is to be told. It enters the catalog in the commit that it tells of, and stays
 * there until the receiver has taken it. It holds no error's message, which could quote a row.
 *
 * @param id the same for each repeat
 */
public record Notification(
    String id,
    String notifier,
    String job,
    String queryId,
    Event event,
    @Nullable SqlState state,
    Instant at) {
  /** The prefix of its keys keeps them out of jobs' snapshots. */
  static final Keyspace<Notification> KEYSPACE = Keyspace.of("job-notice", Notification.class);

  /** So many wait for one notifier at most. */
  static final int MAX_UNSENT = 1000;

  public enum Event {
    FAILED("has failed"),
    LATE("has missed its deadline"),
    QUARANTINED("has quarantined files that it could not read: see system.loaded_files"),
    STUCK("has not advanced for ten minutes: see waiting_for in system.jobs");

    private final String phrase;

    Event(String phrase) {
      this.phrase = phrase;
    }
  }

  /**
   * @param occasion tells this event from others of the same kind in the same run
   */
  public static Notification of(
      String notifier,
      String job,
      String queryId,
      Event event,
      @Nullable SqlState state,
      String occasion) {
    String identity = String.join("\0", notifier, queryId, event.name(), occasion);
    String id = UUID.nameUUIDFromBytes(identity.getBytes(UTF_8)).toString();
    return new Notification(id, notifier, job, queryId, event, state, Instant.now());
  }

  public static List<Notification> unsent(CatalogView catalog, String notifier) {
    return catalog.list(KEYSPACE, notifier);
  }

  /** A full queue loses the oldest of the job that has most, so that no job crowds out another. */
  public void add(CatalogView catalog) {
    List<Notification> queue = unsent(catalog, notifier);
    if (queue.size() >= MAX_UNSENT && !catalog.contains(KEYSPACE, key())) {
      List<Notification> most =
          Collections.max(
              queue.stream().collect(groupingBy(Notification::job)).values(),
              Comparator.comparingInt(List::size));
      catalog.remove(KEYSPACE, Collections.min(most, Comparator.comparing(Notification::at)).key());
    }
    catalog.put(KEYSPACE, key(), this);
  }

  public static void dropAll(CatalogView catalog) {
    remove(catalog, catalog.list(KEYSPACE));
  }

  public static void remove(CatalogView catalog, List<Notification> gone) {
    catalog.removeAll(KEYSPACE, gone.stream().map(Notification::key).toList());
  }

  private String key() {
    return Keyspace.path(notifier, id);
  }

  byte[] body() {
    return Json.write(
        Json.MAPPER
            .createObjectNode()
            .put("id", id)
            .put("job", job)
            .put("event", event.name().toLowerCase(Locale.ROOT))
            .put("sqlstate", state == null ? null : state.code())
            .put("text", text())
            .put("query_id", queryId)
            .put("at", at.toString()));
  }

  /** Slack makes links and mentions of what stands in angle brackets, unless they are escaped. */
  private String text() {
    String name = job.replace("&", "&amp;").replace("<", "&lt;").replace(">", "&gt;");
    String code = state == null ? "" : " (SQLSTATE " + state.code() + ")";
    return "Lanternfish job \"%s\" %s%s.".formatted(name, event.phrase, code);
  }
}
