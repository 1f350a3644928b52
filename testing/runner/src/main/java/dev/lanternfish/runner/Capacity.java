package dev.lanternfish.runner;

import java.util.ArrayList;
import java.util.List;

/** The cores and memory that running parts may take together. A larger part runs alone. */
final class Capacity {
  private final int cores;
  private final long megabytes;
  private final List<Part> running = new ArrayList<>();

  Capacity(int cores, long megabytes) {
    this.cores = cores;
    this.megabytes = megabytes;
  }

  synchronized void take(Part part) throws InterruptedException {
    while (!running.isEmpty() && !fits(part)) {
      wait();
    }
    running.add(part);
  }

  synchronized void release(Part part) {
    running.remove(part);
    notifyAll();
  }

  private boolean fits(Part part) {
    double takenCores = running.stream().mapToDouble(Part::cores).sum();
    long takenMegabytes = running.stream().mapToLong(other -> other.cost().megabytes()).sum();
    return takenCores + part.cores() <= cores
        && takenMegabytes + part.cost().megabytes() <= megabytes;
  }
}
