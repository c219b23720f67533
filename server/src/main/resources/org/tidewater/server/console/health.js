// What is wrong with the ledger as a whole. A credential for a sub-tree learns only whether it has a leader.

import { byId, say } from './dom.js';
import { grouped } from './format.js';
import { Panel } from './panel.js';

const PAUSE_MILLIS = 1_000;
/** An idle link is dialled only once it is asked about, so it gets a few rounds to connect. */
const ROUNDS_TO_CONNECT = 3;
const NAMES_SHOWN = 10;

export function watchHealth(session) {
  const { ledger } = session;
  /** For how many rounds running each neighbour has been out of reach. */
  let missed = new Map();
  let wasReady = true;
  const load = async () => ({
    unready: await ledger.get('health').then(() => undefined, ifUnready),
    status: !session.me.account && await ledger.get('status'),
    links: !session.me.account && await ledger.get('neighbours'),
  });
  const draw = ({ unready, status, links }) => {
    if (unready && wasReady) Panel.outdateAll();
    wasReady = !unready;
    panel.complain(unready);
    if (!links) return;
    session.hasSuspense = status.alarms.suspense > 0;
    session.hasChildren = links.neighbours.some(({ child }) => child);
    missed = new Map(links.neighbours.filter(({ connected, replicas }) => 2 * connected <= replicas)
      .map(({ name }) => [name, (missed.get(name) ?? 0) + 1]));
    const lost = [...missed.keys()].filter((name) => missed.get(name) > ROUNDS_TO_CONNECT);
    say(byId('warnings'), warnings(status, links, lost).join(' '));
  };
  const late = () => {
    panel.complain('This replica is not answering. Any other replica serves the same console.');
    Panel.outdateAll();
  };
  const panel = new Panel(byId('health'), session, load, draw, { pauseMillis: PAUSE_MILLIS, late });
  panel.refresh();
}

/** A replica that is not ready still has a status, which says more. */
const ifUnready = (error) => ['unreachable', 'unauthenticated'].includes(error.code) ? Promise.reject(error) : error.message;

function warnings({ alarms, stalled_links: stalled, work, keeper }, { draining, neighbours }, lost) {
  const raised = Object.keys(alarms).filter((alarm) => alarms[alarm] > 0);
  const suspended = neighbours.filter((neighbour) => neighbour.suspended).map(({ name }) => name);
  return [
    draining && 'This ledger is draining, and takes no new work.',
    keeper.state !== 'covered' && `This ledger is not covered by a keeper${keeper.reason ? `: ${keeper.reason}` : ''}.`,
    raised.length > 0 && `Alarms: ${raised.join(', ').replaceAll('_', ' ')}.`,
    alarms.paying_agent_short > 0 &&
      'Holders of a dividend or a coupon found too little cash in paying-agent. The depository’s console shows the action, and what they still lack.',
    lost.length > 0 && `Out of this replica’s reach: ${listed(lost)}.`,
    suspended.length > 0 && `Suspended: ${listed(suspended)}.`,
    stalled.length > 0 && `Trades through ${listed(stalled)} are held up, because our messages are not being taken.`,
    work.overdue_locks > 0 && `Overdue locks: ${grouped(work.overdue_locks)}.`,
  ].filter(Boolean);
}

const listed = (names) => names.slice(0, NAMES_SHOWN).join(', ') + (names.length > NAMES_SHOWN ? ` and ${names.length - NAMES_SHOWN} more` : '');
