package dev.lanternfish.gateway.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.core.Json;
import dev.lanternfish.core.model.ModelFunction;
import dev.lanternfish.gateway.http.Reply;
import dev.lanternfish.gateway.provider.Outcome;
import dev.lanternfish.gateway.provider.Prompt;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The answer's shape is paid for in each prompt only where the gateway needs it. */
class SchemaTrustTest extends ProviderFixture {
  private static final String OBJECT = "{'answer': 'b'}";

  private final Prompt prompt = prompt(ModelFunction.CLASSIFY, "a", "b");
  private int stated;
  private int boughtAgain;

  @Test
  void aGatewayThatObeysTheSchemaSoonGetsTheQuestionAlone() {
    classify(2000, OBJECT);

    assertThat(stated).isEqualTo(SchemaTrust.REPLIES_PER_TRIAL);
    assertThat(boughtAgain).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"I would say that it is b.", "{'label': 'b'}"})
  void oneThatIgnoresItCostsOneMoreRequest(String unguided) {
    classify(2000, unguided);

    assertThat(stated).isEqualTo(2000);
    assertThat(boughtAgain).isOne();
  }

  @Test
  void aBareLabelIsTakenButProvesNothing() {
    classify(2000, "b");

    assertThat(stated).isEqualTo(1999);
    assertThat(boughtAgain).isZero();
  }

  @Test
  void oneThatStopsObeyingFailsNoRow() {
    classify(1000, OBJECT);
    classify(1000, "I would say that it is b.");

    assertThat(boughtAgain).isOne();
  }

  @Test
  void aWrongLabelFromOneThatObeysIsTheRowsOwnFailure() {
    classify(1000, OBJECT);

    assertThat(values(prompt, answer(prompt, ONE, "{'answer': 'c'}")))
        .containsExactly("OFF_SCHEMA");
  }

  /** The model follows a stated shape, and otherwise gives the other reply. */
  private void classify(int rows, String unguided) {
    for (int answered = 0; answered < rows; ) {
      Prompt.Encoded request = prompt.encode(ONE, 100);
      boolean states = new String(request.post().body(), UTF_8).contains("Reply in JSON");
      stated += states ? 1 : 0;
      var message = Map.of("content", json(states ? OBJECT : unguided));
      var choices = List.of(Map.of("message", message, "finish_reason", "stop"));
      byte[] body = Json.write(Map.of("choices", choices));
      Outcome outcome = request.decoder().decode(new Reply(200, Duration.ZERO, false, body));
      if (outcome instanceof Outcome.Reworded) {
        boughtAgain++;
      } else {
        assertThat(values(prompt, outcome)).containsExactly("b");
        answered++;
      }
    }
  }
}
