// The query box. Its runs share one session, as the lines typed into psql do.

import { Unanswered, call } from "./api.js";
import { element, find, note, show, sleep, table } from "./elements.js";

const STATUS = { IDLE: "", IN_TRANSACTION: "In a transaction: COMMIT or ROLLBACK", FAILED: "In a failed transaction: ROLLBACK" };
const LONG_TEXT = 40;

export const showStatus = (status) => show("#status", STATUS[status]);

function cell(value) {
  if (value === null) return element("span", { className: "quiet" }, "NULL");
  return value.length > LONG_TEXT ? element("div", { className: "long" }, value) : value;
}

function result({ columns, rows, messages }) {
  const shown = columns.map((name, i) => [name, (row) => cell(row[i])]);
  return [note(messages.join(" \u00b7 ")), ...(columns.length ? [element("div", { className: "rows" }, table(rows, shown, "No rows."))] : [])];
}

/** The coordinator knows a run by its id, so asking again is always safe. */
async function outcome(id, sql) {
  for (let started = false; ; ) {
    try {
      const reply = await (started ? call("result", { id }) : call("query", { id, sql }));
      if (!reply.running) return reply;
      started = true;
    } catch (error) {
      if (!(error instanceof Unanswered)) throw error;
      show("#result", note(`${error.message} Asking again.`));
      await sleep(1000);
    }
  }
}

export function startQueryBox(report) {
  const form = find("#query");
  const { sql, run, stop } = form.elements;
  let id = null;
  const stopRun = () => id && call("stop", { id }, { keepalive: true }).catch(report);
  stop.onclick = stopRun;
  addEventListener("pagehide", stopRun);
  sql.onkeydown = (event) => {
    if (event.key === "Enter" && (event.ctrlKey || event.metaKey) && !event.repeat) form.requestSubmit();
  };
  form.onsubmit = async (event) => {
    event.preventDefault();
    if (id) return;
    id = crypto.randomUUID();
    [run.disabled, stop.disabled] = [true, false];
    show("#result", note("Running."));
    const failure = (message) => element("pre", { className: "failed" }, message);
    try {
      const { results, error, status } = await outcome(id, sql.value);
      const undone = error && results.length && status === "IDLE" ? [note("What this run had not yet committed is rolled back.")] : [];
      show("#result", ...results.flatMap(result), ...(error ? [failure(error)] : []), ...undone);
      showStatus(status);
    } catch (error) {
      show("#result", failure(error.message));
    }
    id = null;
    [run.disabled, stop.disabled] = [false, true];
  };
}
