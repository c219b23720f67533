// The account tree. Only open groups are read, a page of each, so its cost does not grow with the ledger.
// They are read in one call, so every level is of the same moment and adds up.

import { byId, el, link, redraw } from './dom.js';
import { grouped, isZero } from './format.js';
import { freshIfPossible, freshness } from './freshness.js';
import { Pager } from './pager.js';
import { Panel } from './panel.js';

/** In accounts plus holdings, as the API counts. */
const PAGE_SIZE = 200;
const ASSETS_SHOWN = 4;
/** The API gives 10,000 lines at most, and reads a first line of 4 KiB. */
const MOST_PAGES = 10_000 / PAGE_SIZE;
const LONGEST_QUERY = 3_800;
const FIGURES = ['balance', 'locked', 'available', 'expected', 'promised'];
const WHOLE_LEDGER = '';

export class Accounts {
  #session;
  #top;
  #asset;
  #open = new Map();
  #unabridged = new Set();

  constructor(session) {
    this.#session = session;
    this.#narrow('', '');
    this.refresh = new Panel(byId('accounts'), session, freshIfPossible((consistency) => this.#read(consistency)), (pages) => this.#draw(pages)).refresh;
    byId('narrow').addEventListener('submit', (event) => {
      event.preventDefault();
      const { account, asset } = event.target.elements;
      this.#narrow(account.value.trim(), asset.value.trim().toUpperCase());
      this.refresh();
    });
  }

  #narrow(account, asset) {
    this.#top = account || (this.#session.me.account ?? WHOLE_LEDGER);
    this.#asset = asset;
    // Buttons that look the same are not redrawn, so they must still turn the pager that is in use.
    const pager = this.#open.get(this.#top) ?? new Pager();
    pager.reset();
    this.#open = new Map([[this.#top, pager]]);
  }

  /** The page of the top, and of each open group, by account. */
  async #read(consistency) {
    while (this.#open.size > MOST_PAGES || String(new URLSearchParams(this.#query())).length > LONGEST_QUERY) {
      if (!this.#closeOldest()) break;
    }
    const groups = [...this.#open.keys()];
    const { pages } = await this.#session.ledger.get('balances/tree', { ...this.#query(), consistency });
    return new Map(groups.map((group, i) => [group, pages[i]]));
  }

  #query() {
    const [[account, { cursor }], ...groups] = this.#open;
    const open = groups.map(([group, pager]) => (pager.cursor ? `${group}:${pager.cursor}` : group)).join(',');
    return { account, cursor, open, asset: this.#asset, limit: PAGE_SIZE };
  }

  /** Spares the group that was opened last, and those above it. */
  #closeOldest() {
    const groups = [...this.#open.keys()].slice(1);
    const oldest = groups.find((group) => !contains(group, groups.at(-1)));
    if (oldest) this.#close(oldest);
    return Boolean(oldest);
  }

  #close(account) {
    for (const group of this.#open.keys()) {
      if (contains(account, group)) this.#open.delete(group);
    }
  }

  #draw(pages) {
    const page = pages.get(this.#top);
    for (const child of [...pages.values()].flatMap(({ accounts }) => accounts)) child.below = pages.get(child.account);
    redraw(byId('freshness'), freshness(page));
    const top = { account: this.#top, leaf: page.accounts.length === 0, holdings: page.totals, below: page };
    redraw(byId('accounts').querySelector('tbody'), this.#rows(top, 0));
  }

  #rows(node, depth) {
    const { account, holdings, below } = node;
    const shown = this.#unabridged.has(account) ? holdings : holdings.slice(0, ASSETS_SHOWN);
    const lines = shown.length ? shown.map(figures) : [el('td', { class: 'nothing', colspan: 6 }, this.#asset ? `Holds no ${this.#asset}` : 'Holds nothing')];
    if (holdings.length > ASSETS_SHOWN) lines.push(this.#moreAssets(account, holdings.length - shown.length));
    const pages = below && this.#open.get(account).controls(account, below.next, this.refresh);
    return [
      lines.map((cells, i) => el('tr', { class: `${node.leaf ? 'leaf' : 'group'}${i ? ' continued' : ''}` },
        i === 0 && el('th', { scope: 'row', rowspan: lines.length, class: `depth-${depth}` }, this.#name(node, depth)),
        cells)),
      below?.accounts.map((child) => this.#rows(child, depth + 1)),
      pages && el('tr', {}, el('td', { colspan: 7, class: `depth-${depth + 1}` }, pages)),
    ];
  }

  #name({ account, leaf, below }, depth) {
    const label = depth === 0 ? account || 'Whole ledger' : account.slice(account.lastIndexOf('/') + 1);
    // It does what it shows, so pressing it again before the answer comes does not undo it.
    const toggle = () => {
      if (below) this.#close(account);
      else if (!this.#open.has(account)) this.#open.set(account, new Pager());
      this.refresh();
    };
    return [
      depth > 0 && (leaf ? el('span', { class: 'twisty' }) : el('button', {
        class: 'twisty',
        'data-key': `under ${account}`,
        'aria-label': `Accounts under ${account}`,
        'aria-expanded': String(Boolean(below)),
        click: toggle,
      })),
      link(`account ${account}`, () => this.#session.showAccount(account), label),
    ];
  }

  #moreAssets(account, hidden) {
    const toggle = () => {
      if (hidden) this.#unabridged.add(account);
      else this.#unabridged.delete(account);
      this.refresh();
    };
    return el('td', { colspan: 6 }, link(`assets ${account}`, toggle, hidden ? `${grouped(hidden)} more` : 'Fewer'));
  }
}

const contains = (group, account) => `${account}/`.startsWith(`${group}/`);

const figures = (holding) => [
  el('td', { class: 'asset' }, holding.asset),
  FIGURES.map((name) => isZero(holding[name])
    ? el('td', { class: 'number nothing' }, '–')
    : el('td', { class: `number ${name}` }, grouped(holding[name]))),
];
