/** The asking side: each row's call goes to the owner of its key's shard, and follows the shard. */
package dev.lanternfish.calls.route;
