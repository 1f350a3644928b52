// Signs in, keeps the overview fresh, and runs the user's actions.

import { count, duration, element, megabytes, money, note, table } from "./elements.js";
import { gatewaySections } from "./gateways.js";

const REFRESH_MILLIS = 2000;
const find = (selector) => document.querySelector(selector);
const show = (selector, ...nodes) => find(selector).replaceChildren(...nodes);
const report = (error) => show("#problem", error.message);

async function call(action, body = {}, signal) {
  const headers = { Authorization: `Bearer ${sessionStorage.token}` };
  const response = await fetch(`api/${action}`, { method: "POST", headers, body: JSON.stringify(body), signal });
  if (response.status === 401) setToken(null);
  const reply = await response.json();
  if (!response.ok) throw new Error(reply.error);
  return reply;
}

function setToken(token) {
  if (token) sessionStorage.token = token;
  else {
    sessionStorage.clear();
    show("#result");
  }
  find("#sign-in").hidden = Boolean(token);
  find("main").hidden = find("#sign-out").hidden = !token;
}

const records = ({ columns, rows }) => rows.map((row) => Object.fromEntries(columns.map((name, i) => [name, row[i]])));
const state = (row) => element("span", { className: row.state }, row.state);
const number = (title, name, format = count) => [title, (row) => format(row[name] ?? 0), "number"];
const isLive = (row) => row.state === "running" || row.state === "queued";
const button = (label, action) => element("button", { onclick: () => action().catch(report) }, label);

function workTable(rows, nameColumn, cancel, whenEmpty) {
  const actions = (row) =>
    element(
      "span",
      {},
      row.query_id ? button("Details", () => showDetails(row.query_id)) : "",
      isLive(row) ? button("Cancel", () => cancel(row).then(refresh)) : "",
    );
  return table(
    rows,
    [
      ...nameColumn,
      ["User", (row) => row.user_name],
      ["State", state],
      ["SQL", (row) => row.sql, "sql"],
      ["Progress", (row) => (isLive(row) ? element("progress", { value: row.progress ?? 0 }) : "")],
      number("Time", "seconds", (seconds) => duration(Number(seconds))),
      ["Left", (row) => (isLive(row) && row.progress > 0.01 ? duration((row.seconds * (1 - row.progress)) / row.progress) : ""), "number"],
      number("Rows", "rows"),
      number("Failed", "failed_rows"),
      number("Calls", "calls"),
      number("Cost", "cost", money),
      ["", actions],
    ],
    whenEmpty,
  );
}

const usage = [number("Calls", "calls"), number("Tokens in", "input_tokens"), number("Tokens out", "output_tokens"), number("Cost", "cost", money)];

async function refresh() {
  const view = await call("overview");
  // Replacing a button while it is pressed would lose the click.
  if (find("main button:active")) return;
  show("#problem");
  show("#gateways", ...gatewaySections(view.gateways));
  show("#jobs", workTable(records(view.jobs), [["Name", (row) => row.name]], (row) => call("cancel-job", { id: row.name }), "No jobs."));
  show("#statements", workTable(records(view.statements), [], (row) => call("cancel-statement", { id: row.query_id }), "No statements."));
  show("#spend", table(records(view.spend), [["User", (row) => row.user_name], ["Model", (row) => row.model], ...usage], "Nothing spent."));
  const load = [number("Calls in flight", "calls_in_flight"), number("Buffered", "buffered_bytes", megabytes), number("Heap", "heap_used_bytes", megabytes)];
  const missing = view.missingNodes.map((node) =>
    element("p", { className: node.state }, `${node.name}: ${node.state} at ${new Date(node.sinceEpochMillis).toLocaleTimeString("en-GB")}`),
  );
  show("#nodes", ...missing, table(records(view.nodes), [["Name", (row) => row.name], ["State", state], ...load], "No nodes."));
}

async function showDetails(id) {
  const details = await call("details", { id });
  const [statement] = records(details.statement);
  if (!statement) throw new Error("That statement is no longer kept.");
  const part = (title, text) => (text ? [element("h3", {}, title), element("pre", {}, text)] : []);
  const site = [["Site", (row) => row.site], ["Function", (row) => row.function], ["Model", (row) => row.model]];
  show(
    "#details div",
    element("h2", {}, `Statement ${id}`),
    ...part("SQL", statement.sql),
    ...part("Error", statement.error),
    ...part("Why rows failed", statement.failure_reasons),
    ...part("Plan", statement.plan),
    element("h3", {}, "Calls by call site"),
    table(records(details.sites), [...site, number("Shared", "shared_calls"), number("Stored", "cache_hits"), ...usage], "No model calls."),
  );
  find("#details").showModal();
}

find("#sign-in").onsubmit = (event) => {
  event.preventDefault();
  call("sign-in", Object.fromEntries(new FormData(event.target)))
    .then((reply) => setToken(reply.token))
    .then(() => event.target.reset())
    .then(refresh)
    .catch(report);
};

find("#sign-out").onclick = () => call("sign-out").catch(report).finally(() => setToken(null));

find("#query").onsubmit = async (event) => {
  event.preventDefault();
  const { sql, run, stop } = event.target.elements;
  const request = new AbortController();
  stop.onclick = () => request.abort(new Error("Stopped."));
  [run.hidden, stop.hidden] = [true, false];
  show("#result", note("Running."));
  try {
    const { columns, rows, messages } = await call("query", { sql: sql.value }, request.signal);
    const cell = (value) => value ?? element("span", { className: "quiet" }, "NULL");
    show("#result", ...messages.map(note), table(rows, columns.map((name, i) => [name, (row) => cell(row[i])]), columns.length ? "No rows." : ""));
  } catch (error) {
    show("#result", element("pre", { className: "failed" }, error.message));
  }
  [run.hidden, stop.hidden] = [false, true];
};

setToken(sessionStorage.token);
for (;;) {
  if (sessionStorage.token && !document.hidden) await refresh().catch(report);
  await new Promise((resolve) => setTimeout(resolve, REFRESH_MILLIS));
}
