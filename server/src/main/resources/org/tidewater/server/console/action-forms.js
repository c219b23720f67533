// The depository's forms for dividends and coupons, and what became of a step that waited for a second operator.

import { currencyCode, plain } from './amounts.js';
import { byId, dismissable, el, onSubmit } from './dom.js';
import { day } from './format.js';

const RATE_DECIMALS = 12;
const PAUSE_MILLIS = 2_000;
const LAPSE_MILLIS = 86_400_000;
const STEPS = {
  announce: { name: 'The announcement', path: 'corporate-actions' },
  pay: { name: 'The payment', path: 'corporate-actions/pay' },
  withdraw: { name: 'The withdrawal', path: 'corporate-actions/withdraw' },
};

/** `currencyOf` takes an action's id. */
export function offerActionForms(session, currencyOf) {
  const { ledger } = session;
  const send = async (form, step, word) => {
    await ledger.post(STEPS[step].path, await ledger.newTry(), word).finally(session.changed).catch((error) => {
      if (error.code !== 'awaiting_approval') throw error;
      follow(session, step, word.id);
    });
    form.reset();
  };
  onSubmit(byId('announce-action'), (typed) => send(byId('announce-action'), 'announce', announcement(typed)));
  onSubmit(byId('pay-action'), async (typed, step) => {
    const id = typed.id.trim();
    if (step === 'withdraw' && !confirm(`Withdraw ${id}? Its id cannot be used again.`)) return;
    await send(byId('pay-action'), step, step === 'pay' ? { id, total: plain('total', typed.total.trim() || undefined, currencyOf(id)) } : { id });
  });
}

/** Sending it again would not tell: one that was rejected is then asked for anew. So this reads who did what. */
async function follow({ ledger, changed }, step, id) {
  const line = el('p', { class: 'waiting held' }, `${STEPS[step].name} of ${id} waits for a second operator.`);
  byId('action-requests').append(line);
  const isAsked = ({ action, detail }) => action === 'ask_approval' && detail.startsWith(`${step}_action`);
  let asked;
  let verdict;
  while (!verdict) {
    const from = asked?.time ?? day(Date.now() - LAPSE_MILLIS);
    const { actions } = await ledger.get('actions', { subject: id, from }).catch(() => ({ actions: [] }));
    asked ??= actions.findLast(isAsked);
    const place = asked ? actions.findIndex((one) => isAsked(one) && one.time === asked.time) : -1;
    verdict = place >= 0 && verdictOn(asked, actions.slice(place));
    if (!verdict) await new Promise((resolve) => setTimeout(resolve, PAUSE_MILLIS));
  }
  line.className = `waiting ${verdict.isDone ? 'settled' : 'expired'}`;
  dismissable(line, `${STEPS[step].name} of ${id} ${verdict.text}.`, () => line.remove());
  changed();
}

function verdictOn(asked, since) {
  const steps = since.filter(({ action, detail }) => detail === asked.detail && action !== 'ask_approval');
  const [{ action, actor } = {}, next] = steps;
  if (action === 'reject') return { text: `was rejected by ${actor}, and was not made` };
  if (next?.action === 'fail') return { text: `was approved by ${actor}, but the ledger then refused it` };
  if (action === 'approve') return { isDone: true, text: `was approved by ${actor}` };
  return Date.now() > Date.parse(asked.time) + LAPSE_MILLIS && { text: 'was not approved within a day, and was not made' };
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
