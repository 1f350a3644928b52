package dev.lanternfish.fakemodel;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.lanternfish.core.Json;
import dev.lanternfish.core.model.Gateway;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/** A request to a batch API. */
record BatchRequest(Exchange exchange, byte[] body, Behavior rules) {
  private static final Pattern PATH =
      Pattern.compile("/v1/(files|batches|messages/batches)(?:/([^/?]+)(/\\w+)?)?(?:\\?.*)?");

  static boolean isOne(Exchange exchange) {
    return PATH.matcher(exchange.path).matches();
  }

  Gateway.Api api() {
    return exchange.path.startsWith(ModelRequest.MESSAGES)
        ? Gateway.Api.ANTHROPIC
        : Gateway.Api.OPENAI;
  }

  /** Such as "POST batches/{id}/cancel". */
  String route() {
    return exchange.method()
        + " "
        + PATH.matcher(exchange.path).replaceFirst(id().isEmpty() ? "$1" : "$1/{id}$3");
  }

  String id() {
    return PATH.matcher(exchange.path).replaceFirst("$2");
  }

  /** The page of a list that the query asks for. {@code cursor} names the parameter with an id. */
  Reply page(List<ObjectNode> all, String cursor) {
    Map<String, List<String>> query = new QueryStringDecoder(exchange.path).parameters();
    List<String> ids = all.stream().map(each -> each.path("id").asText()).toList();
    int from = ids.indexOf(query.getOrDefault(cursor, List.of("")).getFirst()) + 1;
    int to =
        Math.min(
            all.size(),
            from + Integer.parseInt(query.getOrDefault("limit", List.of("20")).getFirst()));
    ObjectNode page =
        Json.MAPPER
            .createObjectNode()
            .put("object", "list")
            .put("has_more", to < all.size())
            .put("first_id", from < to ? ids.get(from) : "")
            .put("last_id", from < to ? ids.get(to - 1) : "");
    page.putArray("data").addAll(all.subList(from, to));
    return Reply.json(page);
  }
}
