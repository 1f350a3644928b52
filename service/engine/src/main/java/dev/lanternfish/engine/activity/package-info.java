/** Running statements, their figures, and what each user has spent. */
package dev.lanternfish.engine.activity;
