// The form for one side of a trade or a transfer. The ledger judges the values, and its error names the field.

import { currencyCode, plain } from './amounts.js';
import { ApiError, beforeSending, instructionPath } from './api.js';
import { byId, clearProblem, el, onSubmit, quoted, redraw, revealProblems, say } from './dom.js';
import { Doubts } from './doubts.js';
import { actionOf, day, inWords, UNSETTLED } from './format.js';
import { Notice } from './notice.js';

const ACTIONS = {
  sell: { side: 'deliver', securities: true, cash: true },
  buy: { side: 'receive', securities: true, cash: true, ticket: true },
  receive: { side: 'receive', securities: true },
  deliver: { side: 'deliver', securities: true, ticket: true },
  collect: { side: 'receive', cash: true },
  pay: { side: 'deliver', cash: true, ticket: true },
};

/** Returns a function that opens it under a title, filled with the terms of a trade by name, which may be those of an `Amendment`. */
export function offerInstructForm(session) {
  const dialog = byId('instruct');
  const form = dialog.querySelector('form');
  // The reference changes only after an answer, so sending the form again after a time-out cannot trade twice.
  let drawn;
  let amending;
  // A reference that is in doubt keeps its business day, so that sending it again after a cut-off is still a repeat.
  const days = new Map();
  const startAfresh = () => {
    form.reset();
    amending = undefined;
    drawn = `web-${day(Date.now()).replaceAll('-', '')}-${crypto.randomUUID().slice(0, 8)}`;
    Object.assign(form.elements.reference, { value: drawn, readOnly: false });
    form.elements.settlement_date.type = 'date';
    say(byId('instruct-title'), 'New instruction');
    fitTo(form);
  };
  startAfresh();
  for (const name of ['action', 'by_name']) form.elements[name].addEventListener('change', () => fitTo(form));
  form.elements.securities_account.addEventListener('input', () => fitTo(form));
  const open = () => {
    clearProblem(form);
    dialog.showModal();
    revealProblems(form);
    suggestNames(session.ledger);
  };
  byId('new-instruction').addEventListener('click', () => {
    if (!form.ariaBusy && (form.elements.amendment.value || form.elements.allegement.value)) startAfresh();
    open();
  });
  const doubts = new Doubts(byId('instruct-doubts'), (reference) => [
    'The instruction ', el('b', {}, quoted(reference)), ' may still take effect. Send it again under that reference, ',
    'here or at another replica, whose form you must type it into. A new reference could trade twice.',
  ]);
  const amended = (amendment) => {
    doubts.set(amendment.reference, false);
    if (amendment === amending) {
      dialog.close();
      startAfresh();
      session.showInstruction(session.me.client, amendment.reference);
    }
    amendment.followUp();
    session.changed();
  };
  const findOut = async (amendment) => {
    const [{ reason: error }] = await Promise.allSettled([amendment.outcome()]);
    // The user may have sent it again, and so know already.
    if (!doubts.has(amendment.reference)) return;
    doubts.set(amendment.reference, false);
    new Notice(session, session.me.client, amendment.reference).show(error?.message ?? 'The amendment has taken effect.');
    if (!error) amended(amendment);
    else if (amendment === amending) say(form.querySelector('.problem'), error.message);
  };
  const amend = async (amendment, typed, terms) => {
    await doubts.during(amendment.reference, () => amendment.send(typed, terms)).catch((error) => {
      if (error.inDoubt) findOut(amendment);
      throw error;
    });
    amended(amendment);
  };
  onSubmit(form, async (typed) => {
    const needsDate = !typed.settlement_date && !typed.deadline && !typed.ticket;
    const reference = typed.reference.trim();
    const resent = doubts.has(reference);
    if (needsDate && !(resent && days.has(reference))) days.set(reference, businessDay(await beforeSending(session.ledger.get('calendar')), ACTIONS[typed.action]));
    const dated = needsDate ? { ...typed, settlement_date: days.get(reference) } : typed;
    const terms = request(dated, await beforeSending(listedDecimals(session.ledger, typed)));
    if (typed.amendment) return amending && meansToKeepCash(amending.shown, typed) && amend(amending, dated, terms);
    // A browser sends a request again by itself if its connection is reset, so a repeat may be of this very press.
    const ours = resent || reference === drawn || await isUnused(session.ledger, reference);
    const { created, status } = await doubts.during(reference, async () => session.ledger.post('instructions', await session.ledger.newTry(), terms))
      .catch((error) => Promise.reject(terms.allegement ? asAcceptance(error, terms) : error));
    doubts.set(reference, false);
    const isNew = created || (ours && !UNSETTLED.includes(status));
    if (isNew) dialog.close();
    session.showInstruction(session.me.client, reference);
    session.changed();
    if (!isNew) {
      throw new ApiError({ field: 'reference', message: `this was sent before, and is ${inWords(status)}. Nothing new was instructed; for that, give a new reference.` });
    }
    startAfresh();
  });
  return (title, terms, amendment) => {
    if (!form.ariaBusy) {
      startAfresh();
      say(byId('instruct-title'), title);
      fillIn(form, terms);
      amending = amendment;
      if (amendment) amendment.shown = Object.fromEntries(new FormData(form));
    }
    open();
  };
}

