/** Pages as bytes, on the network and on disk, and ways to reshape them. */
package dev.lanternfish.exec.page;
