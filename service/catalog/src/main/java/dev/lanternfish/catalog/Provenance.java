package dev.lanternfish.catalog;

import com.google.common.hash.Hashing;
import dev.lanternfish.core.Json;
import dev.lanternfish.core.model.Agreement;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The commits to one table that the same models and prompts made. A nightly job adds a few bytes to
 * one entry, in the catalog change that holds its rows.
 *
 * @param commits oldest first
 */
public record Provenance(int table, List<Call> calls, List<Commit> commits) {
  public static final Keyspace<Provenance> KEYSPACE = Keyspace.of("provenance", Provenance.class);
  private static final int KEPT_COMMITS = 100;
  private static final int KEPT_ENTRIES = 20;

  /**
   * @param remoteName the gateway's name for the model
   * @param prompt the call, with functions and views written out
   * @param agreement what a learned proxy had to promise, or null if none was allowed
   */
  public record Call(
      String model,
      String remoteName,
      @Nullable Double temperature,
      String parameters,
      String prompt,
      @Nullable Agreement agreement) {}

  /**
   * @param notes what the statement said about how it ran, such as a proxy's promise
   */
  public record Commit(
      Instant at,
      String queryId,
      String user,
      long userId,
      @Nullable String job,
      long rows,
      List<String> notes) {}

  public static List<Provenance> of(CatalogView catalog, RelationEntry table) {
    return catalog.list(KEYSPACE, String.valueOf(table.oid()));
  }

  public static void add(
      CatalogView catalog, RelationEntry table, List<Call> calls, Commit commit) {
    String key = key(table.oid(), calls);
    List<Commit> commits =
        new ArrayList<>(catalog.get(KEYSPACE, key).map(Provenance::commits).orElse(List.of()));
    commits.add(commit);
    catalog.put(
        KEYSPACE,
        key,
        new Provenance(
            table.oid(),
            calls,
            commits.subList(Math.max(0, commits.size() - KEPT_COMMITS), commits.size())));
    of(catalog, table).stream()
        .filter(other -> !other.calls.equals(calls))
        .sorted(Comparator.comparing((Provenance other) -> other.commits.getLast().at()).reversed())
        .skip(KEPT_ENTRIES - 1)
        .forEach(old -> old.remove(catalog));
  }

  static void forget(CatalogView catalog, RelationEntry table) {
    of(catalog, table).forEach(each -> each.remove(catalog));
  }

  private void remove(CatalogView catalog) {
    catalog.remove(KEYSPACE, key(table, calls));
  }

  private static String key(int table, List<Call> calls) {
    return Keyspace.path(
        String.valueOf(table), Hashing.sha256().hashBytes(Json.write(calls)).toString());
  }
}
