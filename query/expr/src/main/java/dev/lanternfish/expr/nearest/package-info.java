/** The arithmetic of finding near vectors: tiles of cosines, and the index's lists and codes. */
package dev.lanternfish.expr.nearest;
