package dev.lanternfish.tables;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.util.RawValue;
import dev.lanternfish.core.Json;
import java.net.URLDecoder;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.iceberg.TableMetadataParser;

/**
 * The read-only part of Iceberg's REST catalog protocol, with schemas as namespaces. It hands out
 * metadata only: a client reads the files with its own access to the store.
 */
public final class RestCatalogServer {
  private static final List<String> ENDPOINTS =
      Stream.of(
              "GET ",
              "GET /{namespace}",
              "HEAD /{namespace}",
              "GET /{namespace}/tables",
              "GET /{namespace}/tables/{table}",
              "HEAD /{namespace}/tables/{table}")
          .map(endpoint -> endpoint.replace(" ", " /v1/{prefix}/namespaces"))
          .toList();
  private static final Pattern NAMESPACES =
      Pattern.compile("/v1/namespaces(?:/([^/]+)(/tables(?:/([^/]+))?)?)?/?");

  private static final Pattern PARENT = Pattern.compile("[?&]parent=([^&]+)");

  /** An HTTP status and a JSON body, which is empty after HEAD. */
  public record Response(int status, String json) {}

  private final Tables tables;

  public RestCatalogServer(Tables tables) {
    this.tables = tables;
  }

  /**
   * Answers one request. Blocks.
   *
   * @param target from {@code /v1/} on, with any query, still percent-encoded
   * @param visible the tables that the caller may read; the others do not exist for them
   */
  public Response handle(String method, String target, Predicate<TableName> visible) {
    return switch (method) {
      case "GET" -> get(target, visible);
      case "HEAD" -> {
        int status = get(target, visible).status();
        yield new Response(status == 200 ? 204 : status, "");
      }
      default -> error(403, "ForbiddenException", "this catalog is read-only");
    };
  }

  private Response get(String target, Predicate<TableName> visible) {
    String path = target.replaceFirst("\\?.*", "");
    if (path.equals("/v1/config")) {
      return ok(Map.of("defaults", Map.of(), "overrides", Map.of(), "endpoints", ENDPOINTS));
    }
    Matcher parts = NAMESPACES.matcher(path);
    if (!parts.matches()) {
      return error(404, "NotFoundException", "no such endpoint");
    }
    List<TableEntry> entries =
        TableEntry.all(tables.catalog().snapshot()).stream()
            .filter(entry -> visible.test(entry.name()))
            .toList();
    try {
      if (parts.group(1) == null) {
        return namespaces(entries, target);
      }
      String schema = URLDecoder.decode(parts.group(1), UTF_8);
      return parts.group(3) == null
          ? namespace(entries, schema, parts.group(2) != null)
          : table(entries, new TableName(schema, URLDecoder.decode(parts.group(3), UTF_8)));
    } catch (IllegalArgumentException e) {
      return error(400, "BadRequestException", "bad percent-encoding in the path");
    }
  }

  /** Schemas do not nest, so a parent has no children. */
  private static Response namespaces(List<TableEntry> entries, String target) {
    List<String> schemas = entries.stream().map(entry -> entry.name().schema()).distinct().toList();
    Matcher parent = PARENT.matcher(target);
    if (!parent.find()) {
      return ok(Map.of("namespaces", schemas.stream().map(List::of).toList()));
    }
    String schema = URLDecoder.decode(parent.group(1), UTF_8);
    return schemas.contains(schema) ? ok(Map.of("namespaces", List.of())) : noNamespace(schema);
  }

  private static Response noNamespace(String schema) {
    return error(404, "NoSuchNamespaceException", "no such namespace: " + schema);
  }

  private static Response namespace(List<TableEntry> entries, String schema, boolean listTables) {
    List<Map<String, Object>> identifiers =
        entries.stream()
            .map(TableEntry::name)
            .filter(name -> name.schema().equals(schema))
            .map(name -> Map.of("namespace", List.of(schema), "name", name.name()))
            .toList();
    if (identifiers.isEmpty()) {
      return noNamespace(schema);
    }
    return ok(
        listTables
            ? Map.of("identifiers", identifiers)
            : Map.of("namespace", List.of(schema), "properties", Map.of()));
  }

  private Response table(List<TableEntry> entries, TableName name) {
    for (TableEntry entry : entries) {
      if (entry.name().equals(name)) {
        String metadata =
            TableMetadataParser.toJson(tables.storage().metadata().table(entry.metadataLocation()));
        return ok(
            Map.of(
                "metadata-location",
                entry.metadataLocation(),
                "metadata",
                new RawValue(metadata),
                "config",
                Map.of()));
      }
    }
    return error(
        404, "NoSuchTableException", "no such table: " + name.schema() + "." + name.name());
  }

  private static Response ok(Object body) {
    return new Response(200, new String(Json.write(body), UTF_8));
  }

  private static Response error(int status, String type, String message) {
    return new Response(
        status,
        ok(Map.of("error", Map.of("message", message, "type", type, "code", status))).json());
  }
}
