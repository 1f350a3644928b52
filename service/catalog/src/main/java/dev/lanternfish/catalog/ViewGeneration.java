package dev.lanternfish.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.lanternfish.catalog.RelationEntry.EarlierKeys;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * A generation of every model's answers that is set apart for one materialized view. It is
 * committed apart from the view, so a statement that fails keeps what it paid for.
 *
 * @param id negative, which a model's own generations never are
 * @param view the key of the name that the view was made under
 * @param used when a statement last began to use it, or its view left it
 * @param statement the id of that statement, which is the same in each run of a job
 * @param asker the user who ran it, or null if no other statement may inherit it
 * @param earlierKeys null unless an earlier release's job began the view
 */
public record ViewGeneration(
    long id,
    String view,
    State state,
    Instant used,
    String statement,
    @Nullable String asker,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable EarlierKeys earlierKeys) {
  public static final Keyspace<ViewGeneration> KEYSPACE =
      Keyspace.of("view-generation", ViewGeneration.class);

  public enum State {
    /** No view has been committed with it, and a later CREATE may inherit it. */
    OPEN,
    /** The same, but it is only for the statements that have it already. */
    CLOSED,
    /** A view has or had it, so no other ever will. */
    TAKEN
  }

  public static String key(long id) {
    return Long.toHexString(id);
  }

  public ViewGeneration in(State changed) {
    return new ViewGeneration(id, view, changed, used, statement, asker, earlierKeys);
  }

  public ViewGeneration usedBy(String other, @Nullable String user) {
    return new ViewGeneration(id, view, state, Instant.now(), other, user, earlierKeys);
  }

  public void putIn(CatalogView catalog) {
    catalog.put(KEYSPACE, key(id), this);
  }
}
