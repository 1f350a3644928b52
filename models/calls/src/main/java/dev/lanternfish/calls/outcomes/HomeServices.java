package dev.lanternfish.calls.outcomes;

import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.lanternfish.calls.answers.AnswerStore;
import dev.lanternfish.calls.wire.Detours;
import dev.lanternfish.calls.wire.Flusher;
import dev.lanternfish.calls.wire.Loop;
import dev.lanternfish.calls.wire.Texts;
import dev.lanternfish.cluster.Membership;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.net.Method;
import dev.lanternfish.net.Rpc;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/** What all of a worker's homes and tables use. */
record HomeServices(
    Loop loop,
    Flusher flusher,
    Rpc rpc,
    Detours detours,
    Membership membership,
    AnswerStore answers,
    OutcomeStorage storage,
    Texts texts,
    AtomicLong spareIndexBytes,
    Path scratch) {
  <Q, R> CompletableFuture<R> callCoordinator(String name, Method<Q, R> method, Q request) {
    return membership
        .member(name)
        .map(member -> rpc.call(member.peer(), method, request))
        .orElseGet(
            () ->
                failedFuture(
                    new SqlException(SqlState.CONNECTION_FAILURE, name + " is not a member")));
  }
}
