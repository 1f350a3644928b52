package dev.lanternfish.gateway.batch;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.lanternfish.core.Json;
import dev.lanternfish.core.model.Gateway;
import dev.lanternfish.core.model.Quota;
import dev.lanternfish.fakemodel.Answers;
import dev.lanternfish.fakemodel.BatchStats;
import dev.lanternfish.fakemodel.FakeModel;
import dev.lanternfish.gateway.batch.BatchException.Kind;
import dev.lanternfish.gateway.batch.RemoteBatch.Stage;
import dev.lanternfish.net.Transport;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** What the batch protocol needs of every provider's client. */
@ParameterizedClass
@EnumSource(Gateway.Api.class)
class BatchApiContractTest {
  private static final List<String> TEXTS = List.of("a", "b", "ç");

  private final FakeModel model =
      FakeModel.start(
          Map.of("batch_median", "1ms", "batch_cancel_delay", "1ms", "api_key", "sk-test"));
  private final Transport transport = new Transport("test", 1);
  private final Gateway.Api dialect;
  private BatchApi api;
  @TempDir Path scratch;

  BatchApiContractTest(Gateway.Api dialect) {
    this.dialect = dialect;
  }

  private BatchApis apis;

  @BeforeEach
  void start() {
    api = open("KEY", null);
  }

  @AfterEach
  void stop() {
    api.close();
    transport.close();
    model.close();
  }

  @Test
  void eachRequestGetsItsOwnAnswerAndNoFileIsLeft() {
    List<String> texts = IntStream.range(0, 5000).mapToObj(i -> "text " + i).toList();
    String id = create("one", texts, () -> true).id();
    Map<Integer, String> replies = results("one", id);
    for (int i = 0; i < texts.size(); i++) {
      assertThat(replies.get(i)).contains(Answers.to(texts.get(i)).text());
    }
    assertThat(results("another", id)).isEmpty();
    api.delete(id);
    api.delete(id);
    assertThat(stats().filesLeft).isZero();
    assertThat(model.client().stats().billByTier).containsOnlyKeys("batch");
  }

  @Test
  void aCancelledBatchGivesWhatItFinished() {
    model.client().configure(Map.of("batch_stall_every", 1, "share_done_at_cancel", 0.7));
    String id = create("one", TEXTS, () -> true).id();
    assertThat(api.get(id).stage()).isEqualTo(Stage.RUNNING);
    api.cancel(id);
    assertThat(results("one", id)).containsOnlyKeys(0, 1);
    assertThat(api.get(id).succeeded()).isEqualTo(2);
  }

  @Test
  void aFailedLineHasNoReply() {
    assertThat(results("one", create("one", List.of("a", "POISON", "BROKENROW"), () -> true).id()))
        .containsOnlyKeys(0);
  }

  @Test
  void aBatchIsFoundOnlyByItsOwnTag() {
    String id = create("one", TEXTS, () -> true).id();
    var _ = results("one", id);
    var _ = results("two", create("two", TEXTS, () -> true).id());
    assertThat(api.find("one", 3, Instant.now(), Set.of()).id()).isEqualTo(id);
    assertFails(Kind.MISSING, () -> api.find("three", 3, Instant.now(), Set.of()));
  }

  @Test
  void aRunningBatchOfAnotherIsNeverTakenForOurs() {
    model.client().configure(Map.of("batch_stall_every", 1));
    String id = create("theirs", TEXTS, () -> true).id();
    assertFails(
        dialect == Gateway.Api.OPENAI ? Kind.MISSING : Kind.IN_DOUBT,
        () -> api.find("ours", 3, Instant.now(), Set.of()));
    assertFails(Kind.MISSING, () -> api.find("ours", 3, Instant.now(), Set.of(id)));
    api.discard("ours");
    assertThat(stats().filesLeft).isOne();
  }

  @Test
  void aLostReplyIsInDoubtExactlyIfABatchMayExist() {
    model.client().configure(Map.of("share_creations_lost", 1));
    boolean hasFiles = dialect == Gateway.Api.OPENAI;
    assertFails(hasFiles ? Kind.TRANSIENT : Kind.IN_DOUBT, () -> create("one", TEXTS, () -> true));
    api.discard("one");
    assertThat(List.of(stats().created, stats().filesLeft)).containsOnly(hasFiles ? 0L : 1L);
  }

  @Test
  void anUnwantedBatchIsNotCreated() {
    assertFails(Kind.TRANSIENT, () -> create("one", TEXTS, () -> false));
    assertThat(stats().created + stats().filesLeft).isZero();
  }

  @Test
  void aFullQueueIsToldFromARefusal() {
    model.client().configure(Map.of("batch_queue_tokens", 1));
    if (dialect == Gateway.Api.OPENAI) {
      assertThat(api.get(create("one", TEXTS, () -> true).id()).stage())
          .isEqualTo(Stage.QUEUE_FULL);
    } else {
      assertFails(Kind.TRANSIENT, () -> create("one", TEXTS, () -> true));
    }
    model.client().configure(Map.of("api_key", "another"));
    assertFails(Kind.REFUSED, () -> create("two", TEXTS, () -> true));
  }

