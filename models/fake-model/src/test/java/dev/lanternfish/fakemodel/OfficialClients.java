package dev.lanternfish.fakemodel;

import com.anthropic.client.AnthropicClient;
import com.anthropic.client.okhttp.AnthropicOkHttpClient;
import com.openai.client.OpenAIClient;
import com.openai.client.okhttp.OpenAIOkHttpClient;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;

/** A fake model, and both providers' own clients for it. */
abstract class OfficialClients {
  private static final String KEY = "sk-test";

  final FakeModel model =
      FakeModel.start(Map.of("median", "1ms", "tail_share", 0, "sigma", 0, "api_key", KEY));
  final OpenAIClient openAi =
      OpenAIOkHttpClient.builder()
          .baseUrl(model.url().toString())
          .apiKey(KEY)
          .maxRetries(0)
          .responseValidation(true)
          .build();
  final AnthropicClient anthropic =
      AnthropicOkHttpClient.builder()
          .baseUrl("http://" + model.url().getAuthority())
          .apiKey(KEY)
          .openTelemetry(false)
          .maxRetries(0)
          .responseValidation(true)
          .build();

  @AfterEach
  void stop() {
    openAi.close();
    anthropic.close();
    model.close();
  }
}
