/** What a statement's coordinator and the nodes that run its tasks say to each other. */
package dev.lanternfish.scheduler.protocol;
