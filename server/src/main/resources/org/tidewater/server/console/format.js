// How amounts, times and instructions are spelt. Times are UTC.

import { el } from './dom.js';

/** Groups a decimal string's digits. It never becomes a number, which could not hold 63 bits. */
export const grouped = (decimal) => String(decimal).replace(/^\d+/, (whole) => whole.replace(/\B(?=(\d{3})+$)/g, ','));

/** The outcomes other than settling. */
export const UNSETTLED = ['cancelled', 'expired', 'irregular', 'lost', 'partly_settled'];

export const isZero = (decimal) => !/[1-9]/.test(decimal ?? '');

export const capitalised = (text) => text.charAt(0).toUpperCase() + text.slice(1);

/** A pause is one way of being pending. */
export const shownStatus = ({ status, waiting }) => (waiting?.paused_until ? 'paused' : status);

/** A name of the API's, such as `partly_settled`. */
export const inWords = (name) => name.replaceAll('_', ' ');

export const badge = (status) => el('span', { class: `badge ${status}` }, capitalised(inWords(status)));

/** What a ledger has instructed by itself, to collect a dividend or a coupon. Nobody can change it. */
export const ownPurpose = ({ client, instruction }) => client === 'corporate-actions' &&
  (instruction?.isin ? 'The ledger’s own sale of vouchers' : 'The ledger’s own payment of proceeds');

export const day = (millis) => new Date(millis).toISOString().slice(0, 10);

/** The time of day, after the date if that is not today's. */
export function clockTime(time, { exact = false } = {}) {
  const text = new Date(time).toISOString().slice(11, exact ? 23 : 19);
  return day(time) === day(Date.now()) ? text : `${day(time)} ${text}`;
}

export function duration(millis) {
  if (millis < 1_000) return `${Math.max(0, Math.round(millis))} ms`;
  if (millis < 10_000) return `${(millis / 1_000).toFixed(1)} s`;
  const seconds = Math.floor(millis / 1_000);
  if (seconds < 120) return `${seconds} s`;
  const minutes = Math.floor(seconds / 60);
  if (minutes < 60) return `${minutes} min`;
  const hours = Math.floor(minutes / 60);
  return hours < 48 ? `${hours} h ${minutes % 60} min` : `${Math.floor(hours / 24)} days`;
}

/** What an instruction does, in the same few fields whichever kind it is. */
export function summary(state) {
  const terms = state.instruction;
  if (terms) {
    return {
      action: actionOf(terms),
      securities: terms.isin && { asset: terms.isin, amount: terms.quantity },
      cash: terms.currency && { asset: terms.currency, amount: terms.amount },
      account: accountOf(terms.securities_account, terms.securities_allocations) ??
        accountOf(terms.cash_account, terms.cash_allocations),
    };
  }
  const kind = ['move', 'issue', 'redemption'].find((name) => state[name]);
  const { asset, amount, account, from, to } = state[kind];
  return {
    action: capitalised(kind),
    [asset.length === 3 ? 'cash' : 'securities']: { asset, amount },
    account: account ?? `${from} → ${to}`,
  };
}

export const leg = (part) => part && [grouped(part.amount), ' ', el('span', { class: 'asset' }, part.asset)];

export function actionOf({ side, isin, currency }) {
  const [deliver, receive] = !isin ? ['Pay', 'Collect'] : currency ? ['Sell', 'Buy'] : ['Deliver', 'Receive'];
  return side === 'deliver' ? deliver : receive;
}

const accountOf = (account, allocations) => account ?? (allocations && `block of ${allocations.length}`);

/** The record gives a payment's total in minor units, and the step that was asked for by its name. */
function detailOf(detail, currency) {
  const spelt = (_, units) => {
    const decimals = decimalsOf(currency);
    const digits = units.padStart(decimals + 1, '0');
    return `${grouped(decimals ? `${digits.slice(0, -decimals)}.${digits.slice(-decimals)}` : digits)} ${currency}`;
  };
  const worded = detail.replace(/^[a-z]+(_[a-z]+)+\b/, inWords);
  return currency ? worded.replace(/(\d+) minor units$/, spelt) : worded;
}

/** Browsers give the Iraqi dinar no decimals, where ISO 4217 and the ledger give it three. */
export const decimalsOf = (asset) => asset === 'IQD' ? 3 : /^[A-Z]{3}$/.test(asset)
  ? new Intl.NumberFormat('en', { style: 'currency', currency: asset }).resolvedOptions().maximumFractionDigits
  : 0;

/** `currency` is that of the dividend or coupon that they concern, if they concern one. */
export const actionTable = (actions, currency) => el('table', { class: 'differences' }, el('tbody', {}, actions.map(({ time, actor, action, detail }) =>
  el('tr', {}, [clockTime(time), actor, `${inWords(action)} ${detailOf(detail, currency)}`].map((text) => el('td', {}, text))))));
