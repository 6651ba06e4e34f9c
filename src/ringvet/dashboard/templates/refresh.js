const REFRESH_INTERVAL_MS = 2000;
const FETCH_TIMEOUT_MS = 10000;

async function refreshPage() {
  const warning = document.getElementById("stale");
  try {
    const url = location.origin + location.pathname + location.search;
    const response = await fetch(url, { signal: AbortSignal.timeout(FETCH_TIMEOUT_MS) });
    if (!response.ok) throw new Error(response.statusText);
    // Only the main element is parsed, since the new page's style element has another nonce.
    const html = await response.text();
    const template = document.createElement("template");
    template.innerHTML = html.slice(html.indexOf("<main>"), html.indexOf("</main>"));
    for (const details of document.querySelectorAll("details[open]")) {
      template.content.getElementById(details.id)?.setAttribute("open", "");
    }
    warning.textContent = "This view is frozen while text is selected. Click anywhere to update it.";
    warning.hidden = getSelection().isCollapsed;
    if (warning.hidden) document.querySelector("main").replaceWith(template.content);
  } catch {
    warning.textContent = "The dashboard is not answering. This view is out of date.";
    warning.hidden = false;
  }
  setTimeout(refreshPage, REFRESH_INTERVAL_MS);
}

setTimeout(refreshPage, REFRESH_INTERVAL_MS);
