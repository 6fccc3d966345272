// The parts of the page that are words and figures.

function drawHeader() {
  byId("setting").textContent = [
    plural(run.nodes, "node") + (run.hostile ? ` (${run.hostile} hostile)` : ""),
    `${plural(run.blocks, "block")} of up to ${size(detail.largest_block)}`,
    detail.worst_loss && `up to ${percent(detail.worst_loss)} loss`,
    run.setting?.replace("-", " "),
  ].filter(Boolean).join(" · ");
  for (const warning of run.warnings) add(byId("warnings"), "li", {}, `Warning: ${warning}.`);
}

function drawHeadlines() {
  const headline = (figure, meaning, style = "") => {
    const card = add(byId("headlines"), "div");
    add(card, "b", { class: style }, figure);
    add(card, "small", {}, meaning);
  };
  const { count, p50, p99, p99_without_grace: ungraced, bound } = latency;
  if (count) {
    const style = isLate(p99) ? "bad" : run.promises["on-time"] === "held" ? "good" : "";
    headline(ms(p99), `p99, against a deadline of ${ms(deadline)}`, style);
    if (ungraced !== p99) headline(ms(ungraced), "p99 without partition grace");
    headline(ms(p50), "median delivery");
    const streamed = run.after_last_byte_ms;
    if (streamed) headline(ms(streamed.p99), `p99 after the last byte of a ${ms(run.build_ms)} build`);
  }
  if (bound !== null) headline(ms(bound), "physical limit of the p99", "limit");
  const [received, cpu] = [run.received_ratio.p50, run.cpu_ms_per_block.p50];
  if (received !== null) headline(`${number(received, 2)}×`, "block size received, median node");
  if (cpu !== null) headline(ms(cpu), "CPU for a block, median node");
}

function drawPromises() {
  const verdicts = { ...run.promises, ...run.limits };
  const looks = { held: ["✓", "good"], broken: ["✗", "bad"], "not exercised": ["", "soft"] };
  for (const name of run.order) {
    const [mark, style] = looks[verdicts[name]];
    const finding = add(byId("promises"), "div");
    const row = add(finding, "div", { class: "row" });
    add(row, "span", {}, name in run.limits ? `${name} (a limit)` : name);
    add(row, "span", { class: style }, `${mark} ${verdicts[name]}`);
    for (const reason of run.reasons[name]) add(finding, "small", {}, reason);
  }
  const [mark, style] = looks[run.conclusion.verdict];
  add(byId("outcome"), "span", { class: style }, `${mark} ${run.conclusion.sentence}`);
  const untried = run.order.filter((name) => run.promises[name] === "not exercised");
  if (untried.length) add(byId("outcome"), "small", {}, ` · not exercised: ${untried.join(", ")}`);
}

function drawBytes() {
  const box = byId("bytes");
  if (!detail.bytes) return add(box, "p", { class: "soft" }, "Nobody counted bytes in this run.");
  const { sent, received, received_by_honest: honest, delivered } = detail.bytes;
  const parts = [
    [delivered, "good", "Blocks", "delivered at honest nodes, each once"],
    [honest - delivered, "pale", "Overhead", "headers, coefficients, manifests, feedback, surplus"],
    [received - honest, "fault", "To hostile and observing peers", ""],
    [sent - received, "idle", "Lost", "on links, in full queues or across partitions"],
  ].filter(([bytes]) => bytes > 0);
  const total = parts.reduce((sum, [bytes]) => sum + bytes, 0);
  const stack = add(box, "div", { class: "stack" });
  for (const [bytes, style, name, meaning] of parts) {
    add(stack, "i", { class: style, style: `width: ${(100 * bytes) / total}%` });
    const row = add(box, "div", { class: "row" });
    add(row, "i", { class: `key ${style}` });
    add(row, "span", {}, name);
    add(row, "span", {}, `${size(bytes)} · ${percent(bytes / total)}`);
    add(box, "small", {}, meaning);
  }
  const { count, p50, max } = run.sent_ratio;
  const shares = count
    ? ` The median node sent ${number(p50, 2)}× the blocks' size, the busiest ${number(max, 2)}×.`
    : "";
  add(box, "small", {}, `${size(sent)} were sent in all.${shares}`);
}

drawHeader();
drawHeadlines();
drawPromises();
drawBytes();

