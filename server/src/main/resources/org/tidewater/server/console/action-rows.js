// How a dividend or a coupon is shown, and its holders.

import { el, emptyRow, link } from './dom.js';
import { badge, capitalised, clockTime, grouped, isZero, leg } from './format.js';

const WAITS = {
  approval: 'the depository’s word to pay',
  proceeds: 'its payment',
  cash: 'cash from the paying ledger',
  suspense: 'a settlement in suspense',
  confirmation: 'an operator to confirm the positions',
  correction: 'an operator to correct the positions',
  child: 'a child that is cut off, or has yet to upgrade',
  memory: 'an operator to raise the limit memory_mib',
};

const hint = (...text) => el('div', { class: 'hint' }, text);

/** A line may break between the date and the time, and nowhere else. */
const moment = (time) => clockTime(time).split(' ').map((piece) => [el('time', {}, piece), ' ']);

export const wide = (columns, content) => content && el('tr', {}, el('td', { colspan: columns }, content));

export const actionLink = (id, click, place = 'action') => link(`${place} ${id}`, () => click(id), id);

/** Of an action or of one holder's part. "Paid" alone would say that somebody has cash. */
function statusBadge({ status, proceeds }, action) {
  if (status === 'paid' && proceeds && isZero(proceeds)) return badge('nothing_owed');
  return badge(status === 'paid' && action?.unsold_vouchers ? 'paid_in_vouchers' : status);
}

function standing(action) {
  const { terms, status, late, unconfirmed, unsold_vouchers: unsold, waits_for: wait } = action;
  return [
    statusBadge(action, action),
    late && [' ', el('span', { class: 'badge overdue' }, 'Late')],
    unconfirmed && [' ', badge('unconfirmed')],
    wait && hint(`Waiting for ${WAITS[wait]}`),
    status === 'paid' && !isZero(unsold) && el('div', { class: 'hint lacking' }, `Its paying ledger has yet to give ${grouped(unsold)} ${terms.currency} to holders, for this action or another`),
  ];
}

export const kindOf = (terms) => [`${capitalised(terms.type)} on `, el('span', { class: 'asset' }, terms.isin)];

export function actionRow(action, choose) {
  const { terms, proceeds } = action;
  return el('tr', {},
    el('td', {}, standing(action)),
    el('td', {}, actionLink(terms.id, choose)),
    el('td', {}, kindOf(terms), terms.paying_ledger && hint(`Paying ledger ${terms.paying_ledger}`)),
    el('td', { class: 'number' }, leg({ asset: terms.currency, amount: terms.rate })),
    el('td', {}, moment(terms.record_date), terms.ex_date && hint('Ex-date ', el('time', {}, terms.ex_date))),
    el('td', {}, moment(terms.payment_date)),
    el('td', { class: 'number' }, leg(proceeds && { asset: terms.currency, amount: proceeds })));
}

export function entitlements({ problem, terms, unconfirmed, entitlements: rows }, action, pages) {
  if (problem) return el('p', { class: 'empty' }, problem);
  const figures = ({ position, proceeds, fraction }) => [position, proceeds, fraction].map((figure) => el('td', { class: 'number' }, grouped(figure)));
  return [
    unconfirmed && el('p', { class: 'waiting unconfirmed' }, 'These may not be the positions at the record time. Nothing is paid by them until an operator confirms them.'),
    el('table', {},
      el('thead', {}, el('tr', {}, el('th', {}, `Holders of ${terms.id}`), el('th', {}, 'Status'),
        ['Position', `Proceeds, ${terms.currency}`, 'Rounded off'].map((title) => el('th', { class: 'number' }, title)))),
      el('tbody', {}, rows.map((one) => el('tr', {}, el('td', {}, one.account), el('td', {}, statusBadge(one, action)), figures(one))),
        rows.length === 0 && emptyRow(5, 'No account on this page has a position.'), wide(5, pages))),
  ];
}
