// @ts-check
// Keeps a page current without a reload, which would clear its form and its focus.

const MIN_INTERVAL_MS = 2000;
const REQUEST_TIMEOUT_MS = 15000;
/** Requests are this many times as far apart as one takes, up to MAX_INTERVAL_MS. */
const IDLE_FACTOR = 5;
const MAX_INTERVAL_MS = 10000;

/**
 * Replaces each region that differs in `source`, except a form that the user has focused or edited.
 * @param {Document} source
 * @returns {void}
 */
function replaceRegions(source) {
  for (const region of document.querySelectorAll("[data-region]")) {
    const replacement = source.getElementById(region.id);
    const isInUse = region.querySelector("form:focus-within, form[data-edited]") !== null;
    if (replacement !== null && !isInUse && !region.isEqualNode(replacement)) {
      region.replaceWith(replacement);
    }
  }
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