  @Test
  void aQueueThatRefusesACreationIsWaitedFor() {
    model.client().configure(Map.of("batch_queue_tokens", 1, "full_queue_refuses", true));
    assertFails(Kind.TRANSIENT, () -> create("one", TEXTS, () -> true));
  }

  @Test
  void aMissingListDoesNotProveThatABatchIsMissing() {
    model.client().configure(Map.of("no_batches", true));
    assertFails(Kind.REFUSED, () -> api.find("one", 3, Instant.now(), Set.of()));
  }

  @Test
  void aKeyThatHasJustBeenReplacedIsNoRefusal() throws IOException {
    Path key = Files.writeString(scratch.resolve("key"), "sk-test");
    api.close();
    api = open(null, key.toString(), null);
    create("one", TEXTS, () -> true);
    Files.writeString(key, "sk-next");
    model.client().configure(Map.of("api_key", "sk-next"));

    try {
      create("two", TEXTS, () -> true);
    } catch (BatchException withOldKey) {
      assertThat(withOldKey.kind()).isEqualTo(Kind.TRANSIENT);
    }
    assertThat(results("three", create("three", TEXTS, () -> true).id())).hasSize(3);
  }

  @Test
  void itLogsInByOAuth() {
    model.client().configure(Map.of("oauth_client", "id:secret"));
    logInByOAuth();
    assertThat(results("one", create("one", TEXTS, () -> true).id())).hasSize(3);
  }

  @Test
  void stepsShareATokenUntilItIsRevoked() {
    model.client().configure(Map.of("oauth_client", "id:secret"));
    for (String tag : List.of("one", "two")) {
      logInByOAuth();
      create(tag, TEXTS, () -> true);
    }
    assertThat(model.client().stats().tokenRequests).isOne();
    model.client().configure(Map.of("token_generation", 2));
    assertFails(Kind.TRANSIENT, () -> create("three", TEXTS, () -> true));
    assertThat(results("four", create("four", TEXTS, () -> true).id())).hasSize(3);
  }

  @Test
  void aRefusedOAuthClientIsNoOutage() {
    model.client().configure(Map.of("oauth_client", "id:another"));
    logInByOAuth();
    assertFails(Kind.REFUSED, () -> create("one", TEXTS, () -> true));
    model.client().configure(Map.of("oauth_client", "id:secret"));
    assertThat(results("two", create("two", TEXTS, () -> true).id())).hasSize(3);
  }

  private void logInByOAuth() {
    api.close();
    api = open(null, new Gateway.OAuth(model.url().resolve("/oauth/token"), "CLIENT", null));
  }

  private BatchApi open(String keyVariable, Gateway.OAuth oauth) {
    return open(keyVariable, null, oauth);
  }

  private BatchApi open(String keyVariable, String keyFile, Gateway.OAuth oauth) {
    var gateway =
        new Gateway(
            "main",
            URI.create(model.url() + "?api-version=1"),
            new Quota(Quota.NONE, Quota.NONE, Quota.NONE, Quota.NONE),
            keyVariable,
            Gateway.DEFAULT_TIMEOUT,
            Gateway.Http.AUTO,
            keyFile,
            List.of(),
            null,
            0,
            dialect,
            oauth,
            Gateway.Batching.DEFAULT);
    if (apis == null) {
      apis = new BatchApis(transport, Map.of("KEY", "sk-test", "CLIENT", "id:secret"), scratch);
    }
    return apis.open(gateway);
  }

  private RemoteBatch create(String tag, List<String> texts, BooleanSupplier wanted) {
    List<byte[]> bodies =
        texts.stream()
            .map(
                text ->
                    Json.write(
                        Map.of(
                            "model",
                            "quill",
                            "max_tokens",
                            50,
                            "messages",
                            List.of(Map.of("role", "user", "content", text)))))
            .toList();
    return api.create(
        tag,
        dialect == Gateway.Api.OPENAI ? "chat/completions" : "messages",
        bodies::forEach,
        wanted);
  }

  private Map<Integer, String> results(String tag, String id) {
    await().pollInterval(Duration.ofMillis(5)).until(() -> api.get(id).stage() == Stage.ENDED);
    Map<Integer, String> replies = new HashMap<>();
    api.results(
        tag,
        id,
        (request, reply) -> {
          if (reply != null) {
            replies.put(request, new String(reply.body(), UTF_8));
          }
        });
    return replies;
  }

  private BatchStats stats() {
    return model.client().stats().batches;
  }

  private static void assertFails(Kind kind, Runnable step) {
    assertThatThrownBy(step::run)
        .isInstanceOfSatisfying(
            BatchException.class, e -> assertThat(e.kind()).as(e.getMessage()).isEqualTo(kind));
  }
}
