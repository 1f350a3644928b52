package dev.lanternfish.catalog.upgrade;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.catalog.RelationEntry.EarlierKeys;
import dev.lanternfish.catalog.RelationEntry.FilesKnownByName;
import dev.lanternfish.catalog.ViewGeneration;
import dev.lanternfish.core.Json;
import dev.lanternfish.sql.parse.SqlParser;
import dev.lanternfish.sql.statement.DataStatement;
import dev.lanternfish.store.catalog.CatalogSnapshot;
import dev.lanternfish.store.catalog.Change;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Notes where the random answers of each materialized view and unfinished job lie, so that its
 * calls copy them to today's keys. It also gives each generation of answers to the views that have
 * it, or to the job that is creating one, so that no new view inherits it.
 */
public final class RandomAnswersUpgrade {
  /** The query ids of the jobs that were unfinished, as an array. */
  public static final String EARLIER_JOBS = "upgrade/jobs-with-earlier-keys";

  private static final String ANSWERS = "view-answers/";

  /** 0.5.0 left this in a view that had no key of 0.4.0 any more. */
  private static final FilesKnownByName NO_FILES = new FilesKnownByName(List.of(), 0);

  private RandomAnswersUpgrade() {}

  static Change changeOf(CatalogSnapshot old) {
    List<ObjectNode> jobs =
        old.list("job/", ObjectNode.class).values().stream()
            .filter(job -> !job.path("state").asText().equals("COMMITTED"))
            .toList();
    Change change =
        jobs.isEmpty()
            ? Change.NONE
            : Change.NONE.put(EARLIER_JOBS, jobs.stream().map(job -> job.get("queryId")).toList());
    Map<Long, ObjectNode> generations = new HashMap<>();
    for (var stored : old.list(ANSWERS, ObjectNode.class).entrySet()) {
      ViewGeneration generation = generationOf(stored.getValue(), jobs, old);
      generations.put(generation.id(), stored.getValue());
      change = put(change.delete(ANSWERS + stored.getKey()), generation);
    }
    for (var stored : old.list(Keyspace.RELATIONS.key(""), ObjectNode.class).entrySet()) {
      ObjectNode entry = stored.getValue().deepCopy();
      if (entry.at("/body/view") instanceof ObjectNode view) {
        long id = view.get("answers").asLong();
        EarlierKeys keys = keysOf(generations.get(id), view.remove("knownByName"));
        if (keys != null) {
          view.set("earlierKeys", Json.MAPPER.valueToTree(keys));
        }
        change = change.put(Keyspace.RELATIONS.key(stored.getKey()), entry);
        if (!generations.containsKey(id)) {
          change = put(change, taken(id, stored.getKey(), Instant.EPOCH));
        }
      }
    }
    return change;
  }

  private static Change put(Change change, ViewGeneration generation) {
    return change.put(ViewGeneration.KEYSPACE.key(ViewGeneration.key(generation.id())), generation);
  }

  private static ViewGeneration generationOf(
      ObjectNode answers, List<ObjectNode> jobs, CatalogSnapshot old) {
    long id = answers.get("generation").asLong();
    // One that was set aside has a suffix after its name, and so matches no job.
    String view = answers.get("view").asText();
    Instant claimed = Json.MAPPER.convertValue(answers.get("claimed"), Instant.class);
    return jobs.stream()
        .filter(job -> viewMadeBy(job, old).filter(name -> view.endsWith("/" + name)).isPresent())
        .findFirst()
        .map(
            job ->
                new ViewGeneration(
                    id,
                    view,
                    ViewGeneration.State.CLOSED,
                    claimed,
                    job.get("queryId").asText(),
                    null,
                    keysOf(answers, null)))
        .orElseGet(() -> taken(id, view, claimed));
  }

  private static ViewGeneration taken(long id, String view, Instant used) {
    return new ViewGeneration(id, view, ViewGeneration.State.TAKEN, used, "", null, null);
  }

  private static Optional<String> viewMadeBy(ObjectNode job, CatalogSnapshot old) {
    return old.get("job-definition/" + job.get("name").asText(), ObjectNode.class)
        .map(definition -> definition.get("sql").asText())
        .filter(sql -> SqlParser.words(sql).contains("materialized"))
        .map(
            sql ->
                SqlParser.parse(sql).getFirst() instanceof DataStatement.CreateMaterializedView made
                    ? made.name().name()
                    : null);
  }

  /** Before format 3, a random answer belonged to one refresh, and no later one can find it. */
  private static @Nullable EarlierKeys keysOf(
      @Nullable ObjectNode answers, @Nullable JsonNode knownByName) {
    if (answers == null || !answers.path("byRow").asBoolean()) {
      return null;
    }
    FilesKnownByName files = Json.MAPPER.convertValue(knownByName, FilesKnownByName.class);
    return answers.path("byPath").asBoolean() || NO_FILES.equals(files)
        ? new EarlierKeys(4, null)
        : new EarlierKeys(3, files);
  }
}
