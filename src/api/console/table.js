import { count, html, redraw } from "./dom.js";

const collator = new Intl.Collator("en", { numeric: true });
const compare = (a, b) => (typeof a === "string" ? collator.compare(a, b) : Number(a - b));

/** A number matches only as a whole, so that "area-1" does not find area-12, nor "12" a key with those digits. */
function pattern(word) {
  const literal = word.replace(/\W/g, "\\$&");
  const apartFrom = (digit) =>
    new RegExp((/^\d/.test(word) ? `(?<!${digit})` : "") + literal + (/\d$/.test(word) ? `(?!${digit})` : ""), "i");
  const [inKeys, inNames] = ["[\\da-f]", "\\d"].map(apartFrom);
  return { test: (text) => inNames.test(text) && (inKeys.test(text) || inNames.test(text.replace(/\b[\da-f]{16}\b/g, " "))) };
}

/**
 * A table that sorts, searches and pages. Only one page is ever in the document, however long the list.
 *
 * A column has a `title`, a `value(row)` to sort by, optionally a `cell(row)` to show, and `number: true` if it is
 * set flush right and sorts highest first. `text(row)` is what a search looks through; without it there is no search.
 * `views` are named functions that each choose some of the rows; the first is shown at first.
 */
export class Table {
  #all = [];
  #rows = [];
  #found = [];
  #page = 0;

  constructor(section, { title, columns, sortBy, pageSize, text, none, views = { All: (rows) => rows } }) {
    Object.assign(this, { columns, pageSize, text, none, views, view: Object.keys(views)[0] });
    this.order = { column: columns[sortBy], sign: columns[sortBy].number ? -1 : 1 };
    this.range = html("span", { class: "quiet" });
    this.earlier = html("button", { "aria-label": `${title}: previous page`, onclick: () => this.#turn(-1) }, "‹");
    this.later = html("button", { "aria-label": `${title}: next page`, onclick: () => this.#turn(1) }, "›");
    this.search = html("input", { type: "search", placeholder: "Search", "aria-label": `Search: ${title}` });
    this.search.addEventListener("input", () => this.find(this.search.value));
    this.viewButtons = Object.keys(views).map((name) => html("button", { onclick: () => this.#choose(name) }, name));
    this.viewGroup = html("span", { class: "views", role: "group", "aria-label": "View" }, ...this.viewButtons);
    this.headings = columns.map((column) =>
      html("th", { scope: "col", class: column.number ? "number" : "" },
        html("button", { onclick: () => this.#sortBy(column) }, column.title)));
    this.body = html("tbody");
    section.replaceChildren(
      html("div", { class: "panel-head" }, html("h2", {}, title), this.viewGroup, this.search, this.range,
        this.earlier, this.later),
      html("div", { class: "scroll" },
        html("table", { "aria-label": title }, html("thead", {}, html("tr", {}, ...this.headings)), this.body)));
  }

  /** `none` replaces the usual words for an empty list. */
  show(rows, none = this.none) {
    const { column, sign } = this.order;
    this.emptyText = none;
    this.#all = rows;
    this.search.hidden = !this.text || (!rows.length && !this.search.value);
    this.viewGroup.hidden = this.viewButtons.length < 2;
    this.viewButtons.forEach((button) => (button.ariaPressed = button.textContent === this.view));
    this.#rows = this.views[this.view](rows)
      .map((row) => [column.value(row), row])
      .sort((a, b) => sign * compare(a[0], b[0]))
      .map(([, row]) => row);
    this.#filter();
  }

  /** Takes the reader, and the keyboard, to the whole of one view. */
  visit(view = this.view) {
    this.search.value = "";
    this.#choose(view);
    this.body.closest("section").scrollIntoView({ block: "center" });
    (this.body.querySelector("button") ?? this.headings[0].firstChild).focus({ preventScroll: true });
  }

  find(text) {
    this.search.value = text;
    this.#page = 0;
    this.#filter();
  }

  /** The rows of the view that fit the search. */
  get found() {
    return this.#found;
  }

  /** Those of them that are in sight. */
  get page() {
    return this.#found.slice(this.#page * this.pageSize, (this.#page + 1) * this.pageSize);
  }

  #choose(view) {
    this.view = view;
    this.#page = 0;
    this.show(this.#all, this.emptyText);
  }

  #sortBy(column) {
    const firstSign = column.number ? -1 : 1;
    this.order = { column, sign: column === this.order.column ? -this.order.sign : firstSign };
    this.#page = 0;
    this.show(this.#all, this.emptyText);
  }

  #filter() {
    const wanted = this.search.value.match(/\S+/g)?.map(pattern);
    const fits = (text) => wanted.every((word) => word.test(text));
    this.#found = wanted ? this.#rows.filter((row) => fits(this.text(row))) : this.#rows;
    this.#turn(0);
  }

  #turn(pages) {
    const lastPage = Math.max(0, Math.ceil(this.#found.length / this.pageSize) - 1);
    this.#page = Math.min(Math.max(this.#page + pages, 0), lastPage);
    const first = this.#page * this.pageSize;
    const rows = this.page;
    this.range.textContent =
      rows.length ? `${count(first + 1)}–${count(first + rows.length)} of ${count(this.#found.length)}` : "";
    this.earlier.hidden = this.later.hidden = lastPage === 0;
    this.earlier.ariaDisabled = this.#page === 0;
    this.later.ariaDisabled = this.#page === lastPage;
    this.columns.forEach((column, index) => {
      const direction = this.order.sign > 0 ? "ascending" : "descending";
      this.headings[index].ariaSort = column === this.order.column ? direction : null;
    });
    const empty =
      this.#rows.length ? "Nothing fits the search." : this.#all.length ? "None in this view." : this.emptyText;
    redraw(this.body, rows.length ? rows.map((row) => this.#row(row))
      : [html("tr", {}, html("td", { colspan: this.columns.length, class: "quiet" }, empty))]);
  }

  #row(row) {
    const cell = (column) => [(column.cell ?? column.value)(row)].flat();
    return html("tr", {}, ...this.columns.map((column) =>
      html("td", { class: column.number ? "number" : "" }, ...cell(column))));
  }
}
