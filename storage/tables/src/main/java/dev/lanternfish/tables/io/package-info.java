/** Finding and opening files by name, in the store, on local disks and on S3. */
package dev.lanternfish.tables.io;
