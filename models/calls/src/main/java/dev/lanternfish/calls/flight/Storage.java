package dev.lanternfish.calls.flight;

import dev.lanternfish.calls.answers.AnswerStore;
import dev.lanternfish.calls.answers.Shelf;
import dev.lanternfish.calls.answers.Stored;
import dev.lanternfish.calls.wire.CallKey;

/** The kept answers, as {@link AnswerStore} describes them. A look-up sees every earlier put. */
public interface Storage {
  void lookUp(Shelf shelf, AnswerStore.Lookup lookup);

  void put(Shelf shelf, CallKey key, Stored stored);

  boolean hasRoom();

  static Storage of(AnswerStore store) {
    return new Storage() {
      @Override
      public void lookUp(Shelf shelf, AnswerStore.Lookup lookup) {
        store.lookUp(shelf, lookup);
      }

      @Override
      public void put(Shelf shelf, CallKey key, Stored stored) {
        store.put(shelf, key, stored);
      }

      @Override
      public boolean hasRoom() {
        return store.hasRoom();
      }
    };
  }
}