/** Trades, free deliveries and payments each have a cut-off. */
function businessDay(calendar, { securities, cash }) {
  if (securities && cash) return calendar.business_day;
  return securities ? calendar.free_business_day : calendar.payment_business_day;
}

/** Every console gives one allegement the same reference. */
const asAcceptance = (error, { reference, allegement }) => (error.code === 'reference_conflict' && reference === `A-${allegement}`
  ? new ApiError({ code: error.code, message: `This allegement was accepted before, with other terms, so nothing new was instructed. Find ${reference} to see it.` })
  : error);

const suggestNames = (ledger) => ledger.get('counterparties').then(
  ({ counterparties }) => redraw(byId('known-names'), counterparties.map(({ name }) => el('option', { value: name }))),
  () => redraw(byId('known-names')));

/** An instruction's accounts, as a form spells them. */
export function accountFields(terms) {
  const block = (shares) => shares?.map(({ account, amount }) => `${account}=${amount}`).join(' ');
  return {
    securities_account: terms.securities_account ?? block(terms.securities_allocations),
    cash_account: block(terms.cash_allocations) ?? (terms.cash_account === terms.securities_account ? '' : terms.cash_account),
  };
}

function fillIn(form, all) {
  const { side, hold, whole, by_name: _, securities_allocations: securities, cash_allocations: cash, reallocation, ...terms } = all;
  const values = {
    ...terms,
    action: actionOf({ side, ...terms }).toLowerCase(),
    ...accountFields(all),
    deadline: terms.deadline?.replace(/Z|\+00:00/, ''),
  };
  if (terms.settlement_date?.includes('T')) form.elements.settlement_date.type = 'text';
  for (const [name, value] of Object.entries(values)) form.elements[name].value = value ?? '';
  form.elements.reference.readOnly = Boolean(terms.amendment);
  form.elements.hold.checked = Boolean(hold);
  form.elements.whole.checked = Boolean(whole);
  form.elements.by_name.checked = true;
  fitTo(form);
}

const isUnused = (ledger, reference) => ledger.get(instructionPath(reference), { consistency: 'as_it_stands' })
  .then(() => false, ({ code }) => code === 'unknown_reference');

function fitTo(form) {
  const action = ACTIONS[form.elements.action.value];
  const name = form.elements.by_name.checked;
  const shown = { securities: action.securities, cash: action.cash, interest: action.securities && action.cash, ticket: action.ticket && !name, name, party: !name || form.elements.party.value };
  for (const [part, isShown] of Object.entries(shown)) {
    const fields = byId(`${part}-fields`);
    fields.hidden = fields.disabled = !isShown;
  }
  form.elements.counterparty.required = name;
  fitCashAccount(form, action.securities);
  const deadline = shown.ticket ? 'the ticket’s' : 'that day’s cut-off';
  say(byId('deadline-hint'), `Left empty, the date is the business day and the deadline is ${deadline}.`);
}

