function filterBanks() {
  const input = document.getElementById("bank-search");
  if (!input) return [];
  const query = input.value.trim().toLowerCase();
  const rows = [...document.querySelectorAll("#bank-table tbody tr")];
  for (const row of rows) {
    const { name, keywords } = row.dataset;
    row.hidden = !name.toLowerCase().includes(query) && !` ${keywords}`.includes(` ${query}`);
  }
  const matches = rows.filter((row) => !row.hidden);
  const output = document.getElementById("bank-count");
  const text = `${matches.length} of ${rows.length}`;
  // A screen reader announces every write to an output element.
  if (output.value !== text) output.value = text;
  return matches;
}

addEventListener("input", filterBanks);
addEventListener("pageshow", filterBanks);
addEventListener("keydown", (event) => {
  if (event.key === "Enter" && event.target.id === "bank-search") {
    filterBanks()[0]?.querySelector("a").click();
  }
});
