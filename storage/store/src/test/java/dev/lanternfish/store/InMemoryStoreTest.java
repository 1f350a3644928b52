package dev.lanternfish.store;

class InMemoryStoreTest extends ObjectStoreContract {
  @Override
  ObjectStore emptyStore() {
    return new InMemoryStore();
  }
}