/** It follows the securities account only if there is just one. */
export function fitCashAccount({ elements: { securities_account: securities, cash_account: cash } }, hasSecurities) {
  const isBlock = hasSecurities && securities.value.includes('=');
  cash.required = !hasSecurities || isBlock;
  cash.placeholder = isBlock ? 'One account, or each one’s cash: fund/a=1500 fund/b=1000' : hasSecurities ? 'The securities account, if left empty' : '';
}

/** Asks, if an account that has lost its share of the securities would keep one of the cash. Both are as a form spells them. */
export function meansToKeepCash(before, typed) {
  const names = (text) => new Set(text?.match(/(?<=^|\s)[^\s=]+/g));
  const hadBoth = names(before.securities_account).intersection(names(before.cash_account));
  const left = [...hadBoth.intersection(names(typed.cash_account)).difference(names(typed.securities_account))];
  return left.length === 0 || confirm(`${left.join(', ')} would have none of the securities, but would still pay or get cash. Send it so?`);
}

/** They matter only to a quantity with a mark that could part either thousands or decimals. */
export async function listedDecimals(ledger, { isin, quantity, least_part: least, securities_account: block }) {
  if (!/\d[.,]\d{3}(\s|$)/.test(`${quantity} ${least} ${block}`)) return 0;
  const { instruments } = await ledger.get('instruments', { isin: isin.trim().toUpperCase() });
  return instruments[0]?.decimals ?? 0;
}

function request(typed, decimals) {
  const text = (name) => typed[name]?.trim() || undefined;
  const number = (name) => text(name) && Number(text(name));
  const action = ACTIONS[typed.action];
  const isin = text('isin')?.toUpperCase();
  const currency = currencyCode(text('currency'));
  return {
    reference: text('reference'),
    side: action.side,
    isin,
    quantity: plain('quantity', text('quantity'), isin, decimals),
    currency,
    amount: plain('amount', text('amount'), currency),
    accrued_interest: plain('accrued_interest', text('accrued_interest'), currency),
    ...accounts('securities', text('securities_account'), isin, decimals),
    ...accounts('cash', text('cash_account'), currency),
    settlement_date: text('settlement_date'),
    // With a Z, 23:59:59 on the settlement date would stand for the cut-off.
    deadline: text('deadline') && new Date(`${text('deadline')}Z`).toISOString().replace('Z', '+00:00'),
    priority: number('priority'),
    internal: number('internal'),
    hold: typed.hold ? true : undefined,
    party: text('party'),
    counterparty: text('counterparty'),
    by_name: typed.by_name ? true : undefined,
    common_id: text('common_id'),
    trade_date: text('trade_date'),
    least_part: plain('least_part', text('least_part'), isin, decimals),
    // An amendment that says neither keeps what it had.
    whole: typed.whole || typed.amendment ? Boolean(typed.whole) : undefined,
    allegement: text('allegement'),
    amendment: number('amendment'),
    ticket: text('ticket')?.replace(/\s/g, ''),
  };
}

/** One account, or a block written as `fund/a=60 fund/b=40`. */
export function accounts(leg, text, asset, decimals) {
  if (!text?.includes('=')) return { [`${leg}_account`]: text };
  const shares = text.split(/\s+/).map((share) => share.split('='));
  if (shares.some((share) => share.length !== 2)) {
    throw new ApiError({ field: `${leg}_account`, message: 'write a block as ACCOUNT=AMOUNT, with spaces between the accounts' });
  }
  return { [`${leg}_allocations`]: shares.map(([account, amount]) => ({ account, amount: plain(`${leg}_account`, amount, asset, decimals) })) };
}
