package dev.lanternfish.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Optional;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.Header;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.services.s3.model.CompleteMultipartUploadRequest;

/**
 * Keeps MinIO from abandoning the completion of an upload halfway, which destroys the object that
 * the upload replaces. MinIO abandons a request when its connection closes, but watches for that
 * only once it has read the whole body, and it stops reading at the end of the XML. So the XML is
 * followed by more white space than MinIO reads ahead. Such a request must not ask to close its
 * connection, or the unread rest resets it before the reply arrives. See Z3504 in
 * journal/bugs/fixed.
 */
final class PaddedCompletions implements ExecutionInterceptor {
  private static final String PADDING = " ".repeat(16 << 10);

  @Override
  public Optional<RequestBody> modifyHttpContent(
      Context.ModifyHttpRequest context, ExecutionAttributes attributes) {
    return context.request() instanceof CompleteMultipartUploadRequest
        ? context.requestBody().map(PaddedCompletions::padded)
        : context.requestBody();
  }

  @Override
  public SdkHttpRequest modifyHttpRequest(
      Context.ModifyHttpRequest context, ExecutionAttributes attributes) {
    SdkHttpRequest request = context.httpRequest();
    if (!(context.request() instanceof CompleteMultipartUploadRequest)) {
      return request;
    }
    long length = Long.parseLong(request.firstMatchingHeader(Header.CONTENT_LENGTH).orElseThrow());
    return request.toBuilder()
        .putHeader(Header.CONTENT_LENGTH, String.valueOf(length + PADDING.length()))
        .build();
  }

  private static RequestBody padded(RequestBody body) {
    try (InputStream xml = body.contentStreamProvider().newStream()) {
      return RequestBody.fromString(new String(xml.readAllBytes(), UTF_8) + PADDING);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
