// One account or group: its statement, and the trades behind its locks.

import { download, el, emptyRow, link, onSubmit, redraw } from './dom.js';
import { clockTime, day, leg } from './format.js';
import { freshIfPossible, freshness } from './freshness.js';
import { instructionLink } from './instructions.js';
import { Pager } from './pager.js';
import { PartialsForm } from './partials-form.js';
import { PauseForm } from './pause-form.js';

const PAGE_SIZE = 10;

export class AccountView {
  #session;
  #account;
  #pager = new Pager();
  #freshness = el('span', {});
  #locks = el('tbody', {});

  /** The whole ledger, if `account` is empty. */
  constructor(session, account) {
    this.#session = session;
    this.#account = account;
    this.parts = [
      el('div', { class: 'title' },
        el('h2', {}, account || 'Whole ledger'),
        !account.startsWith('@') && link('list', () => session.listInstructionsOf(account), 'List its open instructions')),
      el('h3', {}, 'Statement'),
      statementForm(session, account),
      el('h3', {}, 'Locks ', this.#freshness),
      el('table', {},
        el('thead', {}, el('tr', {}, el('th', {}, 'Trade'), el('th', { class: 'number' }, 'Locked'), el('th', { class: 'number' }, 'Due (UTC)'))),
        this.#locks),
      ...(session.me.role === 'operator' && !account.startsWith('@') ? [
        el('h3', {}, 'Pause'), new PauseForm(session, account).element,
        el('h3', {}, 'Partial settlement'), new PartialsForm(session, account).element,
      ] : []),
    ];
  }

  load = freshIfPossible((consistency) =>
    this.#session.ledger.get('locks', { account: this.#account, cursor: this.#pager.cursor, limit: PAGE_SIZE, consistency }));

  draw(page) {
    const { locks, next } = page;
    redraw(this.#freshness, freshness(page));
    const pages = this.#pager.controls('locks', next, this.#session.changed);
    redraw(this.#locks,
      locks.length ? locks.map((lock) => this.#row(lock)) : emptyRow(3, this.#pager.cursor ? 'No more.' : 'Nothing is locked.'),
      pages && el('tr', {}, el('td', { colspan: 3 }, pages)));
  }

  /** A lock that only passes through this ledger has a hash and no reference. */
  #row(lock) {
    return el('tr', {},
      el('td', { class: 'clipped', title: lock.account }, lock.reference ? instructionLink(this.#session, lock) : (lock.hash ?? 'Another desk’s')),
      el('td', { class: 'number' }, leg(lock)),
      el('td', { class: 'number' }, clockTime(lock.due_at)));
  }
}

function statementForm({ ledger, me }, account) {
  const date = (name, label) => el('label', {}, label, el('input', { name, type: 'date', value: day(Date.now()) }));
  const form = el('form', { class: 'statement' },
    date('from', 'From'),
    date('to', 'To'),
    el('button', { value: 'csv' }, 'CSV'),
    el('button', { value: 'json' }, 'JSON'),
    el('p', { class: 'problem wide', role: 'alert', hidden: true }));
  onSubmit(form, async (period, format) =>
    download(`statement-${account || me.ledger}.${format}`, await ledger.file('statement', { account, ...period, format })));
  return form;
}
