/**
 * An HTTP client with no queue: a request goes to a socket at once or is not taken. Everything in a
 * client happens on one event loop.
 */
package dev.lanternfish.gateway.http;
