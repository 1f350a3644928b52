/** What each model function sends to an OpenAI-compatible API, and what the replies mean. */
package dev.lanternfish.gateway.openai;
