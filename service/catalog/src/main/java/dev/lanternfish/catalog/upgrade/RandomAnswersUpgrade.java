package dev.lanternfish.catalog.upgrade;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.catalog.RelationEntry;
import dev.lanternfish.catalog.RelationEntry.EarlierKeys;
import dev.lanternfish.catalog.RelationEntry.FilesKnownByName;
import dev.lanternfish.catalog.ViewGeneration;
import dev.lanternfish.core.Json;
import dev.lanternfish.sql.parse.SqlParser;
import dev.lanternfish.sql.statement.DataStatement;
import dev.lanternfish.sql.syntax.QualifiedName;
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

  /** The same for the upgrade to format 6. */
  public static final String JOBS_OF_FORMAT_5 = "upgrade/jobs-of-format-5";

  private static final String ANSWERS = "view-answers/";

  /** 0.5.0 left this in a view that had no key of 0.4.0 any more. */
  private static final FilesKnownByName NO_FILES = new FilesKnownByName(List.of(), 0);

  private RandomAnswersUpgrade() {}

  static Change noteJobsOfFormat5(CatalogSnapshot old) {
    return note(JOBS_OF_FORMAT_5, unfinishedJobs(old));
  }

  private static List<ObjectNode> unfinishedJobs(CatalogSnapshot old) {
    return old.list("job/", ObjectNode.class).values().stream()
        .filter(job -> !job.path("state").asText().equals("COMMITTED"))
        .toList();
  }

  private static Change note(String key, List<ObjectNode> jobs) {
    return jobs.isEmpty()
        ? Change.NONE
        : Change.NONE.put(key, jobs.stream().map(job -> job.get("queryId")).toList());
  }

  static Change changeOf(CatalogSnapshot old) {
    List<ObjectNode> jobs = unfinishedJobs(old);
    Change change = note(EARLIER_JOBS, jobs);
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
        .filter(job -> viewMadeBy(job, old).filter(name -> isNameOf(name, view)).isPresent())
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
        .orElseGet(
            () ->
                // A job's bookmark has no jobs, and the job must be able to take its generation
                // there.
                taken(id, view, claimed)
                    .in(
                        isInUse(id, old)
                            ? ViewGeneration.State.TAKEN
                            : ViewGeneration.State.CLOSED));
  }

  private static boolean isInUse(long id, CatalogSnapshot old) {
    return old.list(Keyspace.RELATIONS.key(""), ObjectNode.class).values().stream()
        .anyMatch(entry -> entry.at("/body/view/answers").asLong() == id);
  }

  private static boolean isNameOf(QualifiedName name, String view) {
    return name.schema() == null
        ? view.endsWith("/" + name.name())
        : view.equals(RelationEntry.key(name));
  }

  private static ViewGeneration taken(long id, String view, Instant used) {
    return new ViewGeneration(id, view, ViewGeneration.State.TAKEN, used, "", null, null);
  }

  /** Its schema is null if the job did not record where it makes the view. */
  private static Optional<QualifiedName> viewMadeBy(ObjectNode job, CatalogSnapshot old) {
    return old.get("job-definition/" + job.get("name").asText(), ObjectNode.class)
        .filter(
            definition -> SqlParser.words(definition.get("sql").asText()).contains("materialized"))
        .map(
            definition ->
                SqlParser.parse(definition.get("sql").asText()).getFirst()
                        instanceof DataStatement.CreateMaterializedView made
                    ? inItsSchema(made.name(), definition)
                    : null);
  }

  private static QualifiedName inItsSchema(QualifiedName written, ObjectNode definition) {
    return definition
        .at("/meanings/names")
        .valueStream()
        .filter(meaning -> meaning.path("use").asText().equals("CREATION"))
        .map(meaning -> new QualifiedName(meaning.get("schema").asText(), written.name()))
        .findFirst()
        .orElse(written);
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
