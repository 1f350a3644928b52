// Charts of each gateway's traffic.

import { count, element, note, shape, time } from "./elements.js";

function chart(title, headline, samples, value, limit) {
  const [start, end] = [samples[0].epochMillis, samples.at(-1).epochMillis];
  const top = Math.max(1, ...samples.map(value), ...samples.map(limit ?? value));
  const points = (of, shown = samples) =>
    shown.map((sample) => `${(100 * (sample.epochMillis - start)) / (end - start)},${100 - (100 * of(sample)) / top}`).join(" ");
  const plot = shape(
    "svg",
    { y: 16, height: 98, viewBox: "0 0 100 100", preserveAspectRatio: "none", overflow: "visible" },
    shape("line", { x2: 100 }),
    shape("polygon", { points: `0,100 ${points(value)} 100,100` }),
    shape("polyline", { points: points(value) }),
    ...(limit ? [shape("polyline", { class: "limit", points: points(limit, samples.filter(limit)) })] : []),
  );
  return element(
    "div",
    {},
    element("h3", {}, title, element("strong", {}, headline)),
    shape(
      "svg",
      { class: "chart", role: "img", "aria-label": title },
      plot,
      shape("text", { y: 11 }, count(top)),
      shape("text", { y: 128 }, time(start)),
      shape("text", { y: 128, x: "100%", "text-anchor": "end" }, time(end)),
    ),
  );
}

function useChart(title, samples, name) {
  const { used, limit } = samples.at(-1)[name];
  const ofLimit = limit ? ` of ${count(limit)} (${count((100 * used) / limit)}%)` : "";
  return chart(title, count(used) + ofLimit, samples, (s) => s[name].used, limit ? (s) => s[name].limit : null);
}

function charts(samples) {
  const now = samples.at(-1);
  const latency = (sample) => 1000 * (sample.meanLatencySeconds ?? 0);
  const ifLimited = (title, name) => (now[name].limit ? [useChart(title, samples, name)] : []);
  return element(
    "div",
    { className: "charts" },
    useChart(`Requests a second${now.requestsPerSecond.limit ? ", against the quota" : ""}`, samples, "requestsPerSecond"),
    chart("429s a second", count(now.throttledPerSecond), samples, (s) => s.throttledPerSecond),
    chart("Mean latency, ms", now.meanLatencySeconds === null ? "idle" : count(latency(now)), samples, latency),
    ...ifLimited("Requests in the last minute, against the quota", "requestsPerMinute"),
    ...ifLimited("Tokens in the last minute, against the quota", "tokensPerMinute"),
    ...ifLimited("Requests in flight", "inFlight"),
  );
}

const trouble = (sample) =>
  sample?.failingSinceEpochMillis
    ? element("span", { className: "failed" }, ` has failed since ${time(sample.failingSinceEpochMillis)}, with no answer`)
    : "";

export function gatewaySections(byName) {
  const sections = Object.entries(byName).map(([name, samples]) =>
    element("section", {}, element("h2", {}, `Gateway ${name}`, trouble(samples.at(-1))), samples.length < 2 ? note("Measuring.") : charts(samples)),
  );
  return sections.length > 0 ? sections : [element("section", {}, note("No gateway is defined. See CREATE GATEWAY."))];
}
