package dev.lanternfish.calls;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.lanternfish.calls.spending.Accounts;
import dev.lanternfish.core.Json;
import dev.lanternfish.core.model.AnswerIdentity;
import dev.lanternfish.core.model.CallSite;
import dev.lanternfish.core.model.Gateway;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.core.model.ModelFunction;
import dev.lanternfish.core.model.ModelSettings;
import dev.lanternfish.core.model.Question;
import dev.lanternfish.core.model.Quota;
import dev.lanternfish.core.statement.StatementContext;
import dev.lanternfish.gateway.Providers;
import dev.lanternfish.gateway.http.GatewayClient;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Encodes one call's messages, and sends none. A fresh JVM is slow to set up each codec, and a
 * first call would wait for that on its asker, its owner and its coordinator in turn.
 */
public final class CallRehearsal {
  private CallRehearsal() {}

  public static void run() {
    var gateway =
        new Gateway(
            "",
            URI.create("http://rehearsal.invalid"),
            new Quota(0, 0, 0, 0),
            null,
            Duration.ofSeconds(1),
            Gateway.Http.AUTO);
    var model = new Model("", gateway, Model.Kind.CHAT, "", 0, 0, 0, 0, 1, Duration.ZERO, 0);
    Question question = ModelFunction.SENTIMENT.question(List.of());

    Set<Object> messages = new HashSet<>(Accounts.sampleMessages());
    messages.add(
        new StatementContext(
            "", "", "", false, Instant.EPOCH, ZoneOffset.UTC, ModelSettings.DEFAULT));
    messages.add(new CallSite(0, question.function(), model));
    messages.add(question);
    for (Object message : messages) {
      checkState(messages.contains(Json.read(Json.write(message), message.getClass())), message);
    }
    AnswerIdentity.of(model, question);
    Providers.create().prompt(model, question).encode(List.of("text".getBytes(UTF_8)), 1);
    GatewayClient.rehearse();
  }
}
