// @ts-check
// Keeps a page current without a reload, which would clear its form, its selection and its focus.

const MIN_INTERVAL_MS = 2000;
const REQUEST_TIMEOUT_MS = 15000;
/** Requests are this many times as far apart as one takes, up to MAX_INTERVAL_MS. */
const IDLE_FACTOR = 5;
const MAX_INTERVAL_MS = 10000;

/**
 * Replaces `region`, and moves the focus to the same link in `replacement`.
 * @param {Element} region
 * @param {Element} replacement
 * @returns {void}
 */
function replaceRegion(region, replacement) {
  const focused = document.activeElement;
  /** @type {(parent: Element) => HTMLAnchorElement[]} */
  const listEqualLinks = (parent) =>
    [...parent.querySelectorAll("a")].filter((link) => link.getAttribute("href") === focused?.getAttribute("href"));
  const index = listEqualLinks(region).findIndex((link) => link === focused);
  region.replaceWith(replacement);
  listEqualLinks(replacement)[index]?.focus({ preventScroll: true });
}

/**
 * Replaces each region that differs in `source`, except one with selected text, or with a form that the user
 * has focused or edited.
 * @param {Document} source
 * @returns {void}
 */
function replaceRegions(source) {
  const selection = getSelection();
  let isPaused = false;
  for (const region of document.querySelectorAll("[data-region]")) {
    const replacement = source.getElementById(region.id);
    const isInUse = region.querySelector("form:focus-within, form[data-edited]") !== null;
    if (replacement === null || isInUse || region.isEqualNode(replacement)) continue;
    if (selection?.isCollapsed === false && selection.containsNode(region, true)) {
      isPaused = true;
    } else {
      replaceRegion(region, replacement);
    }
  }
  /** @type {HTMLElement} */ (document.getElementById("paused")).hidden = !isPaused;
  document.title = source.title;
}

/** @returns {Promise<void>} */
async function refreshPage() {
  const startedAt = performance.now();
  const warning = /** @type {HTMLElement} */ (document.getElementById("disconnected"));
  if (!document.hidden) {
    try {
      const response = await fetch(location.href, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
      const source = new DOMParser().parseFromString(await response.text(), "text/html");
      // A proxy's error page has no regions.
      warning.hidden = source.getElementById("content") !== null;
      if (warning.hidden) {
        const isRefreshed = source.querySelector("script") !== null;
        replaceRegions(source);
        if (!isRefreshed) return;
      }
    } catch {
      warning.hidden = false;
    }
  }
  const intervalMs = IDLE_FACTOR * (performance.now() - startedAt);
  setTimeout(refreshPage, Math.min(Math.max(intervalMs, MIN_INTERVAL_MS), MAX_INTERVAL_MS));
}

document.addEventListener("input", (event) => {
  /** @type {Element} */ (event.target).closest("form")?.setAttribute("data-edited", "");
});
setTimeout(refreshPage, MIN_INTERVAL_MS);
