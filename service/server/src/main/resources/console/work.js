// The tables of jobs, schedules and statements, with their details and the way to cancel them.

import { call } from "./api.js";
import { count, duration, element, find, label, money, note, number, proxyColumn, records, show, table, usageColumns } from "./elements.js";

const isLive = (row) => row.ended === null;
export const moment = (seconds) => (seconds ? new Date(1000 * seconds).toLocaleString("en-GB", { day: "numeric", month: "short", hour: "2-digit", minute: "2-digit" }) : "");
const state = (row) =>
  row.waiting_for ? element("div", { className: "waiting" }, `waiting: ${row.waiting_for}`) : element("span", { className: row.state }, row.state.replace("_", " "));
const lateness = (row) =>
  row.late === "t"
    ? element("div", { className: "late" }, `missed its deadline, ${moment(row.deadline)}`)
    : row.deadline && isLive(row)
      ? element("div", { className: "quiet" }, `due ${moment(row.deadline)}`)
      : "";
const progress = (row) => element("div", { className: "quiet" }, element("progress", { value: row.progress ?? 0 }), ` ${Math.floor(100 * row.progress)}%`);

/** The key lets a redrawn button keep the focus. */
function button(text, key, action) {
  const node = element("button", { onclick: action }, text);
  node.dataset.key = `${text} ${key}`;
  return node;
}

function confirmed(question, sql, no, yes) {
  const dialog = find("#confirm");
  show("#confirm [autofocus]", no);
  show("#confirm [value=yes]", yes);
  show("#confirm div", element("h2", {}, question), element("pre", {}, sql));
  dialog.returnValue = "";
  dialog.showModal();
  return new Promise((resolve) => (dialog.onclose = () => resolve(dialog.returnValue === "yes")));
}

async function cancel(row) {
  const [what, id] = row.name === undefined ? ["statement", row.query_id] : ["job", row.name];
  const pause = row.scheduled === "t" ? " Its schedule will be paused until RESUME JOB." : "";
  if (await confirmed(`Cancel ${row.user_name}'s ${what} ${id}?${pause}`, row.sql, "Let it run", "Cancel it")) await call(`cancel-${what}`, { id, queryId: row.query_id });
}

function proxyNote(site) {
  if (site.proxy_fallback) return [note(`Site ${site.site} asked about every row, since ${site.proxy_fallback}.`)];
  if (!site.proxy_id) return [];
  const audit = site.audited_rows === null ? "" : ` It differed from the model on ${count(site.audit_errors)} of ${count(site.audited_rows)} audited rows.`;
  return [note(`At site ${site.site}, a proxy answered ${count(site.proxy_answers)} rows without a call.${audit}`)];
}

async function showDetails(id, ended) {
  const found = await call("details", { id, ended });
  const [statement] = records(found.statement);
  if (!statement) throw new Error("That statement is no longer kept.");
  const sites = records(found.sites);
  const cause = (row) => (row.cause === "coordinator" ? "no coordinator ran it" : row.cause);
  const times = found.times ? records(found.times).map((row) => `${duration(Number(row.seconds))}: ${cause(row)}`) : [];
  const part = (title, text) => (text ? [element("h3", {}, title), element("pre", {}, text)] : []);
  const site = [["Site", (row) => row.site], ["Function", (row) => row.function], ["Model", (row) => row.model]];
  show(
    "#details div",
    element("h2", {}, statement.job ? `Job ${statement.job}` : `Statement ${id}`),
    note(`${count(statement.calls)} model calls, cost ${money(statement.cost)}, as of ${new Date().toLocaleTimeString("en-GB")}`),
    ...(statement.deadline ? [note(`Its deadline: ${moment(statement.deadline)}.`)] : []),
    ...sites.flatMap(proxyNote),
    ...part("SQL", statement.sql),
    ...part("Error", statement.error),
    ...part("Why rows failed", statement.failure_reasons),
    ...part("Where its time went", times.join("\n")),
    ...part("Plan", statement.plan),
    element("h3", {}, statement.job ? "Calls by call site, in its latest run alone" : "Calls by call site"),
    table(sites, [...site, number("Shared", "shared_calls"), number("Stored", "cache_hits"), ...proxyColumn(sites), ...usageColumns], "None to show."),
  );
  find("#details").showModal();
}

const details = (row, place, act, ended = "") =>
  row.query_id ? button("Details", `${place} ${row.query_id} ${ended}`, () => act(() => showDetails(row.query_id, ended))) : "";

const hasStopped = (step) => ["failed", "cancelled"].includes(step.last_state);

const RESTS = {
  Resume: (step) => (!hasStopped(step) ? "" : step.replaced === "t" ? " without its last run, whose statement has been replaced" : " where its last run stopped"),
  Run: (step) => ` now, with all that follows it${step.state === "paused" ? ", and end its pause" : ""}`,
};

