const REFRESH_INTERVAL_MS = 2000;
const FETCH_TIMEOUT_MS = 10000;

async function fetchMainElement() {
  const url = location.origin + location.pathname + location.search;
  const response = await fetch(url, { signal: AbortSignal.timeout(FETCH_TIMEOUT_MS) });
  // The page of an unknown bank has status 404.
  if (!response.ok && response.status !== 404) throw new Error(response.statusText);
  // Only the main element is parsed, since the new page's style element has another nonce.
  const html = await response.text();
  const template = document.createElement("template");
  template.innerHTML = html.slice(html.indexOf("<main>"), html.indexOf("</main>"));
  return template.content.querySelector("main");
}

/** Return parent's children by id, or else by node name and index among those of that name. */
function indexChildren(parent) {
  const counts = {};
  const getKey = (node) =>
    node.id ? `#${node.id}` : `${node.nodeName} ${(counts[node.nodeName] = (counts[node.nodeName] ?? 0) + 1)}`;
  return new Map([...parent.childNodes].map((node) => [getKey(node), node]));
}

/** Make node equal to source in place. A node that stays keeps its focus and scroll position. */
function updateNode(node, source) {
  if (node.isEqualNode(source) || node.nodeName === "OUTPUT") return;
  if (node.nodeType !== Node.ELEMENT_NODE) {
    node.nodeValue = source.nodeValue;
    return;
  }
  for (const name of node.getAttributeNames()) {
    if (!source.hasAttribute(name) && name !== "open" && name !== "hidden") node.removeAttribute(name);
  }
  for (const { name, value } of source.attributes) {
    if (node.getAttribute(name) !== value) node.setAttribute(name, value);
  }
  const children = indexChildren(node);
  const sources = indexChildren(source);
  for (const [key, child] of children) {
    if (!sources.has(key)) child.remove();
  }
  let next = node.firstChild;
  for (const [key, sourceChild] of sources) {
    const child = children.get(key);
    if (child) updateNode(child, sourceChild);
    // Moving an element blurs it, so the nodes that are out of order move around the focused one.
    while (child?.contains(document.activeElement) && next !== child) next = next.nextSibling;
    if (child && child === next) next = next.nextSibling;
    else node.insertBefore(child ?? sourceChild, next);
  }
}

function isVisible(element) {
  const { top, bottom } = element.getBoundingClientRect();
  return bottom > 0 && top < innerHeight;
}

/** Return the elements that the viewer is reading. The first must not move on the screen. */
function listAnchors() {
  const focused = document.activeElement.closest("[data-attempt-id]");
  const visible = [...document.querySelectorAll("section, [data-attempt-id], tr[id]")].filter(isVisible);
  const [section] = visible;
  const isInList = section?.getBoundingClientRect().top < 0;
  const rows = visible.filter((element) => element !== section && section.contains(element));
  const anchors = scrollY ? [...(isInList ? rows : []), section] : [];
  return (focused && isVisible(focused) ? [focused, ...anchors] : [...anchors, focused]).filter(Boolean);
}

async function updateMainElement() {
  let source = await fetchMainElement();
  const isDropped = (row) => row.closest("[data-paged]") && !source.querySelector(`[id="${row.id}"]`);
  if (!new URLSearchParams(location.search).has("before") && listAnchors().some(isDropped)) {
    // New rows would push those rows to the next page, so this page keeps its range from now on.
    const url = new URL(location);
    const newestRow = document.querySelector("[data-paged] > [data-attempt-id]");
    url.searchParams.set("before", Number(newestRow.dataset.attemptId) + 1);
    history.replaceState(null, "", url);
    source = await fetchMainElement();
  }
  if (!getSelection().isCollapsed) return false;
  const tops = listAnchors().filter(isVisible).map((item) => [item, item.getBoundingClientRect().top]);
  updateNode(document.querySelector("main"), source);
  filterBanks();
  const [anchor, top] = tops.find(([item]) => item.checkVisibility()) ?? [];
  if (anchor) scrollBy(0, anchor.getBoundingClientRect().top - top);
  return true;
}

async function refreshPage() {
  const warning = document.getElementById("stale");
  try {
    warning.hidden = await updateMainElement();
    warning.textContent = "This view is frozen while text is selected. Click anywhere to update it.";
  } catch {
    warning.textContent = "The dashboard is not answering. This view is out of date.";
    warning.hidden = false;
  }
  setTimeout(refreshPage, REFRESH_INTERVAL_MS);
}

setTimeout(refreshPage, REFRESH_INTERVAL_MS);
