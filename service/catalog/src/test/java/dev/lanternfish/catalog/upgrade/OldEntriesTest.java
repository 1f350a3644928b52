package dev.lanternfish.catalog.upgrade;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lanternfish.catalog.Access;
import dev.lanternfish.catalog.CatalogEntry;
import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.ColumnGrants;
import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.catalog.LocationEntry;
import dev.lanternfish.catalog.PastPrivileges;
import dev.lanternfish.catalog.Provenance;
import dev.lanternfish.catalog.RelationEntry;
import dev.lanternfish.catalog.RelationEntry.EarlierKeys;
import dev.lanternfish.catalog.RelationEntry.FilesKnownByName;
import dev.lanternfish.catalog.ViewGeneration;
import dev.lanternfish.core.Json;
import dev.lanternfish.knownbugs.KnownBug;
import dev.lanternfish.sql.statement.AccessStatement.Privilege;
import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.store.catalog.Catalog;
import dev.lanternfish.store.catalog.CatalogSnapshot;
import dev.lanternfish.store.catalog.Change;
import dev.lanternfish.store.catalog.Migration;
import dev.lanternfish.tables.outside.CatalogConfig;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OldEntriesTest {
  private CatalogSnapshot catalog = new Catalog(new InMemoryStore()).cached();

  private void put(String key, String json) {
    catalog =
        catalog.with(
            Change.NONE.put(
                key,
                Json.read(
                    json.replace('\'', '"').getBytes(StandardCharsets.UTF_8), JsonNode.class)));
  }

  private JsonNode after(Migration step, String key) {
    return catalog.with(step.changeOf(catalog)).get(key, JsonNode.class).orElseThrow();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void onlyAnOwnerWhoIsNoAdministratorKeepsAGrant(boolean administrator) {
    put(Keyspace.ROLES.key("ex"), "{'name': 'ex', 'superuser': " + administrator + "}");
    for (String key : List.of(Keyspace.MODELS.key("m"), LocationEntry.KEYSPACE.key("l"))) {
      put(key, "{'access': {'owner': 'ex', 'grants': {'ana': ['USAGE']}}}");
      Access access =
          Json.MAPPER.convertValue(after(OwnersUpgrade::changeOf, key).get("access"), Access.class);
      assertThat(access.owner()).isEqualTo(CatalogEntry.OWNER);
      assertThat(access.grants().keySet())
          .isEqualTo(administrator ? Set.of("ana") : Set.of("ana", "ex"));
    }
  }

  @Test
  void aFunctionOfUnknownVolatilityBecomesVolatileAndAStableOneStays() {
    String function =
        "{'body': {'parameters': [], 'query': {'dependencies': [{'columns': []%s}]}}}";
    String unknown = Keyspace.RELATIONS.key("unknown");
    String stable = Keyspace.RELATIONS.key("stable");
    put(unknown, function.formatted(""));
    put(stable, function.formatted(", 'types': {}"));
    assertThat(after(VolatilityUpgrade::changeOf, unknown).at("/body/unstable").asBoolean())
        .isTrue();
    assertThat(after(VolatilityUpgrade::changeOf, stable).at("/body/unstable").asBoolean())
        .isFalse();
  }

  @Test
  void aViewsAnswersGoToNoNewViewButThatOfTheJobWhichBeganIt() {
    String answers =
        "{'view': 'public/%s', 'generation': %d, 'claimed': '2027-01-01T00:00:00Z', 'byRow': true}";
    put("view-answers/public/dropped", answers.formatted("dropped", -1));
    put("view-answers/public/begun", answers.formatted("begun", -2));
    put("job/j", "{'name': 'j', 'queryId': 'q', 'state': 'FAILED'}");
    put("job-definition/j", "{'sql': 'CREATE MATERIALIZED VIEW begun AS SELECT 1'}");

    var upgraded = new CatalogView(catalog.with(RandomAnswersUpgrade.changeOf(catalog)));

    assertThat(upgraded.list(ViewGeneration.KEYSPACE))
        .extracting(
            ViewGeneration::id,
            ViewGeneration::state,
            ViewGeneration::statement,
            ViewGeneration::earlierKeys)
        .containsExactlyInAnyOrder(
            tuple(-1L, ViewGeneration.State.CLOSED, "", null),
            tuple(-2L, ViewGeneration.State.CLOSED, "q", new EarlierKeys(3, null)));
  }

  @Test
  void jobsThatBeginViewsOfOneNameInTwoSchemasEachGetTheirOwnAnswers() {
    String answers = "{'view': '%s/v', 'generation': %d, 'claimed': '2027-01-01T00:00:00Z'}";
    List<String> schemas = List.of("apac", "emea", "live");
    schemas.forEach(
        each ->
            put(
                "view-answers/" + each + "/v",
                answers.formatted(each, -1 - schemas.indexOf(each))));
    put(Keyspace.RELATIONS.key("live/v"), "{'body': {'view': {'answers': -3}}}");
    put("job/a", "{'name': 'a', 'queryId': 'qa', 'state': 'FAILED'}");
    put("job-definition/a", "{'sql': 'CREATE MATERIALIZED VIEW apac.v AS SELECT 1'}");
    put("job/e", "{'name': 'e', 'queryId': 'qe', 'state': 'FAILED'}");
    put(
        "job-definition/e",
        "{'sql': 'CREATE MATERIALIZED VIEW v AS SELECT 1', 'meanings': {'names': [{'use': 'CREATION', 'schema': 'emea'}]}}");

    var upgraded = new CatalogView(catalog.with(RandomAnswersUpgrade.changeOf(catalog)));

    assertThat(upgraded.list(ViewGeneration.KEYSPACE))
        .extracting(ViewGeneration::id, ViewGeneration::state, ViewGeneration::statement)
        .containsExactlyInAnyOrder(
            tuple(-1L, ViewGeneration.State.CLOSED, "qa"),
            tuple(-2L, ViewGeneration.State.CLOSED, "qe"),
            tuple(-3L, ViewGeneration.State.TAKEN, ""));
  }

  /** Two views of 0.4.0 that were made under one name, of which 0.5.0 has refreshed the first. */
  @Test
  void viewsThatShareAnswersEachKeepTheirOwnListOfFiles() {
    String first = Keyspace.RELATIONS.key("public/first");
    String second = Keyspace.RELATIONS.key("public/second");
    put(
        "view-answers/public/second",
        "{'view': 'public/second', 'generation': -1, 'claimed': '2027-01-01T00:00:00Z', 'byRow': true}");
    put(first, "{'body': {'view': {'answers': -1, 'knownByName': {'paths': [7], 'until': 9}}}}");
    put(second, "{'body': {'view': {'answers': -1}}}");

    assertThat(
            Stream.of(first, second)
                .map(key -> after(RandomAnswersUpgrade::changeOf, key).at("/body/view/earlierKeys"))
                .map(keys -> Json.MAPPER.convertValue(keys, EarlierKeys.class)))
        .containsExactly(
            new EarlierKeys(3, new FilesKnownByName(List.of(7L), 9)), new EarlierKeys(3, null));
  }

  @Test
  void provenanceLosesItsQueriesToPostgres() {
    String key = Provenance.KEYSPACE.key("1");
    put(key, "{'commits': [{'notes': ['Asked of ops.public.t: id WHERE id = 7', 'kept']}]}");
    assertThat(after(ProvenanceUpgrade::changeOf, key).toString())
        .contains("kept")
        .doesNotContain("WHERE");
  }

  @Test
  void aFunctionOfUnknownVolatilityIsDoubtedThoughAGrantRewroteItsEntry() {
    String key = Keyspace.RELATIONS.key("next_id");
    put(
        key,
        "{'body': {'parameters': [], 'query': {'sql': 'SELECT max(id) + 1 FROM t', 'dependencies': [{'columns': ['id'], 'types': {}}]}}}");
    assertThat(after(VolatilityUpgrade::changeOf, key).at("/body/unconfirmed").asBoolean())
        .isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ", 'locations': 'warehouse, s3://lake/imports'"})
  void aCatalogOfAnEarlierReleaseGivesItsTablesNoFolder(String locations) {
    String key = CatalogEntry.KEYSPACE.key("lake");
    put(
        key,
        "{'id': '%s', 'name': 'lake', 'options': {'type': 'iceberg_rest', 'uri': 'http://127.0.0.1'%s}}"
            .formatted(UUID.randomUUID(), locations));

    var lake = Json.MAPPER.convertValue(after(LakeUpgrade::changeOf, key), CatalogEntry.class);

    assertThat(((CatalogConfig.IcebergRest) lake.config()).templates()).isEmpty();
    assertThat(lake.folders()).isEmpty();
  }

  @Test
  @KnownBug(value = "Z6554", failure = "Unrecognized field \"knownByName\"")
  void aReaderMaySeeAViewAsItWasBeforeTheUpgrade() {
    var query = new RelationEntry.View("", List.of(), List.of(), List.of());
    var view =
        new RelationEntry(
            1,
            "public",
            "v",
            new Access(
                "owner", Map.of(Access.PUBLIC, Set.of(Privilege.SELECT)), null, ColumnGrants.NONE),
            new RelationEntry.Stored(RelationEntry.Materialized.ofNew(query, -1, null)),
            Map.of());
    JsonNode old = Json.MAPPER.valueToTree(view);
    old.withObject("/body/view").putPOJO("knownByName", new FilesKnownByName(List.of(7L), 9));
    String key = Keyspace.RELATIONS.key(view.key());
    var clock = new AtomicReference<>(Instant.now());
    var log = new Catalog(new InMemoryStore(clock::get));
    log.commit(_ -> Change.NONE.put(key, old));
    Instant beforeUpgrade = clock.get().plus(Duration.ofHours(1));
    clock.set(beforeUpgrade.plusSeconds(1));
    var upgraded = new CatalogView(log.commit(_ -> Change.NONE.put(key, view)));

    new PastPrivileges(log, beforeUpgrade).requireRead(upgraded, view, upgraded, "ana");
  }
}
