// The account tree. Only open groups are read, a page of each, so its cost does not grow with the ledger.

import { byId, el, link, redraw } from './dom.js';
import { grouped, isZero } from './format.js';
import { freshIfPossible, freshness } from './freshness.js';
import { Pager } from './pager.js';
import { Panel } from './panel.js';

/** In accounts plus holdings, as the API counts. */
const PAGE_SIZE = 200;
const ASSETS_SHOWN = 4;
const PAUSE_MILLIS = 5_000;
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
    this.refresh = new Panel(byId('accounts'), session, () => this.#load(), (tree) => this.#draw(tree), PAUSE_MILLIS).refresh;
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

  #load() {
    return freshIfPossible((consistency) => this.#read(this.#top, consistency));
  }

  /** A group's page, in which each open group has its own page as `below`. */
  async #read(account, consistency) {
    const query = { account, asset: this.#asset, cursor: this.#open.get(account).cursor, limit: PAGE_SIZE, consistency };
    const page = await this.#session.ledger.get('balances', query);
    const opened = page.accounts.filter((child) => this.#open.has(child.account));
    await Promise.all(opened.map(async (child) => {
      child.below = await this.#read(child.account, consistency);
    }));
    return page;
  }

  #draw(page) {
    redraw(byId('freshness'), freshness(page));
    const top = { account: this.#top, leaf: page.accounts.length === 0, holdings: page.totals, below: page };
    redraw(byId('accounts').querySelector('tbody'), this.#rows(top, 0));
  }

  #rows(node, depth) {
    const { account, holdings, below } = node;
    const shown = this.#unabridged.has(account) ? holdings : holdings.slice(0, ASSETS_SHOWN);
    const lines = shown.length ? shown.map(figures) : [el('td', { class: 'nothing', colspan: 6 }, 'Holds nothing')];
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
    const toggle = () => {
      if (!this.#open.delete(account)) this.#open.set(account, new Pager());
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
      if (!this.#unabridged.delete(account)) this.#unabridged.add(account);
      this.refresh();
    };
    return el('td', { colspan: 6 }, link(`assets ${account}`, toggle, hidden ? `${grouped(hidden)} more` : 'Fewer'));
  }
}

const figures = (holding) => [
  el('td', { class: 'asset' }, holding.asset),
  FIGURES.map((name) => isZero(holding[name])
    ? el('td', { class: 'number nothing' }, '–')
    : el('td', { class: `number ${name}` }, grouped(holding[name]))),
];
