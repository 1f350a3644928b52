package dev.lanternfish.calls.flight;

import dev.lanternfish.calls.answers.AnswerStore;
import dev.lanternfish.calls.answers.CacheNamespace;
import dev.lanternfish.calls.answers.Stored;
import dev.lanternfish.calls.wire.CallKey;
import dev.lanternfish.store.ObjectStore;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The kept answers, as {@link AnswerStore} describes them. A look-up sees every earlier put. */
public interface AnswerStorage {
  void lookUp(CacheNamespace namespace, AnswerStore.Lookup lookup);

  default AnswerStore.Contest contest(CacheNamespace namespace) {
    return AnswerStore.Contest.NONE;
  }

  void put(CacheNamespace namespace, CallKey key, Stored stored);

  boolean isReplicated();

  CompletableFuture<Void> replicate();

  void expectOthers(CacheNamespace namespace);

  default void pursues(Map<CallKey, ? extends AnswerStore.Pursuit> calls) {}

  boolean hasRoom();

  default boolean isImpaired() {
    return false;
  }

  /**
   * The space that was first offered under a key, anywhere in the cluster. It fails if its record
   * cannot be read.
   */
  CompletableFuture<VectorSpace> fix(String key, VectorSpace offered);

  static AnswerStorage of(AnswerStore store, ObjectStore objects) {
    VectorSpaces spaces = new VectorSpaces(objects);
    return new AnswerStorage() {
      @Override
      public void lookUp(CacheNamespace namespace, AnswerStore.Lookup lookup) {
        store.lookUp(namespace, lookup);
      }

      @Override
      public AnswerStore.Contest contest(CacheNamespace namespace) {
        return store.contest(namespace);
      }

      @Override
      public void put(CacheNamespace namespace, CallKey key, Stored stored) {
        store.put(namespace, key, stored);
      }

      @Override
      public CompletableFuture<VectorSpace> fix(String key, VectorSpace offered) {
        return spaces.fix(key, offered);
      }

      @Override
      public boolean isReplicated() {
        return store.isReplicated();
      }

      @Override
      public CompletableFuture<Void> replicate() {
        return store.replicate();
      }

      @Override
      public void expectOthers(CacheNamespace namespace) {
        store.expectOthers(namespace);
      }

      @Override
      public void pursues(Map<CallKey, ? extends AnswerStore.Pursuit> calls) {
        store.pursues(calls);
      }

      @Override
      public boolean isImpaired() {
        return store.isImpaired();
      }

      @Override
      public boolean hasRoom() {
        return store.hasRoom();
      }
    };
  }
}
