// The open instructions, in the ledger's order: exceptions first.

import { byId, el, emptyRow, link, quoted, redraw } from './dom.js';
import { drawFigure } from './figure.js';
import { badge, capitalised, clockTime, duration, grouped, inWords, leg, ownPurpose, shownStatus, summary } from './format.js';
import { doubt, freshIfPossible } from './freshness.js';
import { Pager } from './pager.js';
import { Panel } from './panel.js';

const PAGE_SIZE = 50;
const LATE = 'late among dividends and coupons';
/** `carried` is no status. It counts the scheduled ones that have missed a cut-off. */
const EXCEPTIONS = ['overdue', 'short', 'held', 'carried', LATE];
const ON_COURSE = ['pending', 'locked', 'scheduled'];
const CAUSES = {
  own_securities: 'Our securities',
  pool: 'The rest of its pool',
  own_cash: 'Our cash',
  hold: 'Release',
  approval: 'A second person',
  settlement_date: 'Its date',
  other_side: 'The other side',
  rebuild: 'A rebuild',
  network: 'The network',
};

function awaited({ cause, leg_to_come: legToCome, paused_until: pausedUntil, shortfall, rejected }, day) {
  if (cause === 'settlement_date' && day && Date.parse(day.opens_at) > Date.now()) return `Its day, which opens in ${duration(Date.parse(day.opens_at) - Date.now())}`;
  if (rejected) return 'Their cancel; it was rejected';
  if (shortfall) return `${CAUSES[cause]}, in ${shortfall.account}`;
  if (pausedUntil) return `Its pause, until ${clockTime(pausedUntil)}`;
  return legToCome ? `Its ${legToCome} leg; it has settled` : CAUSES[cause];
}

const fail = (day) => day?.failed_on && el('div', { class: 'hint' }, `Failed on ${day.failed_on}${day.own_fail ? ', by us' : ''}`);

const inParts = (parts) => parts && el('div', { class: 'hint' }, `${grouped(parts.settled_quantity)} settled, ${grouped(parts.remaining_quantity)} remaining`);

const disputed = ({ differences }) => `Agreement on ${differences.map(({ field }) => inWords(field)).join(', ')}`;

export class Instructions {
  #session;
  #pager = new Pager();
  #status;
  #account;

  constructor(session) {
    this.#session = session;
    this.refresh = new Panel(byId('instructions'), session, freshIfPossible((consistency) => this.#read(consistency)), (page) => this.#draw(page)).refresh;
  }

  narrowTo(account, status) {
    this.#account = account;
    this.#status = status;
    this.#pager.reset();
    this.refresh();
  }

  #read(consistency) {
    const filter = this.#status === 'unmatched' ? 'matching' : 'status';
    const query = { [filter]: this.#status, account: this.#account, cursor: this.#pager.cursor, limit: PAGE_SIZE, consistency };
    return this.#session.ledger.get('instructions', query);
  }

  #draw({ instructions, counts, carried = 0, next, consistency }) {
    const figures = { ...counts, carried, scheduled: counts.scheduled - carried, [LATE]: this.#account ? 0 : this.#session.latePayments };
    redraw(byId('instructions-doubt'), doubt({ consistency }));
    this.#drawCount('exceptions', 'Exceptions', EXCEPTIONS, figures, consistency);
    this.#drawCount('open', 'On course', ON_COURSE, figures, consistency);
    const statuses = [...EXCEPTIONS, ...ON_COURSE].filter((status) => counts[status] > 0 || status === this.#status);
    redraw(byId('filters'),
      this.#account && link('any account', () => this.narrowTo(undefined, this.#status), `Only ${this.#account} ×`),
      this.#filter(undefined, 'All'),
      statuses.map((status) => this.#filter(status, `${capitalised(status)} ${grouped(counts[status] ?? 0)}`)),
      this.#filter('unmatched', 'Unmatched'));
    const pages = this.#pager.controls('instructions', next, this.refresh);
    redraw(byId('instructions').querySelector('tbody'),
      instructions.length ? instructions.map((state) => this.#row(state)) : emptyRow(8, this.#whyEmpty()),
      pages && el('tr', {}, el('td', { colspan: 8 }, pages)));
  }

  #whyEmpty() {
    if (this.#pager.cursor) return 'No more.';
    if (this.#status) return `Nothing is ${this.#status}${this.#account ? ` in ${this.#account}` : ''}.`;
    if (this.#account) return `Nothing is open in ${this.#account}.`;
    return this.#session.hasChildren ? 'None of this ledger’s own. Its clients’ trades show as locks on their accounts.' : 'Nothing is open.';
  }

  #drawCount(id, label, statuses, counts, consistency) {
    const present = statuses.filter((status) => counts[status] > 0);
    drawFigure(id, {
      label: this.#account ? `${label} in ${this.#account}` : label,
      value: grouped(present.reduce((sum, status) => sum + counts[status], 0)),
      note: present.map((status) => `${grouped(counts[status])} ${status}`).join(' · ') || (this.#session.hasChildren ? 'None of this ledger’s own' : 'None'),
      mark: doubt({ consistency }),
      alarming: statuses === EXCEPTIONS && present.length > 0,
    });
  }

  #filter(status, label) {
    const click = () => this.narrowTo(this.#account, status);
    return el('button', { 'data-key': status ?? 'all', 'aria-pressed': String(status === this.#status), click }, label);
  }

  #row(state) {
    const { action, securities, cash, account } = summary(state);
    return el('tr', {},
      el('td', {}, badge(shownStatus(state)), state.matching && [' ', badge(state.matching)], request(state), fail(state.business_day), inParts(state.parts)),
      el('td', { class: 'clipped' }, instructionLink(this.#session, state)),
      el('td', {}, action, ownPurpose(state) && el('div', { class: 'hint' }, ownPurpose(state))),
      el('td', { class: 'number' }, leg(securities)),
      el('td', { class: 'number' }, leg(cash)),
      el('td', { class: 'clipped', title: account }, account),
      el('td', { title: state.waiting.text }, state.near_miss ? disputed(state.near_miss) : awaited(state.waiting, state.business_day)),
      el('td', { class: 'number' }, duration(state.waiting.millis_left)));
  }
}

/** What has been asked for, and has not happened yet. */
function request({ status, held, cancel_requested: cancelling, counterparty_cancel_requested: asked, waiting }) {
  const text = cancelling ? 'Cancel requested' : asked ? 'They ask to cancel' : held && status !== 'held' && 'Hold requested';
  return text && !waiting.leg_to_come && el('div', { class: 'hint' }, text);
}

export function instructionLink(session, { client, reference }) {
  const button = link(`${client} ${reference}`, () => session.showInstruction(client, reference), quoted(reference));
  button.dataset.client = client;
  button.title = reference;
  return button;
}

export const sendersOnScreen = (reference) =>
  [...document.querySelectorAll('[data-client]')].filter(({ title }) => title === reference).map(({ dataset }) => dataset.client);
