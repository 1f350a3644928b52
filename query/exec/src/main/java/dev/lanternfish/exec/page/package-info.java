/** Pages as bytes, on the network and on disk, and the order of their rows. */
package dev.lanternfish.exec.page;
