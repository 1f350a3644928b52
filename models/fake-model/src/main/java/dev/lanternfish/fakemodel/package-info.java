/** A stand-in model service that records what reaches it. */
package dev.lanternfish.fakemodel;
