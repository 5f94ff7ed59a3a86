// Replaces the page's contents every two seconds, and keeps open plans, scroll offsets and selected text.
const REFRESH_INTERVAL_MS = 2000;
const SCROLLABLE = ".scroll, pre";

function replaceContents(html) {
  const previous = document.querySelector("main");
  const next = new DOMParser().parseFromString(html, "text/html").querySelector("main");
  const offsets = [...previous.querySelectorAll(SCROLLABLE)].map((item) => [item.scrollLeft, item.scrollTop]);
  for (const details of next.querySelectorAll("details")) {
    details.open = document.getElementById(details.id)?.open ?? details.open;
  }
  previous.replaceWith(next);
  next.querySelectorAll(SCROLLABLE).forEach((item, index) => item.scrollTo(...(offsets[index] ?? [0, 0])));
}

async function refreshPage() {
  const banner = document.getElementById("offline");
  try {
    const response = await fetch(location.href, { signal: AbortSignal.timeout(5000) });
    const html = await response.text();
    banner.hidden = response.ok;
    if (response.ok && getSelection().isCollapsed) replaceContents(html);
  } catch {
    banner.hidden = false;
  }
  setTimeout(refreshPage, REFRESH_INTERVAL_MS);
}

setTimeout(refreshPage, REFRESH_INTERVAL_MS);
