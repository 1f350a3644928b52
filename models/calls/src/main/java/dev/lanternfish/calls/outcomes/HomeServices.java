package dev.lanternfish.calls.outcomes;

import dev.lanternfish.calls.answers.AnswerStore;
import dev.lanternfish.calls.wire.Detours;
import dev.lanternfish.calls.wire.Flusher;
import dev.lanternfish.calls.wire.Loop;
import dev.lanternfish.cluster.Membership;
import dev.lanternfish.net.Method;
import dev.lanternfish.net.Rpc;
import java.util.concurrent.CompletableFuture;

/** What all of a worker's homes and tables use. */
record HomeServices(
    Loop loop,
    Flusher flusher,
    Rpc rpc,
    Detours detours,
    Membership membership,
    AnswerStore answers,
    HomeResources resources) {
  <Q, R> CompletableFuture<R> callCoordinator(String name, Method<Q, R> method, Q request) {
    return Messages.callByName(rpc, membership, name, method, request);
  }
}
