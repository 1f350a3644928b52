// The query box. Its runs share one session, as the lines typed into psql do.

import { MAX_REQUEST_BYTES, UNKNOWN_OUTCOME, Unanswered, call, pending } from "./api.js";
import { element, find, note, show, sleep, table } from "./elements.js";

const STATUS = { IDLE: "", IN_TRANSACTION: "In a transaction: COMMIT or ROLLBACK", FAILED: "In a failed transaction: ROLLBACK" };
const LONG_TEXT = 40;

/** The second form covers a statement in which the keyword is misspelt or left out. */
const MAY_HOLD_PASSWORD = /password|\b(create|alter)\s+(user|role)\b/i;

export const showStatus = (status) => show("#status", STATUS[status]);

function cell(value) {
  if (value === null) return element("span", { className: "quiet" }, "NULL");
  return value.length > LONG_TEXT ? element("div", { className: "long" }, value) : value;
}

function result({ columns, rows, messages }) {
  const shown = columns.map((name, i) => [name, (row) => cell(row[i])]);
  return [note(messages.join(" \u00b7 ")), ...(columns.length ? [element("div", { className: "rows" }, table(rows, shown, "No rows."))] : [])];
}

/** The coordinator knows a run by its id, so asking again is always safe. A stop is repeated too. */
async function outcome(run, sent) {
  const { id, sql } = run;
  for (let known = sent; ; ) {
    try {
      if (run.stopped) {
        await call("stop", { id });
        known = true;
      }
      const reply = await (known ? call("result", { id }) : call("query", { id, sql }));
      if (!reply.running) return reply;
      known = true;
    } catch (error) {
      if (!(error instanceof Unanswered)) throw error;
      show("#result", note(`${error.message} Asking again.`), ...(run.stopped ? [note(UNKNOWN_OUTCOME)] : []));
      await sleep(1000);
    }
  }
}

/** Keeps the run for the page that follows a reload, unless its user has signed out. A password is never kept. */
function remember(run) {
  if (!sessionStorage.token || run.sql.length > MAX_REQUEST_BYTES) return;
  sessionStorage.run = JSON.stringify(MAY_HOLD_PASSWORD.test(run.sql) ? { ...run, sql: "", withheld: true } : run);
}

/** An error can quote its statement, so of a run whose text is withheld only the code is shown. */
const withoutQuotes = (reply) => ({ ...reply, error: reply.error?.replace(/.*(\(SQLSTATE \w+\))$/s, "The run failed $1") });

const failure = (message) => element("pre", { className: "failed" }, message);

function showOutcome({ results, omitted, rolledBack, error, spent, status }) {
  const earlier = omitted ? [note(`${omitted} earlier ${omitted === 1 ? "result is" : "results are"} not shown.`)] : [];
  const undone = rolledBack ? [note(`${rolledBack} ${rolledBack === 1 ? "write was" : "writes were"} rolled back.`)] : [];
  show("#result", ...earlier, ...results.flatMap(result), ...(error ? [failure(error)] : []), ...spent.map((line) => note(line)), ...undone);
  showStatus(status);
}

export function startQueryBox(report) {
  const form = find("#query");
  const { sql, run, stop } = form.elements;
  const stopRun = () => {
    if (!pending.run) return;
    pending.run.stopped = true;
    remember(pending.run);
    call("stop", { id: pending.run.id }, { keepalive: true }).catch((error) => error instanceof Unanswered || report(error));
  };
  const follow = async (started, { sent }) => {
    pending.run = started;
    remember(started);
    [run.disabled, stop.disabled] = [true, false];
    show("#result", note("Running."));
    try {
      const reply = await outcome(started, sent);
      showOutcome(started.withheld ? withoutQuotes(reply) : reply);
    } catch (error) {
      show("#result", failure(error.message));
    }
    pending.run = null;
    [run.disabled, stop.disabled] = [false, true];
  };
  stop.onclick = stopRun;
  addEventListener("pagehide", stopRun);
  sql.onkeydown = (event) => {
    if (event.key === "Enter" && (event.ctrlKey || event.metaKey) && !event.repeat) form.requestSubmit();
  };
  form.onsubmit = (event) => {
    event.preventDefault();
    if (!pending.run) follow({ id: crypto.randomUUID(), sql: sql.value, stopped: false }, { sent: false });
  };
  if (sessionStorage.run) {
    const last = JSON.parse(sessionStorage.run);
    sql.value = last.sql;
    follow(last, { sent: true });
  }
}
