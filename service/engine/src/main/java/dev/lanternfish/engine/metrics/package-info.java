/** What a coordinator tells Prometheus. */
package dev.lanternfish.engine.metrics;
