package dev.lanternfish.gateway.http;

/**
 * A request with a JSON body.
 *
 * @param operation the path below the gateway's URL
 * @param maxReplyBytes a longer reply fails the request, and is not read to its end
 */
public record Post(String operation, byte[] body, int maxReplyBytes) {}
