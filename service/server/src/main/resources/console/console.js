// Signs in, and keeps the overview fresh.

import { call, forgetUser } from "./api.js";
import { duration, element, find, megabytes, note, number, proxyColumn, records, show, sleep, table, time, usageColumns } from "./elements.js";
import { gatewaySections } from "./gateways.js";
import { pipelineGraphs } from "./pipelines.js";
import { showStatus, startQueryBox } from "./query.js";
import { groupTable, historyTables, scheduleTable, workTable } from "./work.js";

const REFRESH_MILLIS = 2000;
const MORE = 50;

/** How many that have ended are listed. */
const listed = { jobs: 10, statements: 10 };
let lastAnswer = null;

const report = (error) => show("#problem", error.message);

async function act(action) {
  show("#problem");
  try {
    await action();
  } catch (error) {
    report(error);
  }
  await refresh();
}

/** Leaves a part as it is while text in it is selected. */
function redraw(selector, ...nodes) {
  const selection = getSelection();
  const part = find(selector);
  if (!part.classList.toggle("held", !selection.isCollapsed && selection.containsNode(part, true))) part.replaceChildren(...nodes);
}

function absence({ name, state, sinceEpochMillis, sinceIsKnown, lastSeenEpochMillis, backEpochMillis }) {
  const start = sinceIsKnown ? sinceEpochMillis : lastSeenEpochMillis;
  const since = start ? `at ${sinceIsKnown ? "" : "about "}${time(start)}` : `for an unknown time before ${time(sinceEpochMillis)}`;
  if (!backEpochMillis) return element("p", { className: state }, `${name}: ${state} ${since}`);
  const length = start ? `, after ${duration(Math.max(0, backEpochMillis - start) / 1000)}` : "";
  return note(`${name}: ${start ? "went" : "was"} missing ${since}, back at ${time(backEpochMillis)}${length}`);
}

function draw(view) {
  const focused = document.activeElement.dataset.key;
  show("#user", view.user);
  showStatus(view.status);
  redraw("#gateways", ...gatewaySections(view.gateways));
  for (const kind of Object.keys(listed)) redraw(`#${kind}`, ...workTable(kind, view[kind], act, () => (listed[kind] += MORE)));
  redraw("#pipelines", ...pipelineGraphs(view.schedules, view.dependencies, act));
  find("#pipelines").parentNode.hidden = view.dependencies.rows.length === 0;
  redraw("#schedules", scheduleTable(view.schedules, act));
  find("#schedules").parentNode.hidden = view.schedules.rows.length === 0;
  redraw("#groups", groupTable(view.groups));
  const spend = records(view.spend);
  redraw("#spend", table(spend, [["User", (row) => row.user_name], ["Model", (row) => row.model], ...proxyColumn(spend), ...usageColumns], "Nothing spent."));
  const state = (row) => element("span", { className: row.state }, row.state);
  const load = [number("Calls in flight", "calls_in_flight"), number("Buffered", "buffered_bytes", megabytes), number("Heap", "heap_used_bytes", megabytes)];
  redraw("#nodes", ...view.missingNodes.map(absence), table(records(view.nodes), [["Name", (row) => row.name], ["State", state], ...load], "No nodes."));
  if (focused) [...document.querySelectorAll("[data-key]")].find((node) => node.dataset.key === focused)?.focus({ preventScroll: true });
}

async function refresh() {
  let trouble = "";
  try {
    const view = await call("overview", listed);
    lastAnswer = Date.now();
    // Replacing a button while it is pressed would lose the click.
    if (!find("main button:active")) draw(view);
  } catch (error) {
    trouble = error.message + (lastAnswer ? ` These figures are from ${time(lastAnswer)}.` : "");
  }
  show("#stale", trouble);
  find("main")?.classList.toggle("stale", Boolean(trouble));
}

function showPage() {
  const signedIn = Boolean(sessionStorage.token);
  find("#sign-in").hidden = signedIn;
  find("main").hidden = find("#sign-out").hidden = !signedIn;
}

// The second click of a double click would repeat the first, or hit whatever has moved under it.
addEventListener(
  "click",
  (event) => {
    if (event.detail > 1 && event.target.closest("button")) {
      event.preventDefault();
      event.stopPropagation();
    }
  },
  { capture: true },
);

// The Back button must not bring back the page of a user who has signed out.
addEventListener("pageshow", (event) => event.persisted && location.reload());

find("#sign-in").onsubmit = async (event) => {
  event.preventDefault();
  try {
    sessionStorage.token = (await call("sign-in", Object.fromEntries(new FormData(event.target)))).token;
    event.target.reset();
    showPage();
    await act(() => {});
  } catch (error) {
    report(error);
  }
};

find("#search").onsubmit = (event) => {
  event.preventDefault();
  act(async () => show("#history", ...historyTables(await call("history", Object.fromEntries(new FormData(event.target))), act)));
};

find("#sign-out").onclick = () => {
  call("sign-out", {}, { keepalive: true }).catch(() => {});
  forgetUser();
};

startQueryBox(report);
showPage();
show("#problem", sessionStorage.reason ?? "");
delete sessionStorage.reason;
for (;;) {
  if (sessionStorage.token && !document.hidden) await refresh();
  await sleep(REFRESH_MILLIS);
}
