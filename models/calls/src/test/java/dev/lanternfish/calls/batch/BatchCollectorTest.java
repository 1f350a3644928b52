package dev.lanternfish.calls.batch;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.lanternfish.calls.request.RequestForm;
import dev.lanternfish.calls.wire.CallKey;
import dev.lanternfish.core.model.Deferral;
import dev.lanternfish.core.model.Gateway;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.core.model.ModelFunction;
import dev.lanternfish.core.model.ModelSettings;
import dev.lanternfish.core.model.Quota;
import dev.lanternfish.core.statement.StatementContext;
import dev.lanternfish.gateway.Providers;
import dev.lanternfish.gateway.batch.BatchApi;
import dev.lanternfish.gateway.batch.RemoteBatch;
import dev.lanternfish.gateway.http.Reply;
import dev.lanternfish.store.InMemoryStore;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BatchCollectorTest implements Delivery.Sink {
  private static final String VALUE =
      """
      {"choices": [{"finish_reason": "stop", "message": {"content": "Late."}}]}""";
  private static final String RAN_OUT =
      """
      {"choices": [{"finish_reason": "length", "message": {"content": ""}}],
       "usage": {"prompt_tokens": 9, "completion_tokens": 256,
                 "completion_tokens_details": {"reasoning_tokens": 256}}}""";

  private final InMemoryStore store = new InMemoryStore();
  private final Gateway gateway =
      new Gateway(
          "main",
          URI.create("http://127.0.0.1/v1"),
          new Quota(0, 0, 0, 0),
          null,
          Duration.ofSeconds(1),
          Gateway.Http.AUTO);
  private final Model model =
      new Model("small", gateway, Model.Kind.CHAT, "quill", 1, 2, 0, 0, 1, Duration.ofDays(1), 1);
  private final List<Delivery.Item> delivered = new ArrayList<>();
  private final Set<String> agreedNames = new HashSet<>();
  private List<String> liveNames = List.of();
  private String start = "ticket ";
  private long liveContext;
  @TempDir private Path scratch;

  @Test
  void noLineFailsForReasoningThatItsCapHadNoRoomFor() {
    BatchTask.Receipt receipt = collect(List.of(VALUE, RAN_OUT, RAN_OUT, RAN_OUT, VALUE));

    assertThat(receipt.bill().calls()).isEqualTo(5);
    assertThat(delivered).hasSize(2).allMatch(item -> item.value() != null);
  }

  @Test
  void aLineThatAnotherModelWroteOrThatHoldsNoAnswerIsBilledAndNotDelivered() {
    String empty = "{\"choices\": [], \"usage\": {\"prompt_tokens\": 7}}";
    long each = collect(List.of(signed("quill"))).bill().inputTokens();
    delivered.clear();

    BatchTask.Receipt receipt =
        collect(List.of(signed("pebble"), signed("acme/quill-2026-01-01"), VALUE, empty));

    assertThat(receipt.bill().inputTokens()).isEqualTo(3 * each + 7);
    assertThat(delivered).hasSize(2);
  }

  @Test
  void aBatchThatAStandInWroteInFullShowsNoName() {
    collect(IntStream.range(0, 30).mapToObj(_ -> signed("pebble")).toList());
    assertThat(agreedNames).isEmpty();
  }

  @Test
  void onlyTheNameOfLiveProbesIsAgreedOn() {
    liveNames = List.of("atlas");
    collect(IntStream.range(0, 30).mapToObj(i -> signed(i % 5 == 0 ? "atlas" : "pebble")).toList());
    assertThat(agreedNames).containsExactly("atlas");
  }

  @Test
  void oneLineUnderTheModelsOwnNameSettlesTheName() {
    collect(IntStream.range(0, 30).mapToObj(i -> signed(i == 29 ? "quill" : "pebble")).toList());
    assertThat(agreedNames).containsExactly("quill");
  }

  /** Each text has 5,100 tokens, nearly all of them in a start that they share. */
  @ParameterizedTest
  @CsvSource({
    // The first line's count, the others' counts and cached tokens, what live calls showed.
    "2048, 2048, 2047, 0, 0",
    "2048, 1, 0, 0, 0",
    "0, 0, 0, 2048, 0",
    "5100, 5100, 5099, 0, 30",
    "5100, 1, 0, 0, 30",
    "5100, 600, 0, 0, 30",
    "1, 1, 0, 5100, 30"
  })
  void aLineCountsIfTheContextIsKnownToHoldItsText(
      int first, int others, int cached, int live, int kept) {
    start = "A rule is here. ".repeat(1275);
    liveContext = live;
    collect(
        IntStream.range(0, 30)
            .mapToObj(i -> i == 29 ? counted(first, 0) : counted(others, cached))
            .toList());
    assertThat(delivered).hasSize(kept).allMatch(item -> item.value() != null);
  }

  private static String counted(int input, int cached) {
    String usage =
        """
        {"usage": {"prompt_tokens": %d, "completion_tokens": 2, "prompt_tokens_details": {"cached_tokens": %d}},""";
    return usage.formatted(input, cached) + VALUE.substring(1);
  }

  private static String signed(String name) {
    return VALUE.replaceFirst("\\{", "{\"model\": \"" + name + "\", ");
  }

  private BatchTask.Receipt collect(List<String> replies) {
    BatchApi api =
        Reflection.newProxy(
            BatchApi.class,
            (_, _, arguments) -> {
              for (int i = 0; i < replies.size(); i++) {
                ((BatchApi.Results) arguments[2])
                    .accept(
                        i, new Reply(200, Duration.ZERO, false, replies.get(i).getBytes(UTF_8)));
              }
              return null;
            });
    Instant now = Instant.now();
    var statement =
        new StatementContext("job", "c", "ana", true, now, ZoneOffset.UTC, ModelSettings.DEFAULT);
    var remote = new RemoteBatch("id", "completed", RemoteBatch.Stage.ENDED, replies.size());
    var task =
        new BatchTask(
            BatchTask.Step.COLLECT,
            new BatchTask.Purchase(statement, model, now, now),
            gateway,
            file(replies.size()),
            "tag",
            now,
            remote,
            Set.of(),
            true);
    try (var collector = new BatchCollector(task, this, scratch)) {
      return collector.collect(api, store).receipt();
    }
  }

  private BatchFile file(int lines) {
    var survey =
        new Deferral.Survey(
            "id", "jobs/", Map.of(0, model.route()), 0, 1, ModelSettings.Budget.UNLIMITED);
    var form =
        new RequestForm(
            Providers.create().prompt(model, ModelFunction.SUMMARIZE.question(List.of())),
            1,
            1000,
            true,
            0,
            liveContext);
    var owner = new Shortfall(store, survey, Runnable::run);
    for (int i = 0; i < lines; i++) {
      owner.add(
          0, form, liveNames, new CallKey(i + 1, i + 1, i + 1, 0), (start + i).getBytes(UTF_8));
    }
    return owner.finish().join().files().getFirst();
  }

  @Override
  public void add(Delivery delivery) {
    delivered.addAll(delivery.items());
    if (delivery.agreed()) {
      agreedNames.add(delivery.servedBy());
    }
  }

  @Override
  public void finish() {}
}
