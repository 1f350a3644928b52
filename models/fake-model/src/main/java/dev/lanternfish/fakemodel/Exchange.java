package dev.lanternfish.fakemodel;

import java.util.concurrent.ScheduledExecutorService;

/** One HTTP request on either protocol. Everything about it happens on its connection's thread. */
abstract class Exchange {
  final String path;
  final long arrivalNanos;
  final boolean http2;
  final ScheduledExecutorService thread;

  /** Runs if the client hangs up first. */
  Runnable onAbandoned = () -> {};

  Exchange(String path, long arrivalNanos, boolean http2, ScheduledExecutorService thread) {
    this.path = path;
    this.arrivalNanos = arrivalNanos;
    this.http2 = http2;
    this.thread = thread;
  }

  abstract String method();

  /** Empty if the request has none. The name is in lower case. */
  abstract String header(String name);

  abstract void send(Reply reply);

  abstract void reset();
}
