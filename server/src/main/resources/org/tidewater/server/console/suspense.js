// What a rebuild has left for an operator. It is asked for only while its alarm stands.

import { byId, el, onSubmit, redraw, say } from './dom.js';
import { Pager } from './pager.js';
import { Panel } from './panel.js';

const NOTHING = { legs: [], held: [], unheard: [] };

/** Returns the part, which can be told to `refresh`. */
export function watchSuspense(session) {
  const root = byId('suspense');
  const pager = new Pager();
  const load = async () => session.hasSuspense ? session.ledger.get('suspense', { cursor: pager.cursor }) : NOTHING;
  const panel = new Panel(root, session, load, (page) => {
    const pages = pager.controls('legs', page.next, panel.refresh);
    root.hidden = page.legs.length + page.held.length + page.unheard.length === 0 && !pages;
    byId('suspense-decide').hidden = page.held.length === 0;
    say(byId('suspense-span'), span(page));
    redraw(root.querySelector('tbody'), page.held.map(heldRow), page.legs.map(legRow), pages && el('tr', {}, el('td', { colspan: 4 }, pages)));
  });
  onSubmit(root.querySelector('form'), async ({ hash, asset, side, account }) => {
    await session.ledger.post('suspense/allocate', {}, { hash: hash.trim(), asset: asset.trim().toUpperCase() || undefined, side: side || undefined, account: account.trim() });
    session.changed();
  });
  onSubmit(byId('suspense-decide'), async ({ hash, outcome }) => {
    await session.ledger.post('suspense/decide', {}, { hash: hash.trim(), settled: outcome === 'settled' });
    session.changed();
  });
  return panel;
}

const span = ({ lost_from: from, lost_until: until, unheard }) => [
  from && `Changes from ${from} to ${until} that no neighbour saw are lost. A desk takes its own legs with “tidewater claim”.`,
  unheard.length > 0 && `Not heard yet: ${unheard.join(', ')}.`,
].filter(Boolean).join(' ');

const legRow = (leg) => row(leg, leg.waits_for ? `Waits for funds in ${leg.waits_for.join(', ')}` : `A ${leg.kind} before ${leg.cut_off}`);

const heldState = ({ said_settled: settled, sought }) => settled
  ? (sought ? 'Settled, amount claimed by' : 'Held, though booked below')
  : (sought ? 'Sought by' : 'Held for');

const heldRow = (held) => row(held, held.sought && !held.child ? 'Settled, amount unknown' : `${heldState(held)} ${held.child ?? 'the depository'}`);

const row = ({ hash, asset, amount }, state) => el('tr', {},
  el('td', { class: 'wrapped' }, hash), el('td', { class: 'wrapped' }, state), el('td', {}, asset), el('td', { class: 'number' }, amount));
