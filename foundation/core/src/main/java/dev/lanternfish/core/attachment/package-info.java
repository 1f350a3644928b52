/** Images, documents and recordings as inputs of model calls, and the files that hold them. */
package dev.lanternfish.core.attachment;
