// The dialog in which an operator says what needs a second person, and downloads who did what.

import { currencyCode, plain } from './amounts.js';
import { ApiError } from './api.js';
import { byId, clearProblem, download, onSubmit, say } from './dom.js';
import { day } from './format.js';

export function offerOversight({ ledger, me, changed }) {
  const dialog = byId('oversight');
  const form = dialog.querySelector('form');
  let revision;
  const show = async () => {
    const { rule, rule_revision: seen } = await ledger.get('approvals/rule');
    revision = seen;
    for (const name of ['on', 'payments', 'moves']) form.elements[name].checked = rule[name];
    for (const name of ['trades_above', 'sales_above']) form.elements[name].value = Object.entries(rule[name] ?? {}).map((limit) => limit.join('=')).join(' ');
  };
  byId('show-oversight').hidden = me.role !== 'operator';
  byId('show-oversight').addEventListener('click', async () => {
    clearProblem(form);
    form.elements.from.value = day(Date.now());
    await show().catch((error) => say(form.querySelector('.problem'), error.message));
    dialog.showModal();
  });
  onSubmit(form, async (typed, action) => {
    if (action === 'actions') return download(`actions-${me.ledger}.csv`, await ledger.file('actions', { from: typed.from, format: 'csv' }));
    if (revision === undefined) throw new ApiError({ message: 'the rule could not be read, so nothing was sent. Close this form, and open it again.' });
    await ledger.post('approvals/rule', { rule_revision: revision }, ruleOf(typed)).finally(changed);
    dialog.close();
  });
}

function ruleOf({ on, payments, moves, trades_above: cash, sales_above: quantities }) {
  return {
    on: Boolean(on),
    payments: Boolean(payments),
    moves: Boolean(moves),
    trades_above: limitsOf(cash, 'trades_above', 'CURRENCY=AMOUNT', currencyCode),
    sales_above: limitsOf(quantities, 'sales_above', 'ISIN=QUANTITY'),
  };
}

function limitsOf(text, field, form, codeOf = (code) => code) {
  const limits = text.split(/\s+/).filter(Boolean).map((limit) => limit.split('='));
  if (limits.some((limit) => limit.length !== 2)) throw new ApiError({ field, message: `write each as ${form}` });
  return Object.fromEntries(limits.map(([code, amount]) => [codeOf(code), plain(field, amount, codeOf(code))]));
}
