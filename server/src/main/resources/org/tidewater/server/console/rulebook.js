// The dialogs for the network's calendar, instruments and tolerances. Only the depository's operator can change them.

import { plain } from './amounts.js';
import { byId, clearProblem, download, el, emptyRow, onSubmit, redraw, say } from './dom.js';
import { capitalised, clockTime, grouped } from './format.js';

const SHOWN = 100;
const USUAL_TOLERANCE = { small: '2', large: '25', large_above: '100000' };

const words = (text) => text.toLowerCase().split(/[\s,]+/).filter(Boolean);

/** Opens a dialog from its button, once `show` has filled it. Returns its form. */
function offer(name, show) {
  const form = byId(name).querySelector('form');
  byId(`show-${name}`).addEventListener('click', async () => {
    clearProblem(form);
    await show().catch((error) => say(form.querySelector('.problem'), error.message));
    byId(name).showModal();
  });
  return form;
}

export function offerCalendar({ ledger, me, changed }) {
  let edition;
  const form = offer('calendar', async () => {
    const current = await ledger.get('calendar');
    const mayPublish = current.published_here && me.role === 'operator';
    edition = current.edition;
    for (const [name, value] of Object.entries(current.calendar)) {
      Object.assign(form.elements[name], { value: [value].flat().join(' '), readOnly: !mayPublish });
    }
    byId('publish-calendar').hidden = !mayPublish;
    say(byId('business-day'), `The business day is ${current.business_day}, from ${clockTime(current.opens_at)} to ${clockTime(current.cut_off_at)} UTC.`);
  });
  onSubmit(form, async ({ from, weekdays, holidays, ...hours }, action) => {
    if (action === 'fails') return download(`fails-${me.ledger}.csv`, await ledger.file('fails', { from, format: 'csv' }));
    await ledger.post('calendar', { edition }, { ...hours, weekdays: words(weekdays), holidays: words(holidays) }).finally(changed);
    byId('calendar').close();
  });
}

export function offerInstruments({ ledger, me }) {
  const show = async (isin) => {
    const { instruments, enforced, next } = await ledger.get('instruments', { isin, limit: SHOWN });
    const none = enforced ? 'It is not listed.' : 'Nothing is listed here. A bank is sent no list; elsewhere any ISIN passes, in whole units.';
    redraw(form.querySelector('tbody'), instruments.length ? instruments.map(row) : emptyRow(3, none), next && emptyRow(3, 'There are more. Find one by its ISIN.'));
  };
  const form = offer('instruments', () => showWithFields('listing-fields', show, { ledger, me }));
  onSubmit(form, async (typed, action) => {
    const isin = typed.isin.trim().toUpperCase();
    if (action === 'list' && confirm(`List ${isin}? Its decimals can never change, and an ISIN that is not listed or in issue is refused from now on.`)) {
      await ledger.post('instruments', {}, { instruments: [{ isin, kind: typed.kind, decimals: Number(typed.decimals) }] });
    }
    await show(isin);
  });
}

export function offerTolerances({ ledger, me }) {
  let current;
  const show = async () => {
    current = await ledger.get('tolerances');
    const usual = { ...USUAL_TOLERANCE, currency: current.tolerances.length ? 'Any other' : 'Any' };
    redraw(form.querySelector('tbody'), [...current.tolerances, usual].map(toleranceRow));
  };
  const form = offer('tolerances', () => showWithFields('tolerance-fields', show, { ledger, me }));
  onSubmit(form, async (typed) => {
    const currency = typed.currency.trim().toUpperCase();
    const [small, large, above] = ['small', 'large', 'large_above'].map((field) => plain(field, typed[field].trim(), currency));
    const changed = { currency, small, large: large || small, large_above: above || (large ? undefined : '0') };
    const tolerances = [changed, ...current.tolerances.filter((one) => one.currency !== currency)];
    // It is sent against the edition that the operator saw, so it undoes no change unseen.
    await ledger.post('tolerances', { edition: current.edition }, { tolerances })
      .catch((error) => Promise.reject(Object.assign(error, { field: error.field?.replace('tolerances[0].', '') })))
      .finally(() => show().catch(() => {}));
  });
}

/** Fills a dialog, and offers its fields for a change only to the depository's operator. */
async function showWithFields(id, show, { ledger, me }) {
  const [{ published_here: isDepository }] = await Promise.all([ledger.get('calendar'), show()]);
  byId(id).hidden = !(isDepository && me.role === 'operator');
}

const toleranceRow = ({ currency, small, large, large_above: above }) => el('tr', {},
  el('td', {}, currency), [small, large, above].map((amount) => el('td', { class: 'number' }, grouped(amount))));

const row = ({ isin, kind, decimals }) => el('tr', {},
  el('td', {}, isin), el('td', {}, capitalised(kind.replace('_', ' '))), el('td', { class: 'number' }, String(decimals)));
