// Navigation between the pages, and polling.

import { refreshCluster } from "./cluster.js";
import { reportErrors } from "./page.js";
import { runQuery, showTenants, suggestTenants } from "./tenants.js";

const POLL_INTERVAL_MILLISECONDS = 1000;
const pageLoaders = new Map([
  ["cluster", async () => {}],
  ["tenants", () => showTenants({ continuesListing: false })],
  ["query", suggestTenants],
]);

function getPageName() {
  return pageLoaders.has(location.hash.slice(1)) ? location.hash.slice(1) : "cluster";
}

function showPage() {
  const name = getPageName();
  for (const page of document.querySelectorAll("main")) page.hidden = page.id !== name;
  for (const link of document.querySelectorAll("nav a")) link.ariaCurrent = link.hash === `#${name}`;
  reportErrors(pageLoaders.get(name));
}

async function pollCluster() {
  if (getPageName() === "cluster" && !document.hidden) await reportErrors(refreshCluster);
  setTimeout(pollCluster, POLL_INTERVAL_MILLISECONDS);
}

window.addEventListener("hashchange", showPage);
document.getElementById("next-tenants").addEventListener("click", () => {
  reportErrors(() => showTenants({ continuesListing: true }));
});
document.getElementById("query-form").addEventListener("submit", (event) => {
  event.preventDefault();
  reportErrors(runQuery);
});
showPage();
pollCluster();
