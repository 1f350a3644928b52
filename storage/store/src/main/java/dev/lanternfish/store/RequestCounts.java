package dev.lanternfish.store;

import io.micrometer.core.instrument.Metrics;
import io.micrometer.core.instrument.Tags;
import java.util.function.UnaryOperator;
import software.amazon.awssdk.core.SdkRequest;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttribute;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.http.Header;
import software.amazon.awssdk.http.SdkHttpHeaders;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.services.s3.model.DeleteObjectsRequest;

/**
 * Counts a client's requests and their bytes, by verb and kind of key. It sees what the server
 * does, so each retry, each page of a listing and each part of an upload counts.
 */
final class RequestCounts implements ExecutionInterceptor {
  private static final ExecutionAttribute<Tags> TAGS = new ExecutionAttribute<>("countedAs");

  /** For buckets of users' files and lakes. */
  static final RequestCounts OUTSIDE = new RequestCounts(_ -> "outside");

  private final UnaryOperator<String> kindOfKey;

  private RequestCounts(UnaryOperator<String> kindOfKey) {
    this.kindOfKey = kindOfKey;
  }

  /** For a store whose keys all start with this prefix. */
  static RequestCounts ofStore(String prefix) {
    return new RequestCounts(
        key -> KeyKind.of(key.startsWith(prefix) ? key.substring(prefix.length()) : "").label);
  }

  @Override
  public void beforeTransmission(
      Context.BeforeTransmission context, ExecutionAttributes attributes) {
    Tags tags = tagsOf(context.request(), context.httpRequest().method());
    attributes.putAttribute(TAGS, tags);
    Metrics.counter("lanternfish.s3.requests", tags).increment();
    countBody(tags, context.httpRequest());
  }

  @Override
  public void afterTransmission(Context.AfterTransmission context, ExecutionAttributes attributes) {
    Tags tags = attributes.getAttribute(TAGS);
    if (!context.httpResponse().isSuccessful()) {
      String status = String.valueOf(context.httpResponse().statusCode());
      Metrics.counter("lanternfish.s3.error.replies", tags.and("status", status)).increment();
    } else if (context.httpRequest().method() != SdkHttpMethod.HEAD) {
      countBody(tags, context.httpResponse());
    }
  }

  private Tags tagsOf(SdkRequest request, SdkHttpMethod method) {
    if (request instanceof DeleteObjectsRequest many) {
      return tags("DELETE", many.delete().objects().getFirst().key());
    }
    return request
        .getValueForField("Prefix", String.class)
        .map(prefix -> tags("LIST", prefix))
        .orElseGet(
            () -> tags(method.name(), request.getValueForField("Key", String.class).orElse("")));
  }

  private Tags tags(String verb, String key) {
    return Tags.of("verb", verb, "kind", kindOfKey.apply(key));
  }

  private static void countBody(Tags tags, SdkHttpHeaders message) {
    message
        .firstMatchingHeader(Header.CONTENT_LENGTH)
        .ifPresent(
            bytes ->
                Metrics.counter("lanternfish.s3.bytes", tags).increment(Long.parseLong(bytes)));
  }
}