/** The list has only the start of each statement, and may be out of date. */
async function start(verb, row) {
  const [step] = records(await call("step", { id: row.name }));
  if (!step) throw new Error("That job has been dropped.");
  const question = `${verb} ${row.user_name}'s job ${row.name}${RESTS[verb](step)}?`;
  if (!(await confirmed(question, step.sql, "Leave it", `${verb} it`))) return;
  const { notices } = await call(`${verb.toLowerCase()}-job`, { id: row.name });
  show("#problem", notices.join(" "));
}

/** The buttons of a schedule, as its state allows. */
export function stepButtons(row, place, act) {
  const starter = (verb) => button(verb, `${place} ${row.name}`, () => act(() => start(verb, row)));
  return element(
    "span",
    {},
    details(row, place, act),
    row.state === "paused" || hasStopped(row) ? starter("Resume") : "",
    ["running", "queued"].includes(row.last_state) ? "" : starter("Run"),
  );
}

export function scheduleTable(result, act) {
  const lastRun = (row) => (row.last_state ? element("span", { className: row.last_state }, `${row.last_state}, ${moment(row.last)}`) : "");
  return table(records(result), [
    label("Name", "name"),
    label("User", "user_name"),
    ["State", (row) => state({ state: row.state })],
    ["SQL", (row) => row.sql, "sql"],
    ["When", (row) => (row.after ? element("span", { className: "label" }, `after ${row.after}`) : `${row.schedule} (${row.time_zone})`)],
    ["Next run", (row) => moment(row.next)],
    ["Last run", lastRun],
    ["Its cost", (row) => row.cost && money(row.cost), "number"],
    ["", (row) => stepButtons(row, "schedules", act), "actions"],
  ]);
}

export function groupTable(result) {
  // What the user may not see is NULL.
  const figure = (title, used, format = count, limit = "") => [
    title,
    (row) => [row[used], row[limit] ?? null].filter((value) => value !== null).map(format).join(" of "),
    "number",
  ];
  return table(records(result), [
    label("Name", "name"),
    number("Weight", "weight"),
    figure("Running", "running"),
    figure("Large", "running_large", count, "max_running"),
    figure("Queued", "queued"),
    figure("Their processor time", "processor_seconds", (seconds) => duration(Number(seconds))),
    figure("Their calls", "calls"),
    figure("Cost this month (UTC)", "cost_this_month", money, "monthly_model_cost"),
  ]);
}

export function historyTables({ totals, statements }, act) {
  if (statements.rows.length === 0) return [note("No statement with model calls was found.")];
  const tag = label("Tag", "query_tag");
  return [
    element("h3", {}, "By query_tag"),
    table(records(totals), [tag, number("Statements", "statements"), ...usageColumns]),
    element("h3", {}, `The latest ${statements.rows.length}`),
    table(records(statements), [
      ["Ended", (row) => moment(row.ended)],
      label("User", "user_name"),
      tag,
      label("Job", "job"),
      ["State", state],
      ["SQL", (row) => row.sql, "sql"],
      number("Rows", "rows"),
      number("Calls", "calls"),
      number("Cost", "cost", money),
      ["", (row) => details(row, "history", act, row.job ? row.ended : ""), "actions"],
    ]),
  ];
}

/**
 * @param kind "jobs" or "statements"
 * @param act runs an action, reports its failure, and redraws
 */
export function workTable(kind, result, act, showMore) {
  const rows = records(result);
  const ofJobs = (...columns) => (kind === "jobs" ? columns : []);
  const actions = (row) =>
    element(
      "span",
      {},
      details(row, kind, act),
      isLive(row) ? button("Cancel", row.query_id, () => act(() => cancel(row))) : "",
    );
  const columns = [
    ...ofJobs(label("Name", "name")),
    label("User", "user_name"),
    ["State", (row) => element("span", {}, state(row), lateness(row), isLive(row) && row.progress !== null ? progress(row) : "")],
    ["SQL", (row) => row.sql, "sql"],
    ["Started", (row) => moment(row.started)],
    ["Ended", (row) => moment(row.ended)],
    number("Time", "seconds", (seconds) => duration(Number(seconds))),
    ...ofJobs(["Left", (row) => (row.seconds_left ? duration(Number(row.seconds_left)) : ""), "number"]),
    number("Rows", "rows"),
    number("Failed", "failed_rows"),
    number("Calls", "calls"),
    ...proxyColumn(rows),
    number("Cost", "cost", money),
    ["", actions, "actions"],
  ];
  const hidden = (rows[0]?.total ?? 0) - rows.length;
  const more = element("p", { className: "quiet" }, `${count(hidden)} older ${hidden === 1 ? `${kind.slice(0, -1)} is` : `${kind} are`} not shown. `, button("Show more", kind, () => act(showMore)));
  return [table(rows, columns, `No ${kind}.`), ...(hidden > 0 ? [more] : [])];
}
