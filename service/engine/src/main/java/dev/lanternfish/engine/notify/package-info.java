/** Tells webhooks of jobs that need attention. */
package dev.lanternfish.engine.notify;
