// What waits for a second person. It is shown only while there is some.

import { byId, dismissable, el, quoted, redraw, say } from './dom.js';
import { Pager } from './pager.js';
import { Panel } from './panel.js';

/** Returns the part, which can be told to `refresh`. */
export function watchApprovals(session) {
  const root = byId('approvals');
  const verdict = byId('approvals-verdict');
  const pager = new Pager();
  // Decisions whose answers were lost, by id.
  const inDoubt = new Map();
  const tell = (message) => dismissable(verdict, message, () => {
    say(verdict, null);
    panel.refresh();
  });
  const send = (approval, verb, approve, isRepeat) => {
    const { id, text } = approval;
    inDoubt.delete(id);
    return session.ledger.post('approvals', {}, { id, approve }).then(
      () => {
        if (isRepeat) tell(`${verb} has taken effect. (${text})`);
        else say(verdict, null);
        session.changed();
      },
      (error) => {
        if (error.inDoubt) inDoubt.set(id, () => send(approval, verb, approve, true));
        tell(`${error.message} (${text})`);
        if (!isRepeat) session.changed();
      });
  };
  const decide = (approval, verb, approve) => confirm(`${verb} this? ${approval.text}`) && send(approval, verb, approve);
  const panel = new Panel(root, session, () => session.ledger.get('approvals', { cursor: pager.cursor }), ({ approvals, next }) => {
    // Once it has left the list, the answer to a repeat says whether this decision was the one that ended it.
    for (const [id, repeat] of [...inDoubt]) if (!approvals.some((one) => one.id === id)) repeat();
    const pages = pager.controls('approvals', next, panel.refresh);
    root.hidden = approvals.length === 0 && !pages && verdict.hidden;
    redraw(root.querySelector('tbody'), approvals.map((one) => row(session, one, decide)), pages && el('tr', {}, el('td', { colspan: 4 }, pages)));
  });
  return panel;
}

function row(session, approval, decide) {
  const isOwn = approval.maker === (session.me.credential ?? session.me.client) || approval.client === session.me.client;
  const button = (name, approve) => el('button', { 'data-key': name + approval.id, click: () => decide(approval, name, approve) }, name);
  return el('tr', {},
    el('td', {}, approval.maker),
    el('td', { class: 'clipped' }, approval.reference && quoted(approval.reference)),
    el('td', { class: 'wrapped' }, quoted(approval.text)),
    el('td', { class: 'number' }, session.mayTrade && (isOwn ? button('Withdraw', false) : [button('Approve', true), ' ', button('Reject', false)])));
}
