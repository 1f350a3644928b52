// Calls to the coordinator, and the sign-in that they carry.

export const MAX_REQUEST_BYTES = 2 ** 20;
const NOT_ANSWERING = "The coordinator is not answering.";
const PATIENCE_MILLIS = { "sign-in": 30_000, overview: 6000, history: 60_000, other: 15_000 };

/** The call got no answer, so it may or may not have been acted on. */
export class Unanswered extends Error {}

export const UNKNOWN_OUTCOME = "A statement was running. It may have committed, or may yet: look before you run it again.";

/** Holds the query box's run until its outcome is known. */
export const pending = { run: null };

/** Loads the page afresh, so that nothing of the last user's stays, whether shown or still on its way. */
export function forgetUser(reason = "") {
  sessionStorage.clear();
  sessionStorage.reason = pending.run ? `${reason} ${UNKNOWN_OUTCOME}`.trim() : reason;
  document.body.replaceChildren();
  location.replace(location.pathname);
}

export async function call(action, content = {}, { keepalive = false } = {}) {
  const body = new Blob([JSON.stringify(content)]);
  if (body.size > MAX_REQUEST_BYTES) throw new Error("The console takes up to 1 MB of SQL. Use a SQL client for more.");
  const headers = { Authorization: `Bearer ${sessionStorage.token}` };
  const signal = AbortSignal.timeout(PATIENCE_MILLIS[action] ?? PATIENCE_MILLIS.other);
  let response, reply;
  try {
    response = await fetch(`api/${action}`, { method: "POST", headers, body, signal, keepalive });
    reply = await response.json();
  } catch {
    throw new Unanswered(NOT_ANSWERING);
  }
  // A balancer's own error says nothing of what became of the call that it passed on.
  if (!response.ok && (response.status >= 500 || typeof reply?.error !== "string")) {
    throw new Unanswered(response.status === 503 && typeof reply?.error === "string" ? reply.error : NOT_ANSWERING);
  }
  if (response.status === 401 && !action.startsWith("sign-")) forgetUser(reply.error);
  if (!response.ok) throw new Error(reply.error);
  return reply;
}
