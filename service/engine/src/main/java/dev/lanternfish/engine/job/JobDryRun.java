package dev.lanternfish.engine.job;

import dev.lanternfish.catalog.SqlTransaction;
import dev.lanternfish.engine.query.Services;

/** The transaction in which a new job is checked. It protects the snapshot until the pin does. */
final class JobDryRun implements AutoCloseable {
  private final Services services;
  private SqlTransaction transaction;

  JobDryRun(Services services) {
    this(services, services.begin());
  }

  JobDryRun(Services services, SqlTransaction first) {
    this.services = services;
    transaction = first;
  }

  SqlTransaction transaction() {
    return transaction;
  }

  /** Begins another, since a transaction pins and bookmarks the version on which it began. */
  void renew() {
    SqlTransaction later = services.begin();
    transaction.close();
    transaction = later;
  }

  @Override
  public void close() {
    transaction.close();
  }
}
