package dev.lanternfish.fakemodel;

import dev.lanternfish.core.model.Gateway;
import io.netty.handler.codec.DecoderException;
import java.io.IOException;
import java.util.NoSuchElementException;

/** Serves both batch APIs, off the connections' threads. */
final class BatchEndpoints implements AutoCloseable {
  private final BatchQueue queue;
  private final OpenAiBatchEndpoint openAi;
  private final AnthropicBatchEndpoint anthropic;
  private final Logins logins;

  BatchEndpoints(BatchQueue queue, Logins logins) {
    this.queue = queue;
    this.logins = logins;
    openAi = new OpenAiBatchEndpoint(queue);
    anthropic = new AnthropicBatchEndpoint(queue);
  }

  void handle(BatchRequest request) {
    Exchange exchange = request.exchange();
    Thread.startVirtualThread(
        () -> {
          Reply reply = reply(request);
          boolean created =
              reply.status() == 200 && exchange.method().equals("POST") && request.id().isEmpty();
          if (created && ModelService.happens(request.rules().shareCreationsLost)) {
            queue.count(stats -> stats.lostReplies++);
            exchange.thread.execute(exchange::reset);
          } else {
            exchange.thread.execute(() -> exchange.send(reply));
          }
        });
  }

  private Reply reply(BatchRequest request) {
    Gateway.Api api = request.api();
    Refusal denial =
        request.rules().noBatches
            ? Refusal.NOT_FOUND
            : logins.check(request.exchange(), api, request.rules());
    if (denial != Refusal.NONE) {
      return denial.reply(api, request.rules(), "");
    }
    try {
      return api == Gateway.Api.OPENAI ? openAi.reply(request) : anthropic.reply(request);
    } catch (NoSuchElementException _) {
      return Refusal.NOT_FOUND.reply(api, request.rules(), "");
    } catch (IOException | IllegalArgumentException | DecoderException e) {
      return Refusal.BAD_REQUEST.reply(api, request.rules(), String.valueOf(e.getMessage()));
    }
  }

  @Override
  public void close() {
    queue.close();
  }
}
