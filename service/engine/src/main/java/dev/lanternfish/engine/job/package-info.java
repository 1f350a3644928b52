/** Background statements that outlive their client and their coordinator. */
package dev.lanternfish.engine.job;
