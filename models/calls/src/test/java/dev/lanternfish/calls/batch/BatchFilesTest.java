package dev.lanternfish.calls.batch;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Ticker;
import com.google.common.hash.Hashing;
import dev.lanternfish.calls.request.RequestForm;
import dev.lanternfish.calls.wire.CallKey;
import dev.lanternfish.core.Json;
import dev.lanternfish.core.model.Deferral;
import dev.lanternfish.core.model.Gateway;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.core.model.ModelFunction;
import dev.lanternfish.core.model.ModelSettings;
import dev.lanternfish.core.model.Quota;
import dev.lanternfish.core.model.Route;
import dev.lanternfish.gateway.Providers;
import dev.lanternfish.gateway.provider.Prompt;
import dev.lanternfish.store.InMemoryStore;
import java.io.IOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BatchFilesTest {
  private static final Gateway GATEWAY =
      new Gateway(
          "main",
          URI.create("http://127.0.0.1/v1"),
          new Quota(100, 0, 0, 0),
          null,
          Gateway.DEFAULT_TIMEOUT,
          Gateway.Http.AUTO,
          null,
          List.of(),
          null);

  private final InMemoryStore store = new InMemoryStore();
  private final Model model =
      new Model("small", GATEWAY, Model.Kind.CHAT, "quill", 1, 2, 0, 0, 8, Duration.ofDays(1), 1);
  private final Prompt prompt =
      Providers.create().prompt(model, ModelFunction.SUMMARIZE.question(List.of()));
  private final Deferral.Survey survey =
      new Deferral.Survey(
          "id",
          "jobs/",
          Map.of(0, model.route()),
          0,
          100,
          new ModelSettings.Budget(60, Long.MAX_VALUE, 1e9));

  @ParameterizedTest
  @ValueSource(ints = {1, 8})
  void aTextThatSeveralOwnersListedIsInOneRequest(int packRows) throws IOException {
    List<Listing> listings =
        List.of(list(0, 700, packRows), list(301, 900, packRows), list(850, 1000, packRows));
    assertThat(Listing.overlap(listings)).isTrue();
    assertThat(Listing.overlap(listings.subList(0, 1))).isFalse();

    BatchFile[] files =
        Json.MAPPER
            .readValue(
                Json.write(new RepeatRemoval(survey, Map.of(0, model), listings)),
                RepeatRemoval.class)
            .run(store);

    List<String> sent = new ArrayList<>();
    for (BatchFile file : files) {
      BatchLines.read(
          store,
          file,
          (line, _) -> {
            List<String> inBody =
                Pattern.compile("ticket \\d+")
                    .matcher(line.body().toStringUtf8())
                    .results()
                    .map(MatchResult::group)
                    .toList();
            assertThat(inBody).map(BatchFilesTest::keyOf).isEqualTo(line.keys());
            sent.addAll(inBody);
          });
    }
    assertThat(sent).hasSize(1000).doesNotHaveDuplicates();
    assertThat(Stream.of(files).mapToInt(BatchFile::inputs).sum()).isEqualTo(1000);
  }

  @Test
  void damageToAnyByteOfAFileGivesAnErrorThatNamesIt() {
    BatchFile file = list(0, 5, 1).files().getFirst();
    byte[] whole = store.get(file.key()).orElseThrow();
    for (int i = 0; i < whole.length; i++) {
      byte[] damaged = whole.clone();
      damaged[i] ^= 1;
      store.replace(file.key(), damaged);
      assertThatThrownBy(() -> BatchLines.read(store, file, (_, _) -> {}))
          .hasMessageContaining(file.key());
    }
  }

  @Test
  void aLineNamesTheModelAsItsGatewayDoes() {
    List<byte[]> texts = List.of("a \"quill\"".getBytes(UTF_8));
    Model west = model.via(new Route(GATEWAY, "quill-west", model.prices(), false));
    BatchLine line = BatchLine.of(prompt, List.of(keyOf("")), texts, 0, List.of(), null);
    assertThat(line.bodyFor(west.remoteName()))
        .asString(UTF_8)
        .isEqualTo(line.body().toStringUtf8().replace(":\"quill\"", ":\"quill-west\""))
        .contains("quill-west");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aQuietSurveyIsKeptForAsLongAsItRuns(boolean runs) {
    var nanos = new AtomicLong();
    var shortfalls =
        new Shortfalls(
            store,
            Runnable::run,
            new Ticker() {
              @Override
              public long read() {
                return nanos.get();
              }
            });
    shortfalls
        .of(survey)
        .add(0, new RequestForm(prompt, 1, 100, true, 0), List.of(), keyOf("a"), new byte[] {'a'});
    for (int minute = 0; minute < 200; minute++) {
      nanos.addAndGet(Duration.ofMinutes(1).toNanos());
      shortfalls.closeAbandoned(runs ? List.of(survey.id()) : List.of());
    }
    assertThat(shortfalls.finish(survey.id()).join().files()).hasSize(runs ? 1 : 0);
  }

  private Listing list(int from, int to, int packRows) {
    var owner = new Shortfall(store, survey, Runnable::run);
    for (int i = from; i < to; i++) {
      String text = "ticket " + i;
      owner.add(
          0,
          new RequestForm(prompt, packRows, 10_000, true, 0),
          List.of(),
          keyOf(text),
          text.getBytes(UTF_8));
    }
    return owner.finish().join();
  }

  private static CallKey keyOf(String text) {
    return CallKey.read(ByteBuffer.wrap(Hashing.sha256().hashString(text, UTF_8).asBytes()));
  }
}
