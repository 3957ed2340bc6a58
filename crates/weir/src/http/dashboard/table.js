// A table that can be sorted and searched. Rows keep their places while the pointer is over them.

import { html } from "./draw.js";

// A column is { title, value(row), show(value, row)?, numeric? }, and sorts by its value.
export class Table {
  #rows = [];
  #places = new Map();

  constructor(element, { columns, identify, sortBy = 0, search, searchIn, decorate }) {
    Object.assign(this, { columns, identify, sortBy, search, searchIn, decorate });
    this.descending = Boolean(columns[sortBy].numeric);
    this.headings = columns.map((column, at) => {
      const button = html("button", {}, column.title);
      button.onclick = () => this.#sort(at);
      return html("th", { class: column.numeric ? "number" : "" }, button);
    });
    this.body = html("tbody", {});
    element.append(html("thead", {}, html("tr", {}, this.headings)), this.body);
    search?.addEventListener("input", () => this.#draw(false));
  }

  show(rows) {
    this.#rows = rows;
    this.#draw(this.body.matches(":hover"));
  }

  #sort(at) {
    this.descending = at === this.sortBy ? !this.descending : Boolean(this.columns[at].numeric);
    this.sortBy = at;
    this.#draw(false);
  }

  #compare(a, b) {
    const [x, y] = [a, b].map(this.columns[this.sortBy].value);
    if (x == null || y == null) return (x == null) - (y == null);
    const order = typeof x === "string" ? x.localeCompare(y, "en", { numeric: true }) : x - y;
    return this.descending ? -order : order;
  }

  #draw(keepPlaces) {
    const words = (this.search?.value ?? "").toLowerCase().split(" ").filter(Boolean);
    const rows = this.#rows.filter((row) => words.every((word) => this.searchIn(row).toLowerCase().includes(word)));
    const place = (row) => this.#places.get(this.identify(row)) ?? rows.length;
    rows.sort((a, b) => (keepPlaces ? place(a) - place(b) : this.#compare(a, b)));
    this.#places = new Map(rows.map((row, at) => [this.identify(row), at]));

    const direction = this.descending ? "descending" : "ascending";
    this.headings.forEach((th, at) => th.setAttribute("aria-sort", at === this.sortBy ? direction : "none"));
    // A row that has not changed is left alone, and so keeps its focus and its selected text.
    rows.forEach((row, at) => {
      const [old, fresh] = [this.body.children[at], this.#line(row)];
      if (!old) this.body.append(fresh);
      else if (old.className !== fresh.className) old.replaceWith(fresh);
      else [...fresh.cells].forEach((cell, n) => cell.isEqualNode(old.cells[n]) || old.cells[n].replaceWith(cell));
    });
    while (this.body.children.length > rows.length) this.body.lastChild.remove();
  }

  #line(row) {
    const cells = this.columns.map(({ value, show = String, numeric }) =>
      html("td", { class: numeric ? "number" : "" }, show(value(row), row)),
    );
    return html("tr", { class: this.decorate?.(row) ?? "" }, cells);
  }
}
