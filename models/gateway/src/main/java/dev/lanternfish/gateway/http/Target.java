package dev.lanternfish.gateway.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.util.AsciiString;
import java.net.URI;
import java.util.HashMap;
import java.util.Map;

/** Where requests go, and their secret headers. Not a record, so that no toString shows those. */
public final class Target {
  /** Hears the status of each reply, which says whether the headers were accepted. */
  interface StatusListener {
    StatusListener NONE = _ -> {};

    void drew(int status);

    /** Whether that status only means that the headers were out of date. */
    default boolean excuses(int status) {
      return false;
    }
  }

  final AsciiString scheme;
  final AsciiString authority;
  final Map<AsciiString, AsciiString> headers;
  final AsciiString contentType;

  final StatusListener onStatus;

  private final URI base;
  private final Map<String, AsciiString> paths = new HashMap<>();
  private final Map<String, Http2Headers> http2Headers = new HashMap<>();

  Target(URI url, Map<AsciiString, AsciiString> headers) {
    this(url, headers, HttpHeaderValues.APPLICATION_JSON, StatusListener.NONE);
  }

  Target(
      URI url,
      Map<AsciiString, AsciiString> headers,
      AsciiString contentType,
      StatusListener onStatus) {
    this.contentType = contentType;
    this.onStatus = onStatus;
    this.headers = headers;
    base = URI.create(url.toASCIIString());
    scheme = AsciiString.of(base.getScheme()).toLowerCase();
    authority = AsciiString.of(base.getHost() + (base.getPort() < 0 ? "" : ":" + base.getPort()));
  }

  AsciiString path(Post post) {
    return paths.computeIfAbsent(post.operation(), this::join);
  }

  /** They are changed by the next call. */
  Http2Headers http2Headers(Post post) {
    return http2Headers
        .computeIfAbsent(post.operation(), _ -> commonHeaders(post))
        .setInt(HttpHeaderNames.CONTENT_LENGTH, post.body().length);
  }

  AsciiString contentType(Post post) {
    return post.contentType() == null ? contentType : AsciiString.of(post.contentType());
  }

  private Http2Headers commonHeaders(Post post) {
    Http2Headers all =
        new DefaultHttp2Headers(false)
            .method(HttpMethod.POST.asciiName())
            .scheme(scheme)
            .authority(authority)
            .path(path(post))
            .add(HttpHeaderNames.CONTENT_TYPE, contentType(post));
    headers.forEach(all::add);
    return all;
  }

  /** Any thread. The operation may have a query of its own. */
  URI uri(String operation) {
    String[] parts = operation.split("\\?", 2);
    String query = parts.length == 1 ? "" : (base.getRawQuery() == null ? "?" : "&") + parts[1];
    return URI.create(scheme + "://" + authority + join(parts[0]) + query);
  }

  /** The base URL's query, such as Azure's api-version, is kept. */
  private AsciiString join(String operation) {
    String query = base.getRawQuery() == null ? "" : "?" + base.getRawQuery();
    String path = base.getRawPath();
    boolean asItIs = operation.isEmpty() && !path.isEmpty();
    return AsciiString.of((asItIs ? path : path.replaceFirst("/+$", "") + "/" + operation) + query);
  }
}
