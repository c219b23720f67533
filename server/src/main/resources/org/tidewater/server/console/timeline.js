// An instruction's steps so far, and the limits that the ladder sets for it.

import { el, svg } from './dom.js';
import { capitalised, clockTime, duration, grouped, inWords } from './format.js';

const WIDTH = 400;

export function timeline(state) {
  const times = state.timeline ?? {};
  const parts = state.parts?.settled ?? [];
  // Each part counts as an attempt, and the last one's lock and limits stay after it has settled.
  const latest = parts.length > 0 && Date.parse(times.locked_at) <= Date.parse(parts.at(-1).settled_at) ? {} : times;
  const which = state.parts ? `, part ${parts.length + 1}` : times.attempts > 1 ? `, attempt ${times.attempts}` : '';
  const steps = [
    ['Instructed', times.instructed_at],
    ['Funded', times.funded_at],
    ...parts.map((part, i) => [`Part ${i + 1} settled`, part.settled_at, partOf(state.instruction, part)]),
    [`Locked${which}`, latest.locked_at],
    [state.parts?.rest ? `The rest ${state.parts.rest}` : capitalised(inWords(state.status)), state.finished_at, '', 'outcome'],
    ['Cut-off', latest.cutoff_at, 'the attempt settles or refunds', 'limit'],
    ['Rung', latest.rung_at, 'a lock still open is overdue', 'limit'],
    ['Expiry', times.expires_at, 'no attempt starts later', 'limit'],
    ['Deadline', !state.business_day?.failed_on && state.instruction?.deadline, '', 'limit'],
  ].filter(([, time]) => time).map(([name, time, meaning, kind]) => ({ name, at: Date.parse(time), meaning, kind }));
  return [
    el('h3', {}, 'Timeline ', el('span', { class: 'hint' }, 'UTC')),
    el('ol', { class: 'timeline' }, steps.toSorted((a, b) => a.at - b.at).map((step) =>
      el('li', { class: [step.kind ?? 'passed', step.kind === 'outcome' ? state.status : ''].join(' ') },
        el('span', {}, el('b', {}, step.name), step.meaning && el('span', { class: 'hint' }, ' ', step.meaning)),
        el('time', {}, clockTime(step.at, { exact: true }))))),
    latest.locked_at && latest.cutoff_at && latest.rung_at && attempt(state, latest),
  ];
}

const partOf = ({ currency }, { quantity, amount, hash }) => [`${grouped(quantity)} for ${grouped(amount)} ${currency}`, el('code', {}, hash)];

/** The latest attempt, to scale: how much of its time it has used. */
function attempt(state, times) {
  const [locked, cutoff, rung] = [times.locked_at, times.cutoff_at, times.rung_at].map(Date.parse);
  const isOpen = state.status === 'locked' || state.status === 'overdue';
  // Once one leg is booked, this side's lock may be gone.
  if ((!isOpen && state.status !== 'settled') || state.waiting?.leg_to_come) return null;
  const end = isOpen ? Date.now() : Date.parse(state.finished_at);
  const x = (time) => Math.max(3, (WIDTH * (time - locked)) / (Math.max(rung, end) - locked));
  const caption = `${isOpen ? 'Locked for' : 'Was locked for'} ${duration(end - locked)}, of the ${duration(rung - locked)} to its rung`;
  return el('figure', { class: `attempt ${state.status}` },
    svg('svg', { viewBox: `0 0 ${WIDTH} 30`, 'aria-hidden': 'true' },
      svg('rect', { class: 'to-rung', width: x(rung), height: 12 }),
      svg('rect', { class: 'to-cutoff', width: x(cutoff), height: 12 }),
      svg('rect', { class: 'used', width: x(end), height: 12 }),
      svg('text', { y: 26 }, 'lock'),
      end <= rung && svg('text', { x: Math.max(x(cutoff), 70), y: 26, 'text-anchor': 'end' }, 'cut-off'),
      svg('text', { x: Math.max(x(rung), 60), y: 26, 'text-anchor': 'end' }, 'rung')),
    el('figcaption', { class: 'hint' }, caption));
}
