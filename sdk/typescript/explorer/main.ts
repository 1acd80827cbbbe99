// The entry point of the explorer page. `npm run explorer` bundles it into internal/operator/explorer/static.

import { fetchSnapshot, type Snapshot } from "./api.js";
import { getElement, getFocusedDescendant } from "./dom.js";
import { RoundHistory } from "./history.js";
import { renderHistory } from "./history-chart.js";
import { renderOpenRound, renderOverview, renderUnreachable } from "./overview.js";
import { attachReceiptForm, updateVerdicts } from "./receipt.js";
import { renderRoundDetail } from "./round-detail.js";
import { attachJumpForms, renderRoundList } from "./round-list.js";
import { PAGE_SIZE, parseRoute, RoundCache, type Selection, selectRounds } from "./rounds.js";

const POLL_INTERVAL_MILLISECONDS = 2000;
const COUNTDOWN_INTERVAL_MILLISECONDS = 250;
/** A load that takes less than this shows no placeholder, which avoids flicker. */
const PLACEHOLDER_DELAY_MILLISECONDS = 300;

let cache = new RoundCache();
let history = new RoundHistory();
let isHistoryVisible = false;
let snapshot: Snapshot | undefined;
let linkedRound: number | string | undefined;
/** Undefined after a change of the route or of the network. */
let renderedSelection: Selection | undefined;

/** A cutoff must not remove the link or the button that has the keyboard focus, so its round stays on the page. */
function selectCurrentRounds(current: Snapshot): Selection {
  const route = parseRoute(location.hash);
  const round = getFocusedDescendant("round") && renderedSelection?.selectedRound;
  const selection = selectRounds(current, route, cache, { round });
  const focusedRound = Number(getFocusedDescendant("rounds")?.getAttribute("data-round"));
  if (!renderedSelection || !focusedRound || selection.listedRounds.includes(focusedRound)) return selection;
  return selectRounds(current, route, cache, { from: focusedRound + PAGE_SIZE - 1 });
}

/** A link to a round behaves like a link to an anchor, because on a phone the detail is off screen. */
function scrollToRound(): void {
  const section = getElement("round");
  section.focus({ preventScroll: true });
  // From below, "nearest" would show only the end of a section that is taller than the viewport.
  section.scrollIntoView({ block: section.getBoundingClientRect().top < 0 ? "start" : "nearest" });
}

function renderRounds(): void {
  if (!snapshot) return;
  const selection = selectCurrentRounds(snapshot);
  renderedSelection = selection;
  renderRoundList(snapshot, selection, cache);
  renderRoundDetail(snapshot, selection, cache);
  const round = selection.route.invalidValue ?? selection.route.round;
  if (round !== undefined && round !== linkedRound) scrollToRound();
  linkedRound = round;
}

async function updateRounds(): Promise<void> {
  if (!snapshot) return;
  const timer = setTimeout(renderRounds, PLACEHOLDER_DELAY_MILLISECONDS);
  await cache.loadRounds(snapshot, selectCurrentRounds(snapshot));
  clearTimeout(timer);
  renderRounds();
  if (await cache.searchOlderRounds(snapshot, selectCurrentRounds(snapshot))) await updateRounds();
}

/** The history costs a request for each round, so it loads only while it is on screen. */
async function updateHistory(): Promise<void> {
  if (!snapshot) return;
  if (isHistoryVisible) await history.loadSamples(snapshot);
  renderHistory(snapshot, history.listSamples(snapshot));
}

async function pollOperator(): Promise<void> {
  if (!document.hidden || !snapshot) {
    try {
      const current = await fetchSnapshot(snapshot);
      // Round numbers restart when a successor network takes over the address, and a roster change renumbers the operators.
      if (current.network !== snapshot?.network) {
        cache = new RoundCache();
        history = new RoundHistory();
        renderedSelection = undefined;
      }
      snapshot = current;
      renderOverview(snapshot);
    } catch (error) {
      snapshot &&= { ...snapshot, isStale: true };
      renderUnreachable(snapshot, error);
    }
    void updateRounds();
    void updateHistory();
    updateVerdicts(snapshot);
  }
  setTimeout(() => void pollOperator(), POLL_INTERVAL_MILLISECONDS);
}

addEventListener("hashchange", () => {
  renderedSelection = undefined;
  void updateRounds();
});
addEventListener("click", ({ target }) => {
  // A link to the round that is already selected causes no hashchange.
  if (target instanceof HTMLAnchorElement && target.href === location.href && linkedRound !== undefined) scrollToRound();
});
setInterval(() => {
  if (snapshot) renderOpenRound(snapshot);
}, COUNTDOWN_INTERVAL_MILLISECONDS);
new IntersectionObserver((entries) => {
  isHistoryVisible = entries[entries.length - 1].isIntersecting;
  void updateHistory();
}).observe(getElement("history"));
getElement("history-shortcut").addEventListener("click", () => getElement("history").focus());
attachReceiptForm();
attachJumpForms(() => snapshot);
void pollOperator();
