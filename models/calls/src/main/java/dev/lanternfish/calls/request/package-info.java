/**
 * One call site's calls at one owner: which go together in a request, when one is hedged or sent
 * again, and who is to blame when one fails.
 */
package dev.lanternfish.calls.request;
