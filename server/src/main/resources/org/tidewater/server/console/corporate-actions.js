// Dividends and coupons, and what each account is owed. It is shown only while there are some, or to the depository's operator.

import { currencyCode, plain } from './amounts.js';
import { byId, el, emptyRow, link, onSubmit, redraw, say } from './dom.js';
import { badge, capitalised, clockTime, grouped, leg } from './format.js';
import { doubt, freshIfPossible } from './freshness.js';
import { Pager } from './pager.js';
import { Panel } from './panel.js';

const PAGE_SIZE = 20;
const PAUSE_MILLIS = 5_000;
const RATE_DECIMALS = 12;
const WAITS = {
  approval: 'The depository’s word to pay',
  proceeds: 'Its payment',
  cash: 'Cash from the paying ledger',
  suspense: 'A settlement in suspense',
  confirmation: 'An operator to confirm the positions',
  correction: 'An operator to correct the positions',
  child: 'A child that is cut off, or has yet to upgrade',
  memory: 'An operator to raise the limit memory_mib',
};

/** Returns the part, which can be told to `refresh`. */
export function watchCorporateActions(session) {
  const { ledger, me } = session;
  const root = byId('corporate-actions');
  const [actions, holders] = [new Pager(), new Pager()];
  let chosen;
  let shown = [];
  let isDepository = false;

  const load = freshIfPossible(async (consistency) => {
    const page = await ledger.get('corporate-actions', { cursor: actions.cursor, limit: PAGE_SIZE, consistency });
    const rows = chosen && await ledger.get('corporate-actions/entitlements', { id: chosen, cursor: holders.cursor, limit: PAGE_SIZE, consistency })
      .catch((error) => (error.isFinal ? { problem: error.message } : Promise.reject(error)));
    return { ...page, rows };
  });
  const choose = (id) => {
    chosen = id === chosen ? undefined : id;
    holders.reset();
    panel.refresh();
  };
  const panel = new Panel(root, session, load, (page) => {
    shown = page.actions;
    const pages = actions.controls('corporate actions', page.next, panel.refresh);
    const late = shown.filter((one) => one.late).map(({ terms }) => terms.id);
    root.hidden = shown.length === 0 && !pages && !isDepository;
    say(byId('late-payments'), late.length > 0 ? `Not paid on time: ${late.join(', ')}.` : null);
    redraw(byId('corporate-actions-doubt'), doubt(page));
    redraw(root.querySelector('tbody'), shown.length ? shown.map((one) => row(one, choose)) : emptyRow(7, 'Nothing is announced.'), wide(7, pages));
    redraw(byId('entitlements'), page.rows && entitlements(page.rows, holders.controls('entitlements', page.rows.next, panel.refresh)));
    byId('pay-action').hidden = !isDepository || !shown.some(({ status }) => ['announced', 'recorded'].includes(status));
  }, { pauseMillis: PAUSE_MILLIS });

  if (me.role === 'operator') {
    ledger.get('calendar').then(({ published_here: here }) => {
      isDepository = here;
      byId('announce-action').hidden = !here;
      if (here) panel.refresh();
    }, () => {});
  }
  onSubmit(byId('announce-action'), async (typed) => {
    await ledger.post('corporate-actions', await ledger.newTry(), announcement(typed)).finally(session.changed);
    byId('announce-action').reset();
  });
  onSubmit(byId('pay-action'), async (typed, step) => {
    const id = typed.id.trim();
    const currency = shown.find(({ terms }) => terms.id === id)?.terms.currency;
    if (step === 'withdraw' && !confirm(`Withdraw ${id}? Its id cannot be used again.`)) return;
    const word = step === 'pay' ? { id, total: plain('total', typed.total.trim() || undefined, currency) } : { id };
    await ledger.post(`corporate-actions/${step}`, await ledger.newTry(), word).finally(session.changed);
    byId('pay-action').reset();
  });
  return panel;
}

function announcement(typed) {
  const text = (name) => typed[name]?.trim() || undefined;
  return {
    id: text('id'),
    type: typed.type,
    isin: text('isin')?.toUpperCase(),
    currency: currencyCode(text('currency')),
    rate: plain('rate', text('rate'), text('currency'), RATE_DECIMALS),
    record_date: text('record_date'),
    payment_date: text('payment_date'),
    ex_date: text('ex_date'),
    paying_ledger: text('paying_ledger'),
  };
}

const wide = (columns, content) => content && el('tr', {}, el('td', { colspan: columns }, content));

const row = ({ terms, status, late, proceeds, waits_for: wait }, choose) => el('tr', {},
  el('td', {}, badge(status), late && el('span', { class: 'badge overdue' }, 'Late'), wait && el('div', { class: 'hint' }, WAITS[wait] ?? wait)),
  el('td', {}, link(`action ${terms.id}`, () => choose(terms.id), terms.id)),
  el('td', {}, `${capitalised(terms.type)} on `, el('span', { class: 'asset' }, terms.isin)),
  el('td', { class: 'number' }, leg({ asset: terms.currency, amount: terms.rate })),
  el('td', {}, clockTime(terms.record_date)),
  el('td', {}, clockTime(terms.payment_date)),
  el('td', { class: 'number' }, leg(proceeds && { asset: terms.currency, amount: proceeds })));

function entitlements({ problem, terms, entitlements: rows }, pages) {
  if (problem) return el('p', { class: 'hint' }, problem);
  const figures = ({ position, proceeds, fraction }) => [position, proceeds, fraction].map((figure) => el('td', { class: 'number' }, grouped(figure)));
  return el('table', {},
    el('thead', {}, el('tr', {}, el('th', {}, `Holders of ${terms.id}`), el('th', {}, 'Status'),
      ['Position', `Proceeds, ${terms.currency}`, 'Rounded off'].map((title) => el('th', { class: 'number' }, title)))),
    el('tbody', {}, rows.map((one) => el('tr', {}, el('td', {}, one.account), el('td', {}, badge(one.status)), figures(one))),
      rows.length === 0 && emptyRow(5, 'No account on this page has a position.'), wide(5, pages)));
}
