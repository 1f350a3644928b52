package dev.lanternfish.engine.session;

import dev.lanternfish.engine.coordination.Coordinators;
import dev.lanternfish.net.Method;
import dev.lanternfish.net.Peer;
import dev.lanternfish.net.PeerLostException;
import dev.lanternfish.tables.Readers;
import dev.lanternfish.tables.Tables;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;

/**
 * Lets a collection know the oldest catalog version that any coordinator is reading. One that the
 * cluster has lost may only be frozen or cut off, so the holder of each pin is asked too.
 */
final class OpenTransactions implements Readers {
  private static final Method<Boolean, Long> OLDEST =
      new Method<>("transactions.oldest", Boolean.class, Long.class, Coordinators.TIMEOUT);
  private static final Method<Peer, Boolean> IS_VACANT =
      new Method<>("transactions.is-vacant", Peer.class, Boolean.class, Coordinators.TIMEOUT);
  private static final Pattern HOLDER = Pattern.compile("(.*)/(-?\\d+)@(.+):(\\d+)");

  private final Coordinators coordinators;

  private OpenTransactions(Coordinators coordinators) {
    this.coordinators = coordinators;
  }

  static void share(Tables tables, Coordinators coordinators) {
    coordinators.answer(OLDEST, _ -> tables.oldestOpenVersion().orElse(Long.MAX_VALUE));
    coordinators.answer(IS_VACANT, Peer::isVacant);
    tables.shareWith(new OpenTransactions(coordinators));
  }

  @Override
  public String self() {
    return holder(coordinators.self());
  }

  @Override
  public Use ask(Map<String, Long> pins) {
    Set<Peer> peers = new HashSet<>(coordinators.peers());
    pins.keySet().forEach(holder -> peer(holder).ifPresent(peers::add));
    Map<String, CompletableFuture<Long>> answers = new HashMap<>();
    peers.forEach(peer -> answers.put(holder(peer), coordinators.call(peer, OLDEST, true)));

    LongStream.Builder versions = LongStream.builder();
    Set<String> ended = new HashSet<>();
    answers.forEach(
        (holder, answer) -> {
          try {
            versions.add(answer.join());
          } catch (CompletionException e) {
            if (e.getCause() instanceof PeerLostException lost && hasEnded(lost)) {
              ended.add(holder);
            } else {
              // With no pin, it may be reading anything.
              versions.add(pins.getOrDefault(holder, 0L));
            }
          }
        });
    return new Use(versions.build().min(), ended);
  }

  /** A coordinator on its machine can tell a closed port from a firewall. */
  private boolean hasEnded(PeerLostException lost) {
    return lost.hasEnded()
        || (lost.wasRefused() && coordinators.askAll(IS_VACANT, lost.peer()).contains(true));
  }

  private static String holder(Peer peer) {
    return peer.name() + "/" + peer.incarnation() + "@" + peer.host() + ":" + peer.port();
  }

  /** Empty for a holder that serves no clients. */
  private static Optional<Peer> peer(String holder) {
    return Optional.of(HOLDER.matcher(holder))
        .filter(Matcher::matches)
        .map(
            parts ->
                new Peer(
                    parts.group(1),
                    Long.parseLong(parts.group(2)),
                    parts.group(3),
                    Integer.parseInt(parts.group(4))));
  }
}
