package dev.lanternfish.exec.call;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.lanternfish.core.model.CallSite;
import dev.lanternfish.core.model.Gateway;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.core.model.ModelCaller;
import dev.lanternfish.core.model.ModelFunction;
import dev.lanternfish.core.model.Quota;
import dev.lanternfish.core.model.RowKey;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Under a low limit, the rows that wait at the owners must grow until they fill a request. */
class EmbeddingBacklogTest {
  private static final int SUB_BATCH = 16;
  private long unsent;

  @Test
  void embeddingsComeToFillTheirRequestsAtOneASecond() {
    assertThat(textsInRequest(8, new Quota(1, 0, 0, 0), 1)).isGreaterThanOrEqualTo(256);
  }

  @Test
  void embeddingsComeToFillTheirRequestsAtThirtyAMinute() {
    assertThat(textsInRequest(30, new Quota(0, 30, 0, 0), 2)).isGreaterThanOrEqualTo(256);
  }

  private long textsInRequest(int number, Quota quota, int secondsApart) {
    var gateway =
        new Gateway(
            "main", URI.create("http://main"), quota, null, Duration.ZERO, Gateway.Http.AUTO);
    var model = new Model("m", gateway, Model.Kind.EMBEDDING, "m", 0, 0, 0, 0, 1, Duration.ZERO, 0);
    var site = new CallSite(0, ModelFunction.EMBED, model);
    ModelCaller caller =
        Reflection.newProxy(
            ModelCaller.class,
            (_, method, _) ->
                switch (method.getName()) {
                  case "open" -> new FuturePages<>(null, _ -> new CompletableFuture<>());
                  case "unsent" -> unsent;
                  default -> 0L;
                });
    Backlog backlog = new Backlog(caller, List.of(site), 0, SUB_BATCH, false);

    var pages = backlog.open(site, null);
    long request = 0;
    for (long sent = 1; sent <= number; sent++) {
      unsent = 0;
      backlog.update(Duration.ofSeconds(sent * secondsApart).toNanos());
      request = backlog.room() / SUB_BATCH * SUB_BATCH;
      for (; unsent < request; unsent++) {
        backlog.add(new Backlog.Call(pages, new WaitingRow(0), List.of(), RowKey.NONE, 0, _ -> {}));
      }
    }

    return request;
  }
}
