/**
 * The owning side: answer store, then one flight, then the fair queue, then a permit, then the
 * gateway. All of it runs on one event loop.
 */
package dev.lanternfish.calls.owner;
