// Updates the page in place every two seconds, which keeps the focus, scroll offsets, open plans and selection.
const REFRESH_INTERVAL_MS = 2000;

function updateNode(node, next) {
  if (node.nodeType === Node.TEXT_NODE) {
    if (node.data !== next.data) node.data = next.data;
    return;
  }
  for (const name of new Set([...node.getAttributeNames(), ...next.getAttributeNames()])) {
    const value = next.getAttribute(name);
    if (name === "open" || value === node.getAttribute(name)) continue;
    if (value === null) node.removeAttribute(name);
    else node.setAttribute(name, value);
  }
  const nextChildren = [...next.childNodes];
  const nextIds = new Set(nextChildren.map((child) => child.id));
  for (const child of [...node.children]) {
    if (child.id && !nextIds.has(child.id)) child.remove();
  }
  nextChildren.forEach((nextChild, index) => {
    const child = node.childNodes[index];
    if (child?.nodeName === nextChild.nodeName && child.id === nextChild.id) updateNode(child, nextChild);
    else node.insertBefore(nextChild, child ?? null);
  });
  while (node.childNodes.length > nextChildren.length) node.lastChild.remove();
}

function markStatesUnknown() {
  for (const element of document.querySelectorAll(".state")) {
    element.className = "state";
    element.textContent = element.id === "summary" ? "The pipeline's state is unknown" : "unknown";
  }
}

async function refreshPage() {
  const banner = document.getElementById("offline");
  try {
    const response = await fetch(location.href, { signal: AbortSignal.timeout(5000) });
    if (!response.ok) throw new Error(`HTTP ${response.status}`);
    const next = new DOMParser().parseFromString(await response.text(), "text/html");
    updateNode(document.querySelector("main"), next.querySelector("main"));
    banner.hidden = true;
  } catch {
    banner.hidden = false;
    markStatesUnknown();
  }
  setTimeout(refreshPage, REFRESH_INTERVAL_MS);
}

setTimeout(refreshPage, REFRESH_INTERVAL_MS);
